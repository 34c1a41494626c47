package topology_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// The cluster of these tests has the layout of a bulk load: 15 copies of 2 GB per process.
	spreadProcessCount = 48
	spreadShardCount   = spreadProcessCount * 15 / 3
	spreadShardPlayers = modelPlayerCount / spreadShardCount
	// A read job has readerCount readers with equal ranges. A shard gets a mean of requestsPerShard per round.
	readerCount, requestsPerShard, keysPerRequest = 8, 4, 4000
)

func newSpreadModel(t *testing.T) *model {
	var splitKeys [][]byte
	for index := 1; index < spreadShardCount; index++ {
		splitKeys = append(splitKeys, fmt.Appendf(nil, "player/%08d", index*spreadShardPlayers))
	}
	m := newModel(t, spreadProcessCount, 0, splitKeys...)
	for _, shard := range m.layout.Shards[1:] {
		shard.IsAutomatic = true
	}
	for bucket := range m.bucketBytes {
		m.bucketBytes[bucket] = spreadShardCount * 2e9 / modelBucketCount
	}
	m.samplesAllShards = true
	m.runRound()
	m.changeCount = 0
	return m
}

// runReadRound sends large requests to random shards in the ranges of the first activeCount readers.
func (m *model) runReadRound(activeCount int) {
	accesses := make([]access, spreadShardCount*activeCount/readerCount)
	for index := range accesses {
		accesses[index] = access{first: index * spreadShardPlayers, count: spreadShardPlayers, load: 1}
	}
	for range len(accesses) * requestsPerShard {
		accesses[m.random.IntN(len(accesses))].load += keysPerRequest
	}
	m.runRound(accesses...)
}

func (m *model) checkUnchanged() {
	m.t.Helper()
	require.Zero(m.t, m.changeCount, "%d shards, %.1f GB moved", len(m.layout.Shards), m.movedBytes/1e9)
}

func TestEvenButNoisyLoadChangesNothing(t *testing.T) {
	t.Parallel()
	m := newSpreadModel(t)
	for range 100 {
		m.runReadRound(readerCount)
	}
	m.checkUnchanged()
}

func TestReadJobShorterThanAMoveChangesNothing(t *testing.T) {
	t.Parallel()
	m := newSpreadModel(t)
	// The readers finish after 10 to 45 rounds, so the load becomes more and more uneven.
	for round := range 45 {
		m.runReadRound(min(readerCount, (49-round)/5))
	}
	m.runTrades(15, 0)
	m.checkUnchanged()
}

func TestFirstWritesDuringReadJobChangeNothing(t *testing.T) {
	t.Parallel()
	m := newSpreadModel(t)
	for range 8 {
		m.runReadRound(readerCount / 2)
	}
	// Without earlier writes every shard looks appended to, and the total load does not double.
	m.runTrades(10, 0)
	m.checkUnchanged()
}

func TestHotRangeInLargeShardIsSpreadWithoutDelay(t *testing.T) {
	t.Parallel()
	m := newSpreadModel(t)
	m.runTrades(10, 0)
	m.runTrades(12, 0.3)
	require.Greater(t, len(m.layout.Shards), spreadShardCount)
	m.runTrades(12, 0.3)
	require.Positive(t, m.movedBytes)
}

func TestLastingUnevenReadsAreSpread(t *testing.T) {
	t.Parallel()
	m := newSpreadModel(t)
	for range 70 {
		m.runReadRound(1)
	}
	require.Greater(t, len(m.layout.Shards), spreadShardCount)
	require.Positive(t, m.movedBytes)
}
