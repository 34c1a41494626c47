package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

func runWithInput(ctx context.Context, input string, arguments ...string) (code int, stdout, stderr string) {
	var output, diagnostics bytes.Buffer
	arguments = append(arguments, "--log-level=error")
	code = RunCommand(ctx, Environment{}, arguments, strings.NewReader(input), &output, &diagnostics)
	return code, output.String(), diagnostics.String()
}

func TestRestoreReadsStandardInput(t *testing.T) {
	source, target := seqkvtest.StartCluster(t), seqkvtest.StartCluster(t)
	runWithInput(t.Context(), "", "put", "key", "value", "--endpoint", source.Endpoint)
	_, backup, _ := runWithInput(t.Context(), "", "backup", "--output", "-", "--endpoint", source.Endpoint)
	code, _, stderr := runWithInput(t.Context(), "no backup at all", "restore", "-", "--endpoint", target.Endpoint)
	require.Equal(t, exitFailure, code, stderr)
	code, stdout, stderr := runWithInput(t.Context(), backup, "restore", "--input", "-", "--endpoint", target.Endpoint)
	require.Zero(t, code, stderr)
	require.Contains(t, stdout, "1 keys, 1 outcomes")
	_, stdout, _ = runWithInput(t.Context(), "", "get", "key", "--endpoint", target.Endpoint)
	require.Equal(t, "value\n", stdout)
}

func TestArchiveCommandsKeepDeadlines(t *testing.T) {
	source, target, directory := seqkvtest.StartCluster(t), seqkvtest.StartCluster(t), t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	var archiver sync.WaitGroup
	defer archiver.Wait()
	defer stop()
	for index, key := range []string{"in-base", "in-log"} {
		code, _, stderr := runWithInput(ctx, "", "put", key, "value", "--ttl", "1h", "--endpoint", source.Endpoint)
		require.Zero(t, code, stderr)
		if index == 0 {
			archiver.Go(func() { runWithInput(ctx, "", "archive", "--to", directory, "--endpoint", source.Endpoint) })
		}
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			_, stdout, stderr := runWithInput(ctx, "", "restore", "--from", directory, "--verify-only")
			require.Contains(collector, stdout, fmt.Sprint("at version ", index+1), stderr)
		}, time.Minute, 20*time.Millisecond)
	}
	_, stdout, stderr := runWithInput(ctx, "", "history", "in-", "--from", directory, "--json")
	require.Contains(t, stdout, `"key":"in-log"`)
	require.Contains(t, stderr, "begins after version 1")
	code, _, _ := runWithInput(ctx, "", "restore", "--from", directory, "--until-time", "14:02")
	require.Equal(t, exitUsage, code)
	code, _, stderr = runWithInput(ctx, "", "restore", "--from", directory, "--endpoint", target.Endpoint)
	require.Zero(t, code, stderr)
	expected, err := source.DB.Scan(ctx, seqkv.ScanRequest{})
	require.NoError(t, err)
	actual, err := target.DB.Scan(ctx, seqkv.ScanRequest{})
	require.NoError(t, err)
	require.NotZero(t, expected.Entries[1].ExpireTime)
	require.Equal(t, expected.Entries, actual.Entries)
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestScanOutlivesItsVersion(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	const rowCount = 40
	put := func(index int, value string) {
		_, err := cluster.DB.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
			tx.Put(fmt.Append(nil, index), []byte(strings.Repeat(value, seqkv.MaxValueBytes)))
			return nil
		})
		require.NoError(t, err)
	}
	for index := range rowCount {
		put(index, "v")
	}
	waitForExpiry := sync.OnceFunc(func() {
		put(9, "w")
		require.Eventually(t, func() bool {
			_, err := cluster.DB.Read(t.Context(), seqkv.ReadRequest{ReadVersion: rowCount, HasReadVersion: true})
			return err != nil
		}, time.Minute, 50*time.Millisecond)
	})
	valueBytes := 0
	output := writerFunc(func(data []byte) (int, error) {
		waitForExpiry()
		valueBytes += bytes.Count(data, []byte("v"))
		return len(data), nil
	})
	arguments := []string{"scan", "--endpoint", cluster.Endpoint, "--log-level=error"}
	require.Zero(t, RunCommand(t.Context(), Environment{}, arguments, strings.NewReader(""), output, io.Discard))
	require.Equal(t, rowCount*seqkv.MaxValueBytes, valueBytes)
}
