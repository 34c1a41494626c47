package bundled

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

func readCounter(t *testing.T, name string) int {
	families, err := metrics.Registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return int(family.Metric[0].GetCounter().GetValue())
		}
	}
	require.FailNow(t, "no such metric", name)
	return 0
}

const multicastValueBytes = 3000

// applyBlocks sends roundCount entries that do not compress through each process.
func (w *workload) applyBlocks(roundCount int) {
	for range roundCount {
		var decisions []*storetest.Decision
		for range w.Backends {
			value := make([]byte, multicastValueBytes)
			_, _ = rand.Read(value)
			decisions = append(decisions, w.NewWinner(storetest.Put(w.newKey(), string(value))))
		}
		w.Apply(decisions...)
	}
}

func TestFollowersGetEntriesFromTheirRelay(t *testing.T) {
	const roundCount = 10
	c := startCluster(t, defaultLayout)
	for _, process := range c.processes {
		process.config.Endpoint.SetClusterVersion(wire.ClusterVersion6)
	}
	w := c.startWorkload()
	referencedBytes := readCounter(t, "seqkv_log_referenced_bytes_total")
	hitCount := readCounter(t, "seqkv_log_block_hits_total")
	w.applyBlocks(roundCount)
	// Two entries of each round come from a follower, whose own replica never misses one.
	require.GreaterOrEqual(t, readCounter(t, "seqkv_log_referenced_bytes_total")-referencedBytes,
		roundCount*multicastValueBytes)
	require.GreaterOrEqual(t, readCounter(t, "seqkv_log_block_hits_total")-hitCount, roundCount)
	c.restartProcesses()
	w.checkAll()
}

func TestRelayStopsCopiesThatTheLeaderDoesNotUse(t *testing.T) {
	c := startCluster(t, defaultLayout)
	w, leader := c.startWorkload(), c.findLeader(0)
	for _, process := range c.processes {
		// Below cluster version 6, a leader sends no references.
		if process != leader {
			process.config.Endpoint.SetClusterVersion(wire.ClusterVersion6)
		}
	}
	sentBytes, start := readCounter(t, "seqkv_store_multicast_bytes_total"), time.Now()
	w.applyBlocks(30)
	attemptCount := 1 + int(time.Since(start)/timing.MaxRetryDelay)
	copyCount := (readCounter(t, "seqkv_store_multicast_bytes_total") - sentBytes) / multicastValueBytes
	require.Positive(t, copyCount)
	if c.findLeader(0) == leader {
		require.LessOrEqual(t, copyCount, 3*attemptCount)
	}
	w.checkAll()
}
