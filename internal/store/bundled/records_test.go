package bundled

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/wire"
)

// setClusterVersion does for the running processes what their servers would.
func (c *testCluster) setClusterVersion(version uint32) {
	for _, process := range c.getRunning() {
		process.config.Endpoint.SetClusterVersion(version)
	}
}

// measureLog returns the size of the records of partition 0 on its leader.
func (c *testCluster) measureLog() (byteCount int) {
	log := c.findLeader(0).replicas.GetReplica(0).Log
	entries, err := log.ReadEntries(log.GetStatus().SnapshotIndex+1, math.MaxUint64, math.MaxInt)
	require.NoError(c.t, err)
	for _, entry := range entries {
		byteCount += len(entry.Data)
	}
	return byteCount
}

func TestEntriesAreCompressedFromClusterVersion4(t *testing.T) {
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	document := strings.Repeat(`{"type":"sword","level":12},`, 1000)
	for _, version := range []uint32{3, wire.ClusterVersion4} {
		c.setClusterVersion(version)
		before := c.measureLog()
		for range c.processes {
			w.Apply(w.NewWinner(storetest.Put(w.newKey(), document)))
		}
		growth := c.measureLog() - before
		require.Equal(t, version == wire.ClusterVersion4, growth < len(document), "log grew by %d bytes", growth)
	}
	// Without a checkpoint, storage reads the records from the log files.
	for _, process := range c.processes {
		c.stop(process)
		c.start(process)
	}
	c.waitUntilSettled(1)
	w.checkAll()
}
