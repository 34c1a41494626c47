package bundled

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/store/storetest"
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

func TestFollowersGetEntriesFromTheirRelay(t *testing.T) {
	const valueBytes, entryCount = 3000, 30
	c := startCluster(t, defaultLayout)
	for _, process := range c.processes {
		process.config.Endpoint.SetClusterVersion(wire.ClusterVersion6)
	}
	w := c.startWorkload()
	referencedBytes := readCounter(t, "seqkv_log_referenced_bytes_total")
	hitCount := readCounter(t, "seqkv_log_block_hits_total")
	for range entryCount / len(c.processes) {
		var decisions []*storetest.Decision
		for range c.processes {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value)
			decisions = append(decisions, w.NewWinner(storetest.Put(w.newKey(), string(value))))
		}
		w.Apply(decisions...)
	}
	// Two of three entries come from a follower, whose own replica never misses one.
	require.GreaterOrEqual(t, readCounter(t, "seqkv_log_referenced_bytes_total")-referencedBytes, entryCount/3*valueBytes)
	require.GreaterOrEqual(t, readCounter(t, "seqkv_log_block_hits_total")-hitCount, entryCount/3)
	c.restartProcesses()
	w.checkAll()
}
