package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/seqkvtest"
)

// sortedLineCount lines fill several cells.
const sortedLineCount = 20_000

func formatSortedLines(prefix string) (lines []string) {
	for index := range sortedLineCount {
		lines = append(lines, fmt.Sprintf(`{"key":"%s%05d","value":"%[2]d"}`, prefix, index))
	}
	return lines
}

func writeInputFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "input.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func countKeys(cli runner, prefix string) int {
	return strings.Count(cli.runProgram(os.Args[0], "export", prefix).stdout, "\n")
}

func TestBulkImportInParts(t *testing.T) {
	t.Parallel()
	cluster := seqkvtest.StartCluster(t)
	cli := newRunner(t, "SEQKV_ENDPOINT="+cluster.Endpoint)
	path := writeInputFile(t, "\ufeff\r\n"+strings.Join(formatSortedLines("p/"), "\r\n\r\n"))
	require.Contains(t, cli.requireExit(0, "import", "--bulk", "--verify-only", path), "verified 20000 keys")
	require.Contains(t, cli.requireExit(0, "import", "--bulk", "--part", "2/2", path), "part 2/2 is stored")

	require.Zero(t, countKeys(cli, "p/"))
	require.Contains(t, cli.requireExit(2, "put", "p/10000", "x"), "reserved for a bulk load")
	require.Contains(t, cli.requireExit(2, "erase", "p/"), "reserved for a bulk load")
	require.Contains(t, cli.runProgram(os.Args[0], "status").stdout, "a bulk load has not ended")
	cli.requireExit(0, "put", "q", "x")
	other := writeInputFile(t, strings.Join(formatSortedLines("r/"), "\n"))
	require.Contains(t, cli.runProgram(os.Args[0], "import", "--bulk", other).stderr, "a bulk load of other rows")
	inside, err := cluster.DB.Watch(t.Context(), seqkv.WatchRequest{Prefix: []byte("p/")})
	require.NoError(t, err)
	defer inside.Close()
	outside, err := cluster.DB.Watch(t.Context(), seqkv.WatchRequest{Prefix: []byte("q")})
	require.NoError(t, err)
	defer outside.Close()

	require.Contains(t, cli.requireExit(0, "import", "--bulk", "--part", "1/2", path), "imported 20000 keys at version")
	require.Equal(t, sortedLineCount, countKeys(cli, "p/"))
	require.Contains(t, cli.requireExit(0, "import", "--bulk", path), "imported already")
	cli.requireExit(0, "add", "p/19999", "1")
	require.Equal(t, "20000", cli.runProgram(os.Args[0], "get", "--raw", "p/19999").stdout)
	for err == nil {
		var event *seqkv.Event
		if event, err = inside.Next(t.Context()); err == nil {
			require.Empty(t, event.Changes)
		}
	}
	require.ErrorIs(t, err, seqkv.ErrHistoryTruncated)
	require.ErrorContains(t, err, "a bulk load added rows")
	cli.requireExit(0, "put", "q", "y")
	for event := (&seqkv.Event{}); len(event.Changes) == 0; {
		event, err = outside.Next(t.Context())
		require.NoError(t, err)
	}
	require.Contains(t, cli.requireExit(2, "import", "--bulk", other), "--interrupt-feeds")
}

func TestAbandonedBulkImportLeavesNoKey(t *testing.T) {
	t.Parallel()
	cli := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	path := writeInputFile(t, strings.Join(formatSortedLines("p/"), "\n"))
	cli.requireExit(0, "import", "--bulk", "--part", "1/2", path)
	require.Contains(t, cli.requireExit(0, "cluster", "abandon-load"), `from "p/00000"`)
	require.Contains(t, cli.requireExit(1, "cluster", "abandon-load"), "no unfinished bulk load")
	cli.requireExit(0, "put", "p/00100", "x")
	require.Equal(t, 1, countKeys(cli, "p/"))
	require.Contains(t, cli.requireExit(2, "import", "--bulk", path), `"p/00100" exists`)
	cli.requireExit(0, "put", "p/00200", "x")
}

func TestBulkImportRefusesInvalidInput(t *testing.T) {
	t.Parallel()
	cli := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	for expected, line := range map[string]string{
		`line 101: key "p/00050" follows "p/00099"`: `{"key":"p/00050","value":""}`,
		`line 101: key "p/00099" follows "p/00099"`: `{"key":"p/00099","value":""}`,
		`follows "p/10000"`:                         `{"key":"p/10000","value":""}`,
		"line 101: --bulk takes no expire_time":     `{"key":"p/00100","value":"","expire_time":"2999-01-01T00:00:00Z"}`,
		"line 101: expected exactly one":            `{"key":"p/00100"}`,
	} {
		lines := formatSortedLines("p/")
		lines[100] = line
		path := writeInputFile(t, strings.Join(lines, "\n"))
		require.Contains(t, cli.requireExit(2, "import", "--bulk", "--verify-only", path), expected)
		require.Contains(t, cli.requireExit(2, "import", "--bulk", path), expected)
	}
	require.Zero(t, countKeys(cli, "p/"))
	cli.requireExit(0, "put", "p/00100", "x")
	require.Contains(t, cli.requireExit(2, "import", "--bulk", writeInputFile(t, "\xff\xfe{\x00")), "UTF-16")
	require.Contains(t, cli.requireExit(0, "import", "--bulk", writeInputFile(t, "\n")), "imported 0 keys")
	require.Contains(t, cli.withStdin("{}").requireExit(2, "import", "--bulk"), "regular file")
	require.Contains(t, cli.requireExit(2, "import", "--part", "1/2"), "--part requires --bulk")
}

func TestRepeatedBulkImportSucceedsOnlyIfItsRowsExist(t *testing.T) {
	t.Parallel()
	cluster := seqkvtest.StartCluster(t)
	cli := newRunner(t, "SEQKV_ENDPOINT="+cluster.Endpoint)
	path := writeInputFile(t, strings.Join(formatSortedLines("p/"), "\n"))
	require.NotContains(t, cli.requireExit(0, "import", "--bulk", "--json", path), "was_imported")
	for _, step := range []struct {
		expected     string
		change, undo []string
	}{
		{`"p/12345" was deleted`, []string{"delete", "p/12345"}, []string{"put", "p/12345", "12345"}},
		{`"p/19999" was deleted`, []string{"delete", "p/19999"}, []string{"put", "p/19999", "19999"}},
		{`"p/00007" was changed`, []string{"put", "p/00007", "8"}, []string{"put", "p/00007", "7"}},
		{`"p/10000x" was added`, []string{"put", "p/10000x", "8"}, []string{"delete", "p/10000x"}},
	} {
		cli.requireExit(0, step.change...)
		require.Contains(t, cli.requireExit(2, "import", "--bulk", "--json", path), step.expected)
		cli.requireExit(0, step.undo...)
	}
	require.Contains(t, cli.requireExit(0, "import", "--bulk", "--json", path), `"was_imported":true`)

	deleteKeyRange(t, cluster.DB, seqkv.PrefixRange([]byte("p/")))
	cli.requireExit(0, "put", "p/00100", "5")
	for _, part := range []string{"1/1", "2/2"} {
		require.Contains(t, cli.requireExit(2, "import", "--bulk", "--part", part, path), "was deleted")
	}
	require.Equal(t, 1, countKeys(cli, "p/"))
}

func TestBulkImportStartsAtOffsetOfStandardInput(t *testing.T) {
	t.Parallel()
	cli := newRunner(t, "SEQKV_ENDPOINT="+seqkvtest.StartCluster(t).Endpoint)
	lines := formatSortedLines("p/")
	input, err := os.Open(writeInputFile(t, strings.Join(lines, "\n")))
	require.NoError(t, err)
	defer input.Close()
	_, err = input.Seek(int64(len(lines[0])+1), io.SeekStart)
	require.NoError(t, err)
	command := cli.newProcess(os.Args[0], "import", "--bulk")
	command.Stdin = input
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "imported 19999 keys")
	require.Zero(t, countKeys(cli, "p/00000"))
	require.Equal(t, sortedLineCount-1, countKeys(cli, "p/"))
}

func deleteKeyRange(t *testing.T, db *seqkv.DB, keys seqkv.Range) {
	t.Helper()
	_, err := db.RunTransaction(t.Context(), func(tx *seqkv.Txn) error {
		tx.DeleteRange(keys.Start, keys.End)
		return nil
	})
	require.NoError(t, err)
}

func TestRepeatedLoadFailsIfPlayersAreDeleted(t *testing.T) {
	t.Parallel()
	cluster := seqkvtest.StartCluster(t)
	cli, load := newRunner(t), []string{"load", "--players", "1200", "--stores", strings.Join(cluster.StoreAddresses, ",")}
	cli.requireExit(0, load...)
	require.Contains(t, cli.requireExit(0, load...), "loaded already")
	deleteKeyRange(t, cluster.DB, seqkv.Range{Start: []byte("player/00000001/"), End: []byte("player0")})
	require.Contains(t, cli.requireExit(1, load...), `there is no key from "player/00000400/"`)
}
