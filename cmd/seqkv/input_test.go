package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestArgumentsAreReadAsWritten(t *testing.T) {
	endpoint := "SEQKV_ENDPOINT=" + seqkvtest.StartCluster(t).Endpoint
	cli := newRunner(t, endpoint)
	require.Contains(t, cli.requireExit(0, "add", "gold", "0200", "--max", "0100", "--clamp"), "gold = 100")
	require.Contains(t, cli.requireExit(0, "add", "gold", "-0200", "--min", "-010", "--clamp"), "gold = -10")
	require.Contains(t, cli.requireExit(2, "scan", "a", "--prefix", "b"), "either the argument PREFIX or --prefix")

	cli.requireExit(0, "put", "--quoted", `"id/\x00"`, `"\xff"`)
	cli.requireExit(0, "put", `"id/\x00"`, "literal")
	require.Equal(t, "\xff", cli.requireExit(0, "get", "--quoted", "--raw", `"id/\x00"`))
	require.Equal(t, "literal\n", cli.requireExit(0, "get", "--quoted", `"\"id/\\x00\""`))
	require.Contains(t, cli.requireExit(2, "get", "--quoted", `"id`), "no closing quote")

	require.Contains(t, cli.requireExit(2, "add", "sum", "1", "--idempotency-key", "gold"), "holds ordinary data")
	require.Contains(t, cli.requireExit(2, "add", "sum", "1", "--idempotency-key", "sum"), "writes idempotency_key")
	require.Contains(t, cli.requireExit(2, "add", "sum", "1", "--idempotency-key", ""), "key is empty")
	for _, variable := range []string{"SEQKV_IDEMPOTENCY_KEY", "SEQKV_IF_VERSION", "SEQKV_MIN", "SEQKV_MAX"} {
		require.Contains(t, newRunner(t, endpoint, variable+"=").requireExit(2, "add", "sum", "1"),
			variable+" is empty")
	}
	cli.requireExit(3, "get", "sum")
}

func TestTokenFilesAreReadAsWritten(t *testing.T) {
	cli := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	path := filepath.Join(t.TempDir(), "token")
	utf16Token, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes([]byte("token\r\n"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, utf16Token, 0o600))
	cli.requireExit(0, "scan", "--token-file", path)
	require.Contains(t, cli.requireExit(2, "token", "admin", "--tokens", path), "is not UTF-8")
	require.Contains(t, cli.requireExit(2, "scan", "--token-file", path, "--token", "token"), "either --token or")

	require.NoError(t, os.WriteFile(path, []byte("\n"), 0o600))
	require.Contains(t, cli.requireExit(2, "scan", "--token-file", path), "has 0 words")
	cli.environment = append(cli.environment, "SEQKV_TOKEN_FILE="+path)
	cli.requireExit(0, "scan", "--token", "token")
}

// TestScanAdviceContinuesAfterExpiredSnapshot blocks the output of a scan until its snapshot is gone.
func TestScanAdviceContinuesAfterExpiredSnapshot(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	cli := newRunner(t, "SEQKV_ENDPOINT="+cluster.Endpoint)
	// The first page ends at row/1, and row/10 to row/19 sort between "row/1\x00" and its spelling.
	var file strings.Builder
	for index := range seqkv.MaxScanRows - 1 {
		fmt.Fprintf(&file, "put row/0%04d %s\n", index, strings.Repeat("v", 200))
	}
	cli.withStdin(file.String()).requireExit(0, "txn")
	cli.withStdin("put row/1 a\nput row/10 b\nput row/11 c\nput row/12 d").requireExit(0, "txn")
	// With every long snapshot taken, the scan has only the 5 s of its version.
	for range txn.MaxSnapshots {
		_, err := cluster.DB.CreateSnapshot(t.Context())
		require.NoError(t, err)
	}

	scan := cli.newProcess(os.Args[0], "scan", "row/", "--limit", "10002")
	var stderr strings.Builder
	scan.Stderr = &stderr
	pipe, err := scan.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, scan.Start())
	stdout := bufio.NewReader(pipe)
	_, err = stdout.Peek(1)
	require.NoError(t, err)
	snapshot, err := cluster.DB.Read(t.Context(), seqkv.ReadRequest{})
	require.NoError(t, err)
	cli.requireExit(0, "put", "other", "1")
	require.Eventually(t, func() bool {
		request := seqkv.ScanRequest{Limit: 1, ReadVersion: snapshot.ReadVersion, HasReadVersion: true}
		_, err := cluster.DB.Scan(t.Context(), request)
		return errors.Is(err, seqkv.ErrSnapshotExpired)
	}, time.Minute, 100*time.Millisecond)
	_, err = io.Copy(io.Discard, stdout)
	require.NoError(t, err)
	require.Error(t, scan.Wait())

	_, advice, hasAdvice := strings.Cut(stderr.String(), "continue at a newer snapshot with ")
	require.True(t, hasAdvice, stderr.String())
	result := cli.runProgram("sh", "-c", `"$0" scan `+advice, os.Args[0])
	require.Equal(t, commandResult{stdout: "row/10\tb\nrow/11\tc\n"}, result)
}
