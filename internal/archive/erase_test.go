package archive

import (
	"bytes"
	"context"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/archive/objectstore/s3test"
	"github.com/seqkv/seqkv/internal/txn"
)

var secretRanges = []txn.Range{txn.PrefixRange([]byte("secret/"))}

func eraseRows(t *testing.T, objects objectstore.Store, ranges []txn.Range, version uint64) (int, error) {
	eraser, err := OpenEraser(t.Context(), objects)
	require.NoError(t, err)
	return eraser.EraseRows(t.Context(), ranges, version, io.Discard)
}

// archiveSecrets returns a stopped archive at version 3 with a secret in its base and one in its log.
func archiveSecrets(t *testing.T, objects objectstore.Store) *testCluster {
	source := startCluster(t)
	source.put("secret/base", "hidden")
	stop := startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, 1)
	source.put("secret/log", "hidden")
	waitForVersion(t, objects, source.put("other", "visible").Version)
	stop()
	return source
}

func TestErasureChangesOnlyItsRowsInEveryVersion(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, 0)
	states := commitRandomly(source, 60)
	waitForVersion(t, objects, 60)
	ranges := []txn.Range{txn.PrefixRange([]byte("03")), {Start: []byte("08"), End: []byte("14")}}
	count, err := eraseRows(t, objects, ranges, 61)
	require.NoError(t, err)
	require.NotZero(t, count)
	for version, expected := range states {
		expected = maps.Clone(expected)
		for _, keyRange := range ranges {
			expected.deleteRange(keyRange.Start, keyRange.End)
		}
		require.Equal(t, expected, replayState(t, objects, RestorePoint{Version: new(uint64(version))}, 1<<20), version)
	}
	count, err = eraseRows(t, objects, ranges, 61)
	require.NoError(t, err)
	require.Zero(t, count)
}

func TestErasureDeletesOnlyTheVersionsWithItsRows(t *testing.T) {
	t.Parallel()
	server := s3test.StartServer(t)
	objects, err := objectstore.Open("s3://bucket/game", objectstore.BucketOptions{
		Endpoint: server.URL, Region: "test", AccessKeyID: "test", SecretAccessKey: "test",
	})
	require.NoError(t, err)
	archiveSecrets(t, objects)
	countVersions := func(text string) (count int) {
		for _, data := range server.ListData() {
			if _, records, _ := decodeObject(data); bytes.Contains(records, []byte(text)) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 2, countVersions("hidden"))
	server.SetFaults(func(method, _ string) s3test.Fault {
		if method == "DELETE" {
			return s3test.Deny
		}
		return s3test.None
	})
	_, err = eraseRows(t, objects, secretRanges, 4)
	require.ErrorContains(t, err, "delete version")

	server.SetFaults(func(string, string) s3test.Fault { return s3test.None })
	names, err := objects.List(t.Context(), logDirectory, "")
	require.NoError(t, err)
	for _, name := range names {
		data, err := objects.Get(t.Context(), name)
		require.NoError(t, err)
		require.NoError(t, objects.Put(t.Context(), name, data))
	}
	_, err = eraseRows(t, objects, secretRanges, 4)
	require.NoError(t, err)
	require.Zero(t, countVersions("hidden"))
	require.GreaterOrEqual(t, countVersions("visible"), 2)
	require.Equal(t, state{"other": "3:visible"}, replayState(t, objects, RestorePoint{}, 1<<20))
}

func TestErasureReportsDamageAndDeletesTemporaryFiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	objects, err := objectstore.Open(directory, objectstore.BucketOptions{})
	require.NoError(t, err)
	archiveSecrets(t, objects)
	damaged, temporary := filepath.Join(directory, "base/old/range-1"), filepath.Join(directory, "log/.partial-1")
	require.NoError(t, objects.Put(t.Context(), "base/old/range-1", []byte("hidden")))
	require.NoError(t, os.WriteFile(temporary, []byte("hidden"), 0o600))
	require.NoError(t, os.Chtimes(temporary, time.Time{}, time.Now().Add(-time.Minute)))

	count, err := eraseRows(t, objects, secretRanges, 2)
	require.ErrorContains(t, err, "base/old/range-1")
	require.Equal(t, 1, count)
	require.NoError(t, os.Remove(damaged))
	_, err = eraseRows(t, objects, secretRanges, 2)
	require.NoError(t, err)
	require.NoFileExists(t, temporary)
	require.Equal(t, state{"secret/log": "2:hidden", "other": "3:visible"}, replayState(t, objects, RestorePoint{}, 1<<20))
}

// progressRecorder is a cluster that records the last report of an archiver.
type progressRecorder struct {
	Cluster
	sequence atomic.Uint64
}

func (r *progressRecorder) ReportArchiverProgress(_ string, sequence uint64) {
	r.sequence.Store(sequence)
}

// blockedParts is an object store whose writes of parts signal isWriting, and then wait until release is closed.
type blockedParts struct {
	objectstore.Store
	isWriting atomic.Bool
	release   chan struct{}
}

func (b *blockedParts) Put(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, partPrefix) {
		b.isWriting.Store(true)
		select {
		case <-b.release:
		case <-ctx.Done():
		}
	}
	return b.Store.Put(ctx, name, data)
}

func TestProgressOfArchiverCoversUnwrittenParts(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), &blockedParts{Store: openDirectory(t), release: make(chan struct{})}
	source.put("secret/base", "hidden")
	cluster := &progressRecorder{Cluster: source.client}
	archiver := NewArchiver(cluster, objects, testConfig)
	runArchiver(t, archiver)
	require.Eventually(t, objects.isWriting.Load, time.Minute, time.Millisecond)
	source.put("other", "visible")
	head, err := archiver.fetchHead(t.Context())
	require.NoError(t, err)
	require.NoError(t, archiver.waitUntilArchived(t.Context(), head))
	archiver.reportProgress()
	require.Less(t, cluster.sequence.Load(), head.Sequence)
	close(objects.release)
	require.Eventually(t, func() bool { return cluster.sequence.Load() >= head.Sequence }, time.Minute, time.Millisecond)
}
