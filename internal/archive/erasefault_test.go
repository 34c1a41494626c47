package archive

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// interceptedReads is an object store that calls afterRead after each Get of a part or a segment, and returns its error.
type interceptedReads struct {
	objectstore.Store
	afterRead func(name string) error
}

func (s interceptedReads) Get(ctx context.Context, name string) ([]byte, error) {
	data, err := s.Store.Get(ctx, name)
	if err == nil && (strings.Contains(name, partPrefix) || strings.HasPrefix(name, logDirectory)) {
		err = s.afterRead(name)
	}
	return data, err
}

// countObjectsWith returns the number of parts and segments that contain text.
func countObjectsWith(t *testing.T, objects objectstore.Store, text string) (objectCount int) {
	for _, directory := range []string{baseDirectory, logDirectory} {
		names, err := objects.List(t.Context(), directory, "")
		require.NoError(t, err)
		for _, name := range names {
			_, records, err := loadObject(t.Context(), objects, name)
			require.NoError(t, err)
			if bytes.Contains(records, []byte(text)) {
				objectCount++
			}
		}
	}
	return objectCount
}

func TestErasureFailsIfItsArchiveDisappears(t *testing.T) {
	t.Parallel()
	root := filepath.Join(t.TempDir(), "archive")
	objects, err := objectstore.Open(root, objectstore.BucketOptions{})
	require.NoError(t, err)
	source := archiveSecrets(t, objects)
	unmount := sync.OnceValue(func() error { return os.Rename(root, root+".unmounted") })
	eraser, err := OpenEraser(t.Context(), interceptedReads{objects, func(string) error { return unmount() }})
	require.NoError(t, err)
	_, err = eraser.EraseRows(t.Context(), secretRanges, 4, io.Discard)
	require.ErrorContains(t, err, "unmounted")

	// An archiver starts a new archive in the mount point.
	startArchiver(t, source.client, objects, testConfig)
	waitForVersion(t, objects, 3)
	require.ErrorContains(t, eraser.ExtendLog(t.Context(), source.client, 1), "unmounted")
	_, err = eraser.EraseRows(t.Context(), secretRanges, 4, io.Discard)
	require.ErrorContains(t, err, "unmounted")
}

func TestErasureSkipsOnlyObjectsThatAreNoLongerListed(t *testing.T) {
	t.Parallel()
	objects := openDirectory(t)
	archiveSecrets(t, objects)
	_, err := eraseRows(t, interceptedReads{objects, func(string) error { return fs.ErrNotExist }}, secretRanges, 4)
	require.ErrorContains(t, err, "listed, but cannot be read")

	var readNames sync.Map
	_, err = eraseRows(t, interceptedReads{objects, func(name string) error {
		if _, isRepeated := readNames.LoadOrStore(name, nil); isRepeated {
			return nil
		} else if strings.Contains(name, partPrefix) {
			assert.NoError(t, objects.Delete(t.Context(), name))
		}
		return fs.ErrNotExist
	}}, secretRanges, 4)
	require.NoError(t, err)
	require.Zero(t, countObjectsWith(t, objects, "hidden"))
}

func TestErasureDoesNotWriteBackRowsOfAnother(t *testing.T) {
	t.Parallel()
	source, objects := startCluster(t), openDirectory(t)
	for _, key := range []string{"other", "private/1", "secret/1"} {
		source.put(key, "value")
	}
	config := testConfig
	config.partBytes = defaultPartBytes
	stop := startArchiver(t, source.client, objects, config)
	waitForVersion(t, objects, 3)
	stop()
	second, err := OpenEraser(t.Context(), objects)
	require.NoError(t, err)
	_, err = eraseRows(t, interceptedReads{objects, func(name string) error {
		_, err := second.rewriteObject(t.Context(), name, rowFilter{[]txn.Range{txn.PrefixRange([]byte("private/"))}, 4})
		return err
	}}, secretRanges, 4)
	require.NoError(t, err)
	require.Equal(t, state{"other": "1:value"}, replayState(t, objects, RestorePoint{}, 1<<20))
}

func TestErasureDeletesRecentTemporaryFile(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	objects, err := objectstore.Open(root, objectstore.BucketOptions{})
	require.NoError(t, err)
	archiveSecrets(t, objects)
	temporaryPath := filepath.Join(root, "log/.partial-1")
	require.NoError(t, os.WriteFile(temporaryPath, []byte("hidden"), 0o600))
	require.NoError(t, os.Chtimes(temporaryPath, time.Time{}, time.Now().Add(time.Hour)))
	_, err = eraseRows(t, objects, secretRanges, 4)
	require.NoError(t, err)
	require.NoFileExists(t, temporaryPath)
}

// delayedSecret is a cluster that delivers the first page or batch with a secret only once release is closed.
type delayedSecret struct {
	Cluster
	isDelayed atomic.Bool
	release   <-chan struct{}
}

func (c *delayedSecret) delaySecret(encoded []byte, _ error) {
	if bytes.Contains(encoded, []byte("hidden")) && !c.isDelayed.Swap(true) {
		<-c.release
	}
}

func (c *delayedSecret) ReadPages(ctx context.Context, request *pb.PageRequest, emit func(*pb.Dump) error) error {
	return c.Cluster.ReadPages(ctx, request, func(page *pb.Dump) error {
		c.delaySecret(page.MarshalVT())
		return emit(page)
	})
}

func (c *delayedSecret) FollowChanges(ctx context.Context, afterSequence uint64, emit func(*pb.ChangeBatch) error) error {
	return c.Cluster.FollowChanges(ctx, afterSequence, func(batch *pb.ChangeBatch) error {
		c.delaySecret(batch.MarshalVT())
		return emit(batch)
	})
}

func deleteSecrets(source *testCluster) (version uint64) {
	outcome, err := source.DB.RunTransaction(source.t.Context(), func(tx *seqkv.Txn) error {
		tx.DeleteRange(secretRanges[0].Start, secretRanges[0].End)
		return nil
	})
	require.NoError(source.t, err)
	return outcome.Version
}

func TestArchiverWritesNoRowsThatItHeldDuringErasure(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{baseDirectory, logDirectory} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			source, objects := startCluster(t), openDirectory(t)
			delay, endDelay := context.WithCancel(t.Context())
			defer endDelay()
			cluster := &delayedSecret{Cluster: source.client, release: delay.Done()}
			if directory == baseDirectory {
				source.put("secret/1", "hidden")
			}
			archiver := NewArchiver(cluster, objects, testConfig)
			stop := runArchiver(t, archiver)
			if directory == logDirectory {
				waitForVersion(t, objects, 0)
				source.put("secret/1", "hidden")
			}
			require.Eventually(t, func() bool { return cluster.isDelayed.Load() && archiver.archiveID.Load() != nil },
				time.Minute, time.Millisecond)

			version := deleteSecrets(source)
			head, err := archiver.fetchHead(t.Context())
			require.NoError(t, err)
			eraser, err := OpenEraser(t.Context(), objects)
			require.NoError(t, err)
			require.Equal(t, archiver.archiveID.Load(), eraser.GetArchiveID())
			require.NoError(t, eraser.ExtendLog(t.Context(), source.client, head.Sequence))
			if directory == baseDirectory {
				require.NoError(t, archiver.waitUntilArchived(t.Context(), head))
			}
			require.NoError(t, eraser.FenceArchivers(t.Context(), version))
			_, err = eraser.EraseRows(t.Context(), secretRanges, version, io.Discard)
			require.NoError(t, err)

			endDelay()
			waitForVersion(t, objects, source.put("other", "visible").Version)
			stop()
			require.Zero(t, countObjectsWith(t, objects, "hidden"))
			require.Equal(t, state{"other": "3:visible"}, replayState(t, objects, RestorePoint{}, 1<<20))
			c, err := archiver.loadCatalog(t.Context())
			require.NoError(t, err)
			require.True(t, c.reaches(c.bases[0], c.head.Sequence), "the archive has a gap")
		})
	}
}

func TestCopyOfArchiveGetsItsOwnID(t *testing.T) {
	t.Parallel()
	r := &repository{objects: openDirectory(t), clusterID: "cluster"}
	var archiveIDs []string
	for _, location := range []string{"", "original", "original", "", "copy"} {
		archiveID, err := r.ensureID(t.Context(), location)
		require.NoError(t, err)
		archiveIDs = append(archiveIDs, archiveID)
	}
	require.NotEqual(t, archiveIDs[3], archiveIDs[4])
	require.Len(t, slices.Compact(archiveIDs), 2)
}
