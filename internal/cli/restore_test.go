package cli

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

func TestRestoreChecksRedirectedFileFirst(t *testing.T) {
	source, target := seqkvtest.StartCluster(t), seqkvtest.StartCluster(t)
	for _, key := range "abcdefghijkl" {
		code, _, stderr := runWithInput(t.Context(), "",
			"put", string(key), strings.Repeat("v", seqkv.MaxValueBytes), "--endpoint", source.Endpoint)
		require.Zero(t, code, stderr)
	}
	_, backup, _ := runWithInput(t.Context(), "", "backup", "--output", "-", "--endpoint", source.Endpoint)
	requireExit := func(expectedCode int, content string) {
		const consumedPrefix = "read by another program\n"
		path := filepath.Join(t.TempDir(), "backup")
		require.NoError(t, os.WriteFile(path, []byte(consumedPrefix+content), 0o600))
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		_, err = file.Seek(int64(len(consumedPrefix)), io.SeekStart)
		require.NoError(t, err)
		var output bytes.Buffer
		arguments := []string{"restore", "--input", "-", "--endpoint", target.Endpoint, "--log-level=error"}
		code := RunCommand(t.Context(), Environment{}, arguments, file, io.Discard, &output)
		require.Equal(t, expectedCode, code, output.String())
		require.NotContains(t, output.String(), "must be replaced")
	}
	requireExit(exitFailure, backup[:len(backup)-1])
	requireExit(0, backup)
}
