package engine

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// TestOutcomeExpiryCutsNoOutputOfEndingCompaction expires outcomes after Pebble has reported the end of a compaction,
// and before it lists the output, which crosses the horizon.
func TestOutcomeExpiryCutsNoOutputOfEndingCompaction(t *testing.T) {
	const partitionCount = 2
	const horizon = soakStartTime - partitionCount*partitionDuration
	e := openEngine(t, Options{})
	first := makeNextBatch(e)
	for index := range int64(2 * partitionCount) {
		first.Outcomes = append(first.Outcomes, makeOutcome(horizon+(index-partitionCount)*partitionDuration))
	}
	outcomes := slices.Clone(first.Outcomes)
	commitInterval(t, e, first)
	// Tables that overlap no other would go to the last level, and not be compacted.
	second := makeNextBatch(e)
	second.Outcomes = outcomes
	commitInterval(t, e, second)
	export := &Export{}
	e.history.retainOutcomes(export, 0)
	for range 2 {
		changes := makeNextBatch(e)
		changes.Batch.Horizon = horizon
		commitInterval(t, e, changes)
	}

	expiryResult := make(chan error, 1)
	expireConcurrently := sync.OnceFunc(func() {
		go func() {
			e.history.releaseOutcomes(export)
			expiryResult <- e.expireOutcomes()
		}()
		time.Sleep(200 * time.Millisecond)
	})
	listener := e.pebbleOptions.EventListener
	recordEnd := listener.CompactionEnd
	// Pebble calls both listeners under its mutex.
	e.compactions.setBeginCallback(func(pebble.CompactionInfo) {
		listener.CompactionEnd = func(info pebble.CompactionInfo) {
			recordEnd(info)
			bound := getPartitionStart(getPartition(encodeIDBound(horizon)))
			if slices.ContainsFunc(info.Output.Tables, func(table pebble.TableInfo) bool {
				return string(table.Smallest.UserKey) < string(bound) && string(bound) <= string(table.Largest.UserKey)
			}) {
				expireConcurrently()
			}
		}
	})
	// A compaction that begins while the engine opens does not know the partitions.
	e.firstPartition.Store(nil)
	require.NoError(t, e.db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	select {
	case err := <-expiryResult:
		require.NoError(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("no output of the compaction crosses the horizon")
	}
	for _, table := range slices.Concat(listOutcomeTables(t, e)...) {
		require.False(t, table.Virtual)
	}
	require.EqualValues(t, horizon, getOldestStoredTime(t, e))
}
