package bundled

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// evictLogCache applies batches until the earlier ones have left the log cache of process.
func (w *workload) evictLogCache(process *testProcess) {
	value := make([]byte, 128<<10)
	for byteCount := 0; byteCount < 2*process.config.getLogCacheBytes(1); byteCount += len(value) {
		_, _ = rand.Read(value)
		w.Apply(w.NewWinner(storetest.Put("key", string(value))))
	}
}

func (c *testCluster) waitUntilLogIsReady(process *testProcess) {
	c.t.Helper()
	c.waitUntil(func() error {
		if replica := process.replicas.GetReplica(0); replica != nil {
			return replica.Log.CheckReady()
		}
		return fmt.Errorf("%s has not opened its log", process.name)
	})
}

// startWithSlowLogReads returns a cluster in which each read of the log takes 20 ms on the processes in slowNames.
func startWithSlowLogReads(t *testing.T) (c *testCluster, slowNames *sync.Map) {
	slowNames = &sync.Map{}
	c = startCluster(t, withConfig(defaultLayout, func(config *Config) {
		name, isLogRead := config.Endpoint.Name, matchReads(".segment")
		config.FeedRetention = store.DefaultFeedRetention
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if _, isSlow := slowNames.Load(name); isSlow && isLogRead(operation) {
				time.Sleep(20 * time.Millisecond)
			}
			return nil
		}))
	}))
	t.Cleanup(slowNames.Clear)
	return c, slowNames
}

// evictSmallBatches applies batches whose separate slow reads take 4 s, and evicts them from the log cache of process.
func (w *workload) evictSmallBatches(process *testProcess) {
	for range 200 {
		w.Apply(w.NewWinner(storetest.Put("key", "small")))
	}
	w.evictLogCache(process)
}

// With one read for each of the small entries, every fetch would time out.
func TestRestartedStoreCatchesUpWhileLogReadsOfAllPeersAreSlow(t *testing.T) {
	t.Parallel()
	c, slowNames := startWithSlowLogReads(t)
	w, restarted := c.startWorkload(), c.processes[2]
	c.stop(restarted)
	w.Backends = c.getBackends()
	w.evictSmallBatches(c.processes[0])
	slowNames.Store(c.processes[0].name, true)
	slowNames.Store(c.processes[1].name, true)
	c.start(restarted)
	c.waitUntilLogIsReady(restarted)
}

// With all of the small batches in one chunk, every attempt would time out.
func TestHistoryAdvancesWhileAllLogReadsAreSlow(t *testing.T) {
	t.Parallel()
	c, slowNames := startWithSlowLogReads(t)
	w := c.startWorkload()
	w.evictSmallBatches(c.processes[0])
	w.checkAll()
	for _, process := range c.processes {
		slowNames.Store(process.name, true)
	}
	const expectedVersion = 20
	errReached := errors.New("expectedVersion was read")
	c.waitUntil(func() error {
		var version uint64
		err := c.processes[0].FollowChanges(c.newContext(), 0, func(changes *store.Changes) error {
			for _, write := range changes.Writes {
				version++
				require.Equal(t, version, write.Version)
			}
			if version >= expectedVersion {
				return errReached
			}
			return nil
		})
		if errors.Is(err, errReached) {
			return nil
		}
		return fmt.Errorf("the history ended at version %d: %w", version, err)
	})
}

// transferLeadership waits until target leads partition 0.
func (c *testCluster) transferLeadership(target *testProcess, others ...*testProcess) {
	c.t.Helper()
	c.waitUntil(func() error {
		if target.replicas.GetKnownLeader(0).IsLocal {
			return nil
		}
		err := fmt.Errorf("%s does not lead", target.name)
		for _, other := range others {
			if other.replicas.GetKnownLeader(0).IsLocal {
				err = errors.Join(err, other.replicas.GetReplica(0).Log.TransferLeadership(c.newContext(), target.name))
			}
		}
		return err
	})
}

// restartDuringHungLogReads restarts a follower that is far behind, while the log reads of the leader hang.
func restartDuringHungLogReads(t *testing.T) (c *testCluster, w *workload, faulty, healthy, restarted *testProcess) {
	shape, stalls := withDiskStalls(defaultLayout, matchReads(".segment"))
	c = startCluster(t, shape)
	// Among equal logs, a recovery copies the one with the lowest address.
	processes := slices.SortedFunc(slices.Values(c.processes), func(left, right *testProcess) int {
		return strings.Compare(left.config.Address, right.config.Address)
	})
	faulty, healthy, restarted = processes[0], processes[1], processes[2]
	w = c.startWorkload()
	c.stop(restarted)
	w.Backends = c.getBackends()
	c.transferLeadership(faulty, healthy)
	w.evictLogCache(faulty)
	stalls[faulty.name].begin(t)
	c.start(restarted)
	c.waitUntilLogIsReady(restarted)
	return c, w, faulty, healthy, restarted
}

func TestRestartedStoreCatchesUpWhileLogReadsOfLeaderHang(t *testing.T) {
	t.Parallel()
	c, w, faulty, healthy, restarted := restartDuringHungLogReads(t)
	// The read for the first fetch still hangs.
	sequence := w.Apply(w.NewWinner(storetest.Put("key", "last"))).Sequence
	c.waitUntil(func() error {
		if end := restarted.replicas.GetReplica(0).GetEnd(clusterpb.StreamRequest_KIND_BATCHES); end < sequence {
			return fmt.Errorf("the restarted store has %d of %d batches", end, sequence)
		}
		return nil
	})

	// A rolling restart continues, and the faulty store leads with only the restarted one.
	c.transferLeadership(faulty, restarted, healthy)
	c.stop(healthy)
	w.Backends = c.getBackends()
	w.Apply(w.NewWinner(storetest.Put("key", "after the stop")))
}

// See journal/bugs/hung-log-reads-of-the-leader.md.
func TestKnownIssueStoreWithHungLogReadsStaysReady(t *testing.T) {
	t.Parallel()
	c, _, faulty, healthy, restarted := restartDuringHungLogReads(t)
	var symptom error
	for deadline := time.Now().Add(knownIssueTimeout); symptom == nil && time.Now().Before(deadline); {
		time.Sleep(testPollInterval)
		for _, leader := range []*testProcess{healthy, restarted} {
			if leader.replicas.GetKnownLeader(0).IsLocal && faulty.CheckReady() == nil &&
				leader.replicas.GetReplica(0).Log.TransferLeadership(c.newContext(), faulty.name) == nil {
				symptom = fmt.Errorf("%s is ready and was elected again, although a read of its log hangs", faulty.name)
			}
		}
	}
	knownissue.ExpectFailure(t, "store-with-hung-log-reads-stays-ready", symptom)
}
