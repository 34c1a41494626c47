package cli

import (
	"bufio"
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
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// startCommand runs a command until the test ends.
func startCommand(t *testing.T, output io.Writer, arguments ...string) {
	var command sync.WaitGroup
	command.Go(func() {
		RunCommand(t.Context(), Environment{}, append(arguments, "--log-level=error"), strings.NewReader(""), output, io.Discard)
	})
	t.Cleanup(command.Wait)
}

func putKeys(t *testing.T, db *seqkv.DB, keys ...string) *seqkv.Outcome {
	outcome, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		for _, key := range keys {
			tx.Put([]byte(key), []byte("value"))
		}
		return nil
	})
	require.NoError(t, err)
	return outcome
}

func waitUntilArchived(t *testing.T, directory string, version uint64) {
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, stdout, stderr := runWithInput(t.Context(), "", "restore", "--from", directory, "--verify-only")
		require.Contains(collector, stdout, fmt.Sprint("at version ", version), stderr)
	}, time.Minute, 20*time.Millisecond)
}

func TestHistorySelectsTransactionAndPeriod(t *testing.T) {
	cluster, directory := seqkvtest.StartCluster(t), t.TempDir()
	startCommand(t, io.Discard, "archive", "--to", directory, "--endpoint", cluster.Endpoint)
	waitUntilArchived(t, directory, 0)
	putKeys(t, cluster.DB, "alice/first")
	trade := putKeys(t, cluster.DB, "alice/sword", "bob/sword")
	waitUntilArchived(t, directory, putKeys(t, cluster.DB, "alice/last").Version)
	tradeTime := time.UnixMicro(trade.CommitTime).Format(time.RFC3339Nano)
	for _, test := range []struct {
		arguments    []string
		expectedKeys []string
		expectedCode int
	}{
		{[]string{"--transaction", trade.ID.String()}, []string{"alice/sword", "bob/sword"}, 0},
		{[]string{"bob/", "--transaction", trade.ID.String()}, []string{"bob/sword"}, 0},
		{[]string{"--transaction", txn.NewID(trade.CommitTime).String()}, nil, exitNotFound},
		{[]string{"--transaction", "sword"}, nil, exitUsage},
		{[]string{"alice/", "--until", tradeTime}, []string{"alice/first", "alice/sword"}, 0},
		{[]string{"alice/", "--since", tradeTime, "--until", tradeTime}, []string{"alice/sword"}, 0},
		{[]string{"alice/", "--since", tradeTime, "--until", "2001-01-01 00:00:00Z"}, nil, exitUsage},
		{nil, nil, exitUsage},
	} {
		code, stdout, stderr := runWithInput(t.Context(), "", append([]string{"history", "--from", directory}, test.arguments...)...)
		require.Equal(t, test.expectedCode, code, "%v: %s", test.arguments, stderr)
		var keys []string
		for line := range strings.Lines(stdout) {
			if fields := strings.Fields(line); fields[0] == "put" {
				keys = append(keys, fields[1])
			}
		}
		require.Equal(t, test.expectedKeys, keys, test.arguments)
	}
}

func TestHistoryPrintsPreviousValuesAndPastRows(t *testing.T) {
	cluster, directory := seqkvtest.StartCluster(t), t.TempDir()
	startCommand(t, io.Discard, "archive", "--to", directory, "--endpoint", cluster.Endpoint)
	waitUntilArchived(t, directory, 0)
	first := putKeys(t, cluster.DB, "alice/sword", "alice/shield")
	code, _, stderr := runWithInput(t.Context(), "label \"trade\\n1\"\ndelete-range alice/sw alice/sx\nput bob/sword value",
		"txn", "--endpoint", cluster.Endpoint)
	require.Zero(t, code, stderr)
	waitUntilArchived(t, directory, 2)
	runHistory := func(arguments ...string) string {
		code, stdout, stderr := runWithInput(t.Context(), "", append([]string{"history", "--from", directory}, arguments...)...)
		require.Zero(t, code, stderr)
		return stdout
	}
	for range 2 {
		require.Regexp(t, `^version=2 .* label="trade\\n1"\n  delete\talice/sword\n    previous\tvalue\n`+
			`  delete-range\talice/sw\talice/sx\n  other-key\tbob/sword\n$`, runHistory("alice/", "--newest-first", "--limit", "1"))
		require.Contains(t, runHistory("--key", "bob/sword", "--json"),
			`"changes":[{"key":"bob/sword","previous":{"exists":false},"value":"value"}]`)
		require.NotContains(t, runHistory(""), "previous")
		require.Equal(t, "alice/shield\tvalue\nalice/sword\tvalue\n",
			runHistory("alice/", "--as-of", time.UnixMicro(first.CommitTime).Format(time.RFC3339Nano)))
		require.Equal(t, "alice/shield\tvalue\n", runHistory("alice/", "--as-of", "2"))
		code, _, stderr = runWithInput(t.Context(), "", "archive", "index", "--to", directory, "--rebuild")
		require.Zero(t, code, stderr)
	}
	code, _, stderr = runWithInput(t.Context(), "", "history", "alice/", "--endpoint", cluster.Endpoint)
	require.NotZero(t, code)
	require.Contains(t, stderr, "the node has no archive")
}

func TestWatchPrintsProgressMarks(t *testing.T) {
	cluster := seqkvtest.StartCluster(t)
	reader, writer := io.Pipe()
	context.AfterFunc(t.Context(), func() { _ = reader.Close() })
	startCommand(t, writer, "watch", "quiet/", "--json", "--endpoint", cluster.Endpoint)
	lines := bufio.NewScanner(reader)
	for version := range 2 {
		require.True(t, lines.Scan())
		require.JSONEq(t, fmt.Sprintf(`{"version": %d, "changes": []}`, version), lines.Text())
		putKeys(t, cluster.DB, []string{"other", "quiet/1"}[version])
	}
	require.True(t, lines.Scan())
	require.Contains(t, lines.Text(), `"key":"quiet/1"`)
}
