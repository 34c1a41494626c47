package bundled

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/wire"
)

func startPairedCluster(t *testing.T, shape clusterShape) *testCluster {
	c := startCluster(t, shape)
	for _, process := range c.processes {
		process.config.Endpoint.SetClusterVersion(wire.ClusterVersion6)
	}
	return c
}

func TestFollowersConfirmFreshReads(t *testing.T) {
	const name = "seqkv_store_barrier_follower_rounds_total"
	w := startPairedCluster(t, clusterShape{processCount: 6, partitionCount: 1, hasDedicatedLog: true}).startWorkload()
	initialCount := readCounter(t, name)
	w.applyUntil(func() error {
		if w.checkAll(); readCounter(t, name) < initialCount+20 {
			return errors.New("few rounds have ended without the leader")
		}
		return nil
	})
}

func TestEachReplicaReportsCommitsOfTaggedBatches(t *testing.T) {
	c := startPairedCluster(t, defaultLayout)
	w := c.startWorkload()
	w.Acquire()
	batch := w.Prepare(w.NewWinner(storetest.Put("key", "value")))
	batch.RelayTags = []uint32{7}
	reports := make([]atomic.Pointer[store.CommitReport], len(c.processes))
	for index, process := range c.processes {
		go process.ReportCommits(t.Context(), func(report store.CommitReport) { reports[index].Store(&report) })
	}
	require.NoError(t, w.Commit(w.Backends[0], batch))
	for index := range reports {
		require.Eventually(t, func() bool { return reports[index].Load() != nil }, storetest.Timeout, testPollInterval)
		report := reports[index].Load()
		require.Equal(t, store.CommitPosition{Epoch: batch.Epoch, Sequence: batch.Sequence}, report.Position)
		require.Equal(t, batch.RelayTags, report.RelayTags)
	}
}
