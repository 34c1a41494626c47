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
	c.waitUntil(func() error {
		if faulty.replicas.GetKnownLeader(0).IsLocal {
			return nil
		}
		return errors.Join(healthy.replicas.GetReplica(0).Log.TransferLeadership(c.newContext(), faulty.name),
			errors.New("the faulty store does not lead"))
	})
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
	// The leader's link to that store still waits for the read of the first fetch.
	sequence := w.Apply(w.NewWinner(storetest.Put("key", "last"))).Sequence
	c.waitUntil(func() error {
		if end := restarted.replicas.GetReplica(0).GetEnd(clusterpb.StreamRequest_KIND_BATCHES); end < sequence {
			return fmt.Errorf("the restarted store has %d of %d batches", end, sequence)
		}
		return nil
	})
}
