package engine

import (
	"bytes"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const erasedValue = "erased value"

// findErasedValue returns the table files below path that have erasedValue, whatever their names.
func findErasedValue(t *testing.T, fs vfs.FS, path string) (paths []string) {
	if info, err := fs.Stat(path); err == nil && info.IsDir() {
		names, _ := fs.List(path)
		for _, name := range names {
			paths = append(paths, findErasedValue(t, fs, fs.PathJoin(path, name))...)
		}
	} else if file, err := fs.Open(path); err == nil {
		_ = readTableFile(t.Context(), file, func(reader *sstable.Reader) error {
			iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
			require.NoError(t, err)
			for row := iterator.First(); row != nil && len(paths) == 0; row = iterator.Next() {
				if value, _, _ := row.Value(nil); bytes.Contains(value, []byte(erasedValue)) {
					paths = append(paths, path)
				}
			}
			return iterator.Close()
		})
	}
	return paths
}

// deleteForErasure deletes keyRange, and waits until the base has that.
func deleteForErasure(t *testing.T, e *Engine, keyRange txn.Range) store.Erasure {
	e.SetExpiresAtCheckpoints(true)
	applyWrites(t, e, store.Write{Kind: txn.MutationDeleteRange, Key: keyRange.Start, Value: keyRange.End})
	applied := e.GetApplied()
	makeCheckpoint(t, e)
	waitUntil(t, func() bool { return e.base.Load().sequence >= applied.Sequence })
	return store.Erasure{Ranges: []txn.Range{keyRange}, Version: applied.Version, Sequence: applied.Sequence}
}

func requirePurge(t *testing.T, e *Engine, erasure store.Erasure) {
	require.NotEmpty(t, findErasedValue(t, e.options.FS, e.options.Dir))
	waitUntil(t, func() bool {
		return e.CheckHistoryAfter(erasure.Sequence) == nil && e.PurgeFiles(t.Context(), erasure) == nil
	})
	require.Empty(t, findErasedValue(t, e.options.FS, e.options.Dir))
}

func compactAll(t *testing.T, e *Engine) {
	start, end := rowKeyspace.getBounds()
	require.NoError(t, e.db.Compact(t.Context(), start, end, false))
}

func TestPurgeRewritesEveryTableWithErasedRows(t *testing.T) {
	// The keys are the first, an inner one and the last of their table.
	for _, key := range []string{"\x00", "key/00000500/", "z"} {
		for _, scenario := range []string{"level 0", "last level", "kept for a backup", "virtual"} {
			e := openEngine(t, Options{})
			applyWrites(t, e, append(makePuts(0, 1000, 100), makePut([]byte(key), []byte(erasedValue)))...)
			makeCheckpoint(t, e)
			keyRange := txn.PrefixRange([]byte(key))
			backup, err := e.OpenExport(nil)
			require.NoError(t, err)
			require.NoError(t, backup.request.wait(t.Context()))
			if scenario != "level 0" {
				compactAll(t, e)
			}
			if span := getRowSpan(keyRange); scenario == "virtual" {
				require.NoError(t, e.db.Excise(t.Context(), pebble.KeyRange{Start: span.start, End: span.end}))
			}
			erasure := deleteForErasure(t, e, keyRange)
			if scenario == "kept for a backup" {
				compactAll(t, e)
			}
			require.Equal(t, store.ErrOldBackup, e.CheckHistoryAfter(erasure.Sequence))
			backup.Close()
			applyWrites(t, e, makePut([]byte(key), []byte("later")))
			makeCheckpoint(t, e)
			requirePurge(t, e, erasure)

			e = reopenEngine(t, e)
			for _, write := range append(makePuts(0, 1000, 100), makePut([]byte(key), []byte("later"))) {
				_, value := readKey(t, e, write.Key, nil)
				require.Equal(t, write.Value, value, "%s: key %q", scenario, write.Key)
			}
		}
	}
}

func TestPurgeKeepsRowsThatAreNotDeleted(t *testing.T) {
	e := openEngine(t, Options{})
	applyWrites(t, e, makePut([]byte("key"), []byte(erasedValue)))
	erasure := deleteForErasure(t, e, txn.PrefixRange([]byte("other")))
	erasure.Ranges = []txn.Range{txn.PrefixRange([]byte("key"))}
	require.ErrorContains(t, e.PurgeFiles(t.Context(), erasure), "outdated copy")
}

func TestPurgeDiscardsSavedRowsOnlyIfTheyHaveErasedOnes(t *testing.T) {
	e := openSavingEngine(t, Options{})
	require.NoError(t, e.PurgeFiles(t.Context(), deleteForErasure(t, e, txn.PrefixRange([]byte("absent")))))
	require.NotEmpty(t, e.savedRows.directory)
	player := listEvery(7)[400]
	writePlayers(t, e, erasedValue, player)
	makeCheckpoint(t, e)
	keys := listPlayerKeys(player)
	erasure := deleteForErasure(t, e, txn.Range{
		Start: slices.MinFunc(keys, bytes.Compare), End: append(slices.MaxFunc(keys, bytes.Compare), 0),
	})
	require.NotEmpty(t, findErasedValue(t, e.options.FS, e.getStagingDirectory()))
	requirePurge(t, e, erasure)
	requireValue(t, reopenEngine(t, e), "old", listEvery(7)[:400]...)
}

func TestPurgeOfManyRanges(t *testing.T) {
	e := openEngine(t, Options{tableBytes: 16 << 10})
	writes := makePuts(0, 5000, 100)
	var ranges []txn.Range
	var deletes []store.Write
	for index := 0; index < len(writes); index += len(writes) / (3 * maxConcurrentRewrites) {
		keyRange := txn.PrefixRange(writes[index].Key)
		writes[index].Value, ranges = []byte(erasedValue), append(ranges, keyRange)
		deletes = append(deletes, store.Write{Kind: txn.MutationDeleteRange, Key: keyRange.Start, Value: keyRange.End})
	}
	applyWrites(t, e, writes...)
	makeCheckpoint(t, e)
	compactAll(t, e)
	applyWrites(t, e, deletes...)
	erasure := deleteForErasure(t, e, ranges[0])
	erasure.Ranges = ranges
	requirePurge(t, e, erasure)
	e = reopenEngine(t, e)
	for _, write := range writes {
		version, _ := readKey(t, e, write.Key, nil)
		require.Equal(t, string(write.Value) == erasedValue, version == 0, "key %s", write.Key)
	}
}

func TestPurgeRepeatsFailedRemovals(t *testing.T) {
	for _, directory := range []string{"storage", "storage/staging"} {
		t.Run(directory, func(t *testing.T) {
			var isHealthy atomic.Bool
			disk := vfs.NewMem()
			var failureCount atomic.Int32
			e := openEngine(t, Options{FS: errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpRemove || disk.PathDir(operation.Path) != directory || isHealthy.Load() ||
					len(findErasedValue(t, disk, operation.Path)) == 0 {
					return nil
				}
				failureCount.Add(1)
				return errorfs.ErrInjected
			}))})
			applyWrites(t, e, makePut([]byte("key"), []byte(erasedValue)))
			makeCheckpoint(t, e)
			erasure := deleteForErasure(t, e, txn.PrefixRange([]byte("key")))
			waitUntil(t, func() bool {
				require.Error(t, e.PurgeFiles(t.Context(), erasure))
				return failureCount.Load() > 0
			})
			isHealthy.Store(true)
			requirePurge(t, e, erasure)
		})
	}
}
