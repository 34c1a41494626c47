package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// Cluster time of the soak tests, in microseconds.
const (
	soakStartTime          = int64(1e15)
	soakCheckpointInterval = int64(25e6)
	soakRetention          = 40 * soakCheckpointInterval
	// soakIDDelay is the age at which one client's IDs arrive.
	soakIDDelay = int64(500e3)
)

// requireCheckpoint fails if the checkpoint waits for something that does not happen.
func requireCheckpoint(t *testing.T, e *Engine) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := e.Checkpoint(ctx)
	require.NoError(t, err, "sequence %d, %d sublevels", e.GetApplied().Sequence, e.getSublevelCount())
}

func makeOutcome(idTime int64) txn.Record {
	return txn.AppendRecord(nil, txn.NewID(idTime), txn.Hash{}, txn.StatusAborted, 0, 0, nil)
}

// makeSoakBatch returns the transactions of one checkpoint interval, which ends at the batch's time.
func makeSoakBatch(e *Engine, outcomeCount int64, writes ...store.Write) *store.Changes {
	changes := makeNextBatch(e, writes...)
	now := soakStartTime + int64(changes.Batch.Sequence)*soakCheckpointInterval
	changes.Batch.Time, changes.Batch.Horizon = now, now-soakRetention
	start := now - soakCheckpointInterval
	changes.Outcomes = append(changes.Outcomes, makeOutcome(start-soakIDDelay))
	for index := range outcomeCount {
		changes.Outcomes = append(changes.Outcomes, makeOutcome(start+(index+1)*soakCheckpointInterval/outcomeCount))
	}
	return changes
}

// TestSoak makes the checkpoints of a day and more. The live data has a constant size, so nothing may grow.
func TestSoak(t *testing.T) {
	const keyCount = 500
	e, random := openEngine(t, Options{MemoryBytes: 16 << 20}), rand.New(rand.NewPCG(1, 0))
	var peakTableCounts, peakTableBytes, peakPages [2]int64
	var retained []txn.Record
	for round := range soakCheckpointCount {
		var writes []store.Write
		for range 20 {
			writes = append(writes, makePuts(random.IntN(keyCount), 1, 100)...)
		}
		// A queue with time-ordered keys, whose entries also arrive out of order.
		getQueueKey := func(index int) []byte { return fmt.Appendf(nil, "queue/%08d", max(index, 0)) }
		writes = append(
			writes,
			makePut(getQueueKey(10*round-1), nil),
			makePut(getQueueKey(10*round+10), nil),
			store.Write{
				Kind:  txn.MutationDeleteRange,
				Key:   getQueueKey(10*round - 1010),
				Value: getQueueKey(10*round - 1000),
			},
		)
		changes := makeSoakBatch(e, 50, writes...)
		require.NoError(t, e.Apply(t.Context(), changes, nil))
		requireCheckpoint(t, e)
		ageSnapshots(e, 0)
		retained = append(retained, changes.Outcomes[random.IntN(len(changes.Outcomes))])
		retained = retained[max(len(retained)-30, 0):]
		expected := retained[random.IntN(len(retained))]
		require.EqualValues(t, expected, e.Read(&pb.ReadRequest{OutcomeIds: [][]byte{expected[:idBytes]}}).Outcomes[0])

		total, half := e.db.Metrics().Total(), 2*round/soakCheckpointCount
		peakTableCounts[half] = max(peakTableCounts[half], total.TablesCount)
		peakTableBytes[half] = max(peakTableBytes[half], total.TablesSize)
		peakPages[half] = max(peakPages[half], e.cache.GetUsedBytes()/rowcache.PageBytes)
	}
	t.Logf("peaks of each half: %d tables, %d table bytes, %d pages", peakTableCounts, peakTableBytes, peakPages)
	// The peaks are about 90 KB, 35 tables and 30 pages.
	require.Less(t, peakTableBytes[1], int64(1<<20))
	require.Less(t, peakTableCounts[1], int64(200))
	require.Less(t, peakPages[1], int64(500))
}

// ingestChain adds a table to level 0 for each of length links, as the checkpoints of an earlier release did.
func ingestChain(t *testing.T, fs vfs.FS, space keyspace, length int) {
	options := &pebble.Options{
		FS:                          fs,
		DisableAutomaticCompactions: true,
		DisableWAL:                  true,
		Logger:                      pebbleLogger{discardLogger},
	}
	options.Experimental.EnableColumnarBlocks = func() bool { return false }
	options.EnsureDefaults()
	db, err := pebble.Open("storage", options)
	require.NoError(t, err)
	for link := range length + 1 {
		file, err := fs.Create("link.sst", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		writer := sstable.NewWriter(
			objstorageprovider.NewFileWritable(file),
			options.MakeWriterOptions(0, db.TableFormat()),
		)
		for _, index := range []int{2 * link, 2*link + 3} {
			require.NoError(t, writer.Set(space.appendKey(nil, makeKey(index)), appendStoredValue(nil, 1, nil)))
		}
		require.NoError(t, writer.Close())
		require.NoError(t, db.Ingest(t.Context(), []string{"link.sst"}))
	}
	require.EqualValues(t, length, db.Metrics().Levels[0].Sublevels)
	require.NoError(t, db.Close())
}

func TestDirectoryWithMaxSublevelsRecovers(t *testing.T) {
	for _, space := range []keyspace{outcomeKeyspace, rowKeyspace} {
		e := openEngine(t, Options{})
		applyWrites(t, e)
		makeCheckpoint(t, e)
		require.NoError(t, e.Close())
		ingestChain(t, e.options.FS, space, maxSublevels)

		e = openEngine(t, e.options)
		applyWrites(t, e)
		requireCheckpoint(t, e)
		require.NoError(t, newCachedImporter(e).WaitForRoom(t.Context()))
		reader, err := e.openBase(space)
		require.NoError(t, err)
		var stored rowcache.Window
		require.NoError(t, reader.readWindow(&stored, nil, rowcache.MaxKey, false, 1000, 1<<20))
		reader.close()
		require.Equal(t, 2*(maxSublevels+1), stored.GetRowCount())
	}
}

func TestLastCheckpointBecomesBaseWithoutWrites(t *testing.T) {
	e := openEngine(t, Options{})
	applyWrites(t, e, makePuts(0, 10, 100)...)
	makeCheckpoint(t, e)
	waitUntil(t, func() bool { return e.base.Load().stamp == 1 })
}

func TestCheckpointAgeGrowsOnlyWhileDirty(t *testing.T) {
	e := openEngine(t, Options{CheckpointInterval: time.Hour})
	require.Zero(t, getMetric(t, "checkpoint_age_seconds"))
	applyWrites(t, e)
	waitUntil(t, func() bool { return getMetric(t, "checkpoint_age_seconds") > 0.01 })
	makeCheckpoint(t, e)
	require.Zero(t, getMetric(t, "checkpoint_age_seconds"))
}
