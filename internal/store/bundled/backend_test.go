package bundled

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/barrier"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/shard"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestQueueDepthIsLimitedWithAllowanceForQueries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 1, replicaCount: 1})
	backend := c.processes[0].Backend
	enqueue := func(entry txn.Entry) error {
		return storetest.WaitForCallback(func(done func(error)) { backend.Enqueue(entry, done) })
	}
	entry := txn.EncodeEntry(&txn.Transaction{ID: txn.NewID(backend.Now())}, 1)
	var acceptedCount, unknownCount atomic.Uint64
	c.waitUntil(func() error {
		var pending sync.WaitGroup
		for range 5000 {
			pending.Add(1)
			backend.Enqueue(entry, func(err error) {
				if err == nil {
					acceptedCount.Add(1)
				} else if !errors.Is(err, txn.ErrOverloaded) {
					unknownCount.Add(1)
				}
				pending.Done()
			})
		}
		pending.Wait()
		// Admission follows the queue at the next pass of the monitor.
		depth := backend.GetStatus(t.Context()).QueueDepth
		c.waitUntil(func() error {
			if backend.enqueuer.GetAdmission().QueueDepth < depth {
				return errors.New("the monitor has not measured the queue")
			}
			return nil
		})
		if backend.enqueuer.GetAdmission().TransactionRefusal == nil {
			return errors.New("transactions are still accepted")
		}
		return nil
	})
	require.ErrorIs(t, enqueue(entry), txn.ErrOverloaded)
	// An enqueue that timed out may be in the queue too, but a refused one is not.
	depth := backend.GetStatus(t.Context()).QueueDepth
	require.GreaterOrEqual(t, depth, max(acceptedCount.Load(), partition.MaxQueueDepth))
	require.LessOrEqual(t, depth, acceptedCount.Load()+unknownCount.Load())
	require.NoError(t, enqueue(txn.EncodeQuery(txn.NewID(backend.Now()), 1)))
}

func TestClusterTimeIgnoresWallClockJumps(t *testing.T) {
	t.Parallel()
	var jump atomic.Int64
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		config.WallClock = func() time.Time { return time.Now().Add(time.Duration(jump.Load())) }
	}))
	w := c.startWorkload()
	requireNoJump := func() {
		c.waitUntilSettled(1)
		for _, process := range c.processes {
			require.WithinDuration(t, time.Now(), time.UnixMicro(process.Now()), time.Hour, process.name)
		}
	}
	jump.Store(int64(100 * time.Hour))
	for range c.processes {
		leader := c.findLeader(0)
		c.stop(leader)
		w.applyBatches(1)
		c.start(leader)
		requireNoJump()
	}

	// After a restart of all processes, the log keeps the clock from going backward.
	jump.Store(int64(-100 * time.Hour))
	for _, process := range c.processes {
		c.stop(process)
	}
	for _, process := range c.processes {
		c.start(process)
	}
	requireNoJump()
}

func TestPartialRestoreIsNotReadable(t *testing.T) {
	runOnBothLayouts(t, nil, func(t *testing.T, c *testCluster, w *workload) {
		state, err := w.GetBackend(0).Update(c.newContext(), &pb.Update{Kind: pb.Update_KIND_BEGIN_RESTORE})
		require.NoError(t, err)
		dump := &pb.Dump{Rows: []*pb.Row{{Key: []byte("a"), Version: 1}}, RestoreTime: 1}
		require.NoError(
			t,
			w.Commit(
				w.GetBackend(0),
				&pb.Batch{Epoch: state.Epoch, Sequence: 1, FirstVersion: 1, LastVersion: 9, Restore: dump},
			),
		)
		for _, backend := range w.Backends {
			w.Read(backend, &pb.ReadRequest{})
			c.waitUntil(func() error {
				result := backend.Read(c.newContext(), []*pb.ReadRequest{storetest.NewKeyRequest("a")})[0]
				require.NotNil(t, result.Error)
				if result.Error.Message != shard.ErrRestoring.Message {
					return errors.New(result.Error.Message)
				}
				return nil
			})
		}
	})
}

func TestProcessWithoutQuorumRefusesReads(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	c.startWorkload().applyBatches(1)
	c.stop(c.processes[1])
	c.stop(c.processes[2])
	backend := c.processes[0].Backend
	c.waitUntil(func() error {
		if !backend.cluster.GetView().IsQuorumUnreachable || backend.CheckReady() == nil {
			return errors.New("the process has not noticed")
		}
		return nil
	})
	require.Equal(
		t,
		barrier.ErrQuorumUnreachable.Message,
		backend.Read(t.Context(), []*pb.ReadRequest{{}})[0].Error.GetMessage(),
	)
	require.Equal(t, "unreachable", backend.GetStatus(t.Context()).Members[1].Health)
}
