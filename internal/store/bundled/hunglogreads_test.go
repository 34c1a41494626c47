package bundled

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

func TestRestartedStoreCatchesUpWhileLogReadsOfLeaderHang(t *testing.T) {
	t.Parallel()
	shape, stalls := withDiskStalls(defaultLayout, matchReads(".segment"))
	c := startCluster(t, shape)
	// Among equal logs, a recovery copies the one with the lowest address.
	processes := slices.SortedFunc(slices.Values(c.processes), func(left, right *testProcess) int {
		return strings.Compare(left.config.Address, right.config.Address)
	})
	faulty, healthy, restarted := processes[0], processes[1], processes[2]
	w := c.startWorkload()
	c.stop(restarted)
	w.Backends = c.getBackends()
	transferToFaulty := func() error {
		if faulty.replicas.GetKnownLeader(0).IsLocal {
			return nil
		}
		return errors.Join(healthy.replicas.GetReplica(0).Log.TransferLeadership(c.newContext(), faulty.name),
			errors.New("the faulty store does not lead"))
	}
	c.waitUntil(transferToFaulty)
	// The first batches leave the log's cache.
	value := make([]byte, 128<<10)
	for byteCount := 0; byteCount < 2*faulty.config.getLogCacheBytes(1); byteCount += len(value) {
		_, _ = rand.Read(value)
		w.Apply(w.NewWinner(storetest.Put("key", string(value))))
	}
	stalls[faulty.name].begin(t)
	c.start(restarted)
	c.waitUntil(func() error {
		if replica := restarted.replicas.GetReplica(0); replica != nil {
			return replica.Log.CheckReady()
		}
		return errors.New("the restarted store has not opened its log")
	})
	// The read for the first fetch still hangs.
	sequence := w.Apply(w.NewWinner(storetest.Put("key", "last"))).Sequence
	c.waitUntil(func() error {
		if end := restarted.replicas.GetReplica(0).GetEnd(clusterpb.StreamRequest_KIND_BATCHES); end < sequence {
			return fmt.Errorf("the restarted store has %d of %d batches", end, sequence)
		}
		return nil
	})

	// A rolling restart continues, and the faulty store leads with only the restarted one.
	c.waitUntil(func() error {
		if restarted.replicas.GetKnownLeader(0).IsLocal {
			_ = restarted.replicas.GetReplica(0).Log.TransferLeadership(c.newContext(), faulty.name)
		}
		return transferToFaulty()
	})
	c.stop(healthy)
	w.Backends = c.getBackends()
	w.Apply(w.NewWinner(storetest.Put("key", "after the stop")))
}
