package cli

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/erase"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/seqkvtest"
)

// archiveKeys writes keys while an archiver runs, and stops that once it has them.
func archiveKeys(t *testing.T, cluster *seqkvtest.Cluster, directory string, keys ...string) {
	ctx, stop := context.WithCancel(t.Context())
	var archiver sync.WaitGroup
	defer archiver.Wait()
	defer stop()
	archiver.Go(func() { runWithInput(ctx, "", "archive", "--to", directory, "--endpoint", cluster.Endpoint) })
	waitUntilArchived(t, directory, 0)
	waitUntilArchived(t, directory, putKeys(t, cluster.DB, keys...).Version)
}

func requireSuccess(t *testing.T, arguments ...string) (stdout string) {
	code, stdout, stderr := runWithInput(t.Context(), "", arguments...)
	assert.Zero(t, code, stderr)
	return stdout
}

func TestConcurrentErasuresCompleteStoppedArchiveAndBackup(t *testing.T) {
	cluster, directory, backup := seqkvtest.StartCluster(t), t.TempDir(), filepath.Join(t.TempDir(), "backup")
	archiveKeys(t, cluster, directory, "alice/1", "bob/1", "carol/1", "dave/1")
	putKeys(t, cluster.DB, "alice/2", "dave/2")
	requireSuccess(t, "backup", "--output", backup, "--endpoint", cluster.Endpoint)
	var erasures sync.WaitGroup
	for _, prefixes := range [][]string{{"alice/"}, {"carol/", "bob/1", "bob/"}} {
		erasures.Go(func() {
			requireSuccess(t, append([]string{
				"erase", "--archive", directory, "--backup", backup, "--watch-delay", "0s", "--endpoint", cluster.Endpoint,
			}, prefixes...)...)
		})
	}
	erasures.Wait()
	history := requireSuccess(t, "history", "", "--from", directory)
	require.Equal(t, []string{"put\tdave/1", "put\tdave/2"}, regexp.MustCompile(`put\t\S+`).FindAllString(history, -1))
	target := seqkvtest.StartCluster(t)
	requireSuccess(t, "restore", "--input", backup, "--endpoint", target.Endpoint)
	require.Equal(t, "dave/1\tvalue\ndave/2\tvalue\n", requireSuccess(t, "scan", "--endpoint", target.Endpoint))
}

func TestEraseRefusesBadInputBeforeItDeletes(t *testing.T) {
	cluster, other, foreign := seqkvtest.StartCluster(t), seqkvtest.StartCluster(t), t.TempDir()
	archiveKeys(t, other, foreign, "alice/1")
	putKeys(t, cluster.DB, "alice/1")
	text := filepath.Join(t.TempDir(), "text")
	require.NoError(t, os.WriteFile(text, []byte("no backup, but some text"), 0o600))
	backup := filepath.Join(t.TempDir(), "backup")
	requireSuccess(t, "backup", "--output", backup, "--endpoint", cluster.Endpoint)
	for expected, arguments := range map[string][]string{
		"repeat --backup":    {"alice/", "--backup", backup, backup},
		"--archive for each": {"alice/", foreign},
		"expected 1 to":      {"alice/", ""},
		"not an archive":     {"alice/", "--archive", t.TempDir()},
		"requires a":         {"alice/", "--archive", ""},
		"--old-cluster-id":   {"alice/", "--archive", foreign},
		"it starts with":     {"alice/", "--backup", text},
		"not a regular file": {"alice/", "--backup", foreign},
		"expected more than": {"alice/", "--timeout", "1s"},
	} {
		code, _, stderr := runWithInput(t.Context(), "", append([]string{"erase", "--endpoint", cluster.Endpoint}, arguments...)...)
		require.NotZero(t, code, arguments)
		require.Contains(t, stderr, expected)
	}
	require.Equal(t, "value\n", requireSuccess(t, "get", "alice/1", "--endpoint", cluster.Endpoint))
}

func TestDefaultTimeoutOfErasureCoversLongestWait(t *testing.T) {
	t.Parallel()
	match := regexp.MustCompile(`--timeout duration .*\(default (\w+)\)`).FindStringSubmatch(requireSuccess(t, "erase", "--help"))
	require.NotNil(t, match)
	timeout, err := time.ParseDuration(match[1])
	require.NoError(t, err)
	require.Equal(t, 20*time.Minute, timeout, "the documented default")
	const margin = time.Minute
	require.Greater(t, timeout, archive.MaxWriterWait+margin, "a killed archiver of a bucket")
	require.Greater(t, timeout, store.DefaultFeedRetention+erase.DefaultWatchDelay+margin, "a stopped archiver")
}
