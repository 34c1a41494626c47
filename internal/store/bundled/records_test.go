package bundled

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// readLog returns the records of partition 0 on its leader.
func (c *testCluster) readLog() []consensus.Entry {
	log := c.findLeader(0).replicas.GetReplica(0).Log
	var indexes []uint64
	status := log.GetStatus()
	for index := status.SnapshotIndex + 1; index <= status.CommitIndex; index++ {
		indexes = append(indexes, index)
	}
	entries, err := log.ReadEntries(indexes)
	require.NoError(c.t, err)
	return entries
}

func (c *testCluster) measureLog() (byteCount int) {
	for _, entry := range c.readLog() {
		byteCount += len(entry.Data)
	}
	return byteCount
}

// restartProcesses makes no checkpoint, so storage reads the records again from the log files.
func (c *testCluster) restartProcesses() {
	for _, process := range c.processes {
		c.stop(process)
		c.start(process)
	}
	c.waitUntilSettled(1)
}

func TestEntriesAreCompressed(t *testing.T) {
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	document := strings.Repeat(`{"type":"sword","level":12},`, 1000)
	before := c.measureLog()
	for range c.processes {
		w.Apply(w.NewWinner(storetest.Put(w.newKey(), document)))
	}
	growth := c.measureLog() - before
	require.Less(t, growth, len(document))
	c.restartProcesses()
	w.checkAll()
}

// newLargeWinner returns a transaction of about 1 MiB that does not compress.
func (w *workload) newLargeWinner() *storetest.Decision {
	var mutations []txn.Mutation
	for index := range 4 {
		value := make([]byte, txn.MaxValueBytes)
		_, _ = rand.Read(value)
		mutations = append(mutations, storetest.Put(fmt.Sprint("large", index), string(value)))
	}
	return w.NewWinner(mutations...)
}

func TestLargeEntriesAreFragmented(t *testing.T) {
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	start := len(c.readLog())
	w.Apply(w.newLargeWinner(), w.NewWinner(storetest.Put("small", "value")), w.newLargeWinner(),
		w.newLargeWinner())
	hasLargeRecord := slices.ContainsFunc(c.readLog()[start:], func(entry consensus.Entry) bool {
		return len(entry.Data) > lane.MaxMediumBytes
	})
	require.False(t, hasLargeRecord)
	c.restartProcesses()
	w.Backends = c.getBackends()
	w.CheckContent()
}

// No batch decides the first two entries, so the third waits for the timeout of one of them.
func TestLargeEntryWaitsForEarlierOnesToBeApplied(t *testing.T) {
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	start := time.Now()
	w.Enqueue(w.newLargeWinner(), w.newLargeWinner(), w.newLargeWinner())
	require.Greater(t, time.Since(start), 500*time.Millisecond)
}
