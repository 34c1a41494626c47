package bundled

import (
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/storetest"
)

// diskStall blocks the operations of one disk.
type diskStall struct{ mutex sync.RWMutex }

// install makes the operations of config.FS that satisfy isAffected wait during a stall.
func (d *diskStall) install(config *Config, isAffected func(errorfs.Op) bool) {
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isAffected(operation) {
			d.mutex.RLock()
			defer d.mutex.RUnlock()
		}
		return nil
	}))
}

// begin stalls the disk until end is called or the test ends.
func (d *diskStall) begin(t *testing.T) (end func()) {
	d.mutex.Lock()
	end = sync.OnceFunc(d.mutex.Unlock)
	t.Cleanup(end)
	return end
}

// withDiskStalls returns shape with a diskStall for each process, by name.
func withDiskStalls(shape clusterShape, isAffected func(errorfs.Op) bool) (clusterShape, map[string]*diskStall) {
	stalls := map[string]*diskStall{}
	return withConfig(shape, func(config *Config) {
		stalls[config.Endpoint.Name] = &diskStall{}
		stalls[config.Endpoint.Name].install(config, isAffected)
	}), stalls
}

// Each log store is the source of the shard store in its read group.
func TestStreamsLeaveFollowerWithStalledDisk(t *testing.T) {
	t.Parallel()
	shape, stalls := withDiskStalls(clusterShape{processCount: 6, partitionCount: 1, hasDedicatedLog: true},
		func(operation errorfs.Op) bool {
			return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(operation.Path, "log-0")
		})
	c := startCluster(t, shape)
	w, follower := c.startWorkload(), c.processes[0]
	if follower == c.findLeader(0) {
		follower = c.processes[1]
	}
	endStall := stalls[follower.name].begin(t)
	w.Backends = c.getBackends()[3:]
	// The leader sends a follower up to 8 MiB that it has not synced.
	value := make([]byte, 128<<10)
	for range 96 {
		_, _ = rand.Read(value)
		w.Apply(w.NewWinner(storetest.Put("key", string(value))))
	}
	for _, process := range c.processes[3:] {
		require.NoError(t, process.shards.GetStore().GetEngine().WaitForSequence(c.newContext(), w.State.Sequence))
	}
	errReceived := fmt.Errorf("received batch %d", w.State.Sequence)
	require.ErrorIs(t, follower.Follow(c.newContext(), &pb.FollowRequest{AfterSequence: w.State.Sequence - 1},
		func(*pb.Batch) error { return errReceived }), errReceived)
	c.waitForProblem(follower, "partition 0 is more than 1s behind")
	endStall()
	c.waitUntilSettled(1)
	w.checkAll()
}

// waitForProblem waits until process is not ready for a reason that contains expected.
func (c *testCluster) waitForProblem(process *testProcess, expected string) {
	c.t.Helper()
	c.waitUntil(func() error {
		if problem := fmt.Sprint(process.checkServing()); !strings.Contains(problem, expected) {
			return fmt.Errorf("the problem of %s is %s, expected %q", process.name, problem, expected)
		}
		return nil
	})
}
