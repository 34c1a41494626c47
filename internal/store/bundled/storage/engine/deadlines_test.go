package engine

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// putDeadlines gives the deadlines 1 to count to as many keys, and returns their index entries.
func putDeadlines(t *testing.T, e *Engine, count int) (entries [][]byte) {
	writes := makePuts(0, count, 10)
	for index, keyIndex := range rand.New(rand.NewPCG(1, 2)).Perm(count) {
		writes[keyIndex].ExpireTime = int64(index + 1)
		entries = append(entries, store.AppendExpiryEntry(nil, int64(index+1), writes[keyIndex].Key))
	}
	applyWrites(t, e, writes...)
	return entries
}

func readExpiryIndex(t *testing.T, e *Engine) (entries [][]byte) {
	start, end := store.AppendExpiryEntry(nil, 0, nil), store.AppendExpiryEntry(nil, txn.MaxExpireTime, nil)
	for !slices.Equal(start, end) {
		result := e.Read(&pb.ReadRequest{ExpiryScan: &pb.ExpiryScan{Start: start, End: end, Limit: 999}})
		require.Nil(t, result.Error)
		entries, start = append(entries, result.ExpiryEntries...), result.ExpiryEnd
	}
	return entries
}

func TestDeadlinesSurviveRestartsUntilTheyPass(t *testing.T) {
	e := openEngine(t, Options{})
	entries := putDeadlines(t, e, 5000)
	e = reopenEngine(t, e)
	require.Equal(t, entries, readExpiryIndex(t, e))
	_, key := store.SplitExpiryEntry(entries[6])
	_, value, expireTime := store.UnpackValue(readKey(t, e, key, nil))
	require.Len(t, value, 10)
	require.EqualValues(t, 7, expireTime)

	for _, expiredThrough := range []int64{100, 3000} {
		changes := makeNextBatch(e)
		changes.Batch.ExpiredThrough = expiredThrough
		require.NoError(t, e.Apply(t.Context(), changes, nil))
		makeCheckpoint(t, e)
	}
	require.Equal(t, entries[3000:], readExpiryIndex(t, reopenEngine(t, e)))
}

func TestImportBuildsTheExpiryIndex(t *testing.T) {
	source := openEngine(t, Options{})
	entries := putDeadlines(t, source, 5000)
	export, err := source.OpenExport(nil)
	require.NoError(t, err)
	defer export.Close()
	for _, usesTables := range []bool{false, true} {
		target := openEngine(t, Options{})
		importer := newCachedImporter(target)
		applyWrites(t, target)
		if usesTables {
			importer = newTableImporter(t, target, txn.Range{})
		}
		require.NoError(t, export.Emit(t.Context(), Selection{Ranges: []txn.Range{{}}}, func(dump *pb.Dump) error {
			return importer.Add(t.Context(), dump, isNeverWritten)
		}))
		require.Equal(t, usesTables, importer.usesTables)
		closeImporter(t, importer)
		require.Equal(t, entries, readExpiryIndex(t, reopenEngine(t, target)))
	}
}

func TestRepairRebuildsTheExpiryIndex(t *testing.T) {
	disk := vfs.NewCrashableMem()
	e := openEngine(t, Options{FS: disk})
	entries := putDeadlines(t, e, 20_000)
	makeCheckpoint(t, e)
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(deadlineKeyspace.getBounds()))
	require.NoError(t, err)
	table := slices.Concat(levels...)[0]
	path := e.getTablePath(table.BackingSSTNum)
	require.NoError(t, e.Close())
	removeParityFiles(t, disk)
	for name, damage := range map[string]func(*vfs.MemFS) error{
		"missing file": func(damaged *vfs.MemFS) error { return damaged.Remove(path) },
		"damaged block": func(damaged *vfs.MemFS) error {
			file, err := damaged.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.WriteAt([]byte("damage"), int64(table.Size/2))
			return err
		},
	} {
		damaged := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, damage(damaged), name)
		repaired, loss, err := repairUntilIntact(t, damaged)
		require.NoError(t, err, name)
		require.Zero(t, loss, name)
		require.NotEmpty(t, repaired.GetApplied().Metadata, "%s: no repair ran", name)
		require.Equal(t, entries, readExpiryIndex(t, repaired), name)
	}
}
