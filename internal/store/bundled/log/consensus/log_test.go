package consensus

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestEntriesReachEveryReplica(t *testing.T) {
	for _, count := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, count, nil)
			c.requireEntry(c.commitEntries(50, 100), c.replicas...)
			leader := c.waitForLeader()
			for _, follower := range c.getFollowers() {
				_, _, err := follower.Propose([]byte("x"))
				require.ErrorIs(t, err, ErrNotLeader)
				follower.machine.mutex.Lock()
				assert.Equal(t, leader.config.Address, follower.machine.leader.Address)
				follower.machine.mutex.Unlock()
			}
		})
	}
}

func TestLargestEntryIsReplicated(t *testing.T) {
	c := startCluster(t, 3, useRealDisk(t, 0))
	leader := c.waitForLeader()
	for _, size := range []int{0, MaxEntryBytes + 1} {
		_, _, err := leader.Propose(make([]byte, size))
		require.ErrorIs(t, err, txn.ErrInvalidArgument)
	}
	index, _, err := leader.Propose(make([]byte, MaxEntryBytes))
	require.NoError(t, err)
	checksum, _, err := leader.machine.waitForIndex(c.ctx, index)
	require.NoError(t, err)
	c.requireEntry(committedEntry{index: index, checksum: checksum}, c.replicas...)
}

func TestEmptyDirectoriesStartNoGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.stopReplica(c.replicas[2])
	ctx, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
	defer cancel()
	err := c.replicas[0].Bootstrap(ctx, c.getAddresses(), make([]byte, 4))
	require.ErrorIs(t, err, txn.ErrDeadlineExceeded)
	require.ErrorContains(t, err, c.replicas[2].config.Address)
	for _, replica := range c.replicas[:2] {
		require.Equal(t, RoleUninitialized, replica.GetStatus().Role)
	}
}

func TestConcurrentAndRepeatedBootstrapsCreateOneGroup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	var calls sync.WaitGroup
	for offset, replica := range c.replicas {
		calls.Go(func() {
			assert.NoError(t, replica.Bootstrap(c.ctx, c.getAddresses(), []byte{byte(offset), 0, 0, 0}))
		})
	}
	calls.Wait()
	last := c.commitEntries(5, 10)
	for _, replica := range c.replicas {
		c.stopReplica(replica)
		replica.memory = vfs.NewCrashableMem()
		c.startReplica(replica)
		require.NoError(t, replica.Bootstrap(c.ctx, c.getAddresses(), []byte("next")))
		c.requireEntry(last, c.replicas...)
	}
}

func TestWholeClusterRestartKeepsEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useSmallCache)
	for range 3 {
		c.compactLog(c.commitEntries(20, 5000), c.replicas...)
		last := c.commitEntries(20, 5000)
		for _, replica := range c.replicas {
			c.stopReplica(replica)
		}
		for _, replica := range c.replicas {
			c.startReplica(replica)
		}
		c.requireEntry(last, c.replicas...)
	}
}

func TestReadEntriesUsesCacheAndDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useSmallCache)
	first := c.commitEntries(1, 1000)
	last := c.commitEntries(30, 1000)
	c.compactLog(first, c.replicas...)
	c.requireEntry(last, c.replicas...)
	replica := c.replicas[0]
	var indexes []uint64
	for index := first.index; index <= last.index; index++ {
		indexes = append(indexes, index)
	}
	_, err := replica.ReadEntries(indexes)
	require.ErrorIs(t, err, txn.ErrTruncated)
	_, err = replica.ReadEntries([]uint64{last.index, last.index + 1000})
	require.ErrorIs(t, err, txn.ErrInvalidArgument)
	entries, err := replica.ReadEntries(indexes[1:])
	require.NoError(t, err)
	require.Len(t, entries, int(last.index-first.index))
	machine := newChecksumMachine()
	machine.applied, machine.checksums[first.index] = first.index, first.checksum
	require.NoError(t, machine.Apply(entries))
	require.Equal(t, last.checksum, machine.checksums[last.index])
	selected, err := replica.ReadEntries([]uint64{first.index + 1, last.index})
	require.NoError(t, err)
	require.Equal(t, []Entry{entries[0], entries[len(entries)-1]}, selected)
}

func corruptFiles(t *testing.T, fs *vfs.MemFS, directory string, corrupt func([]byte) []byte) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		data, err := fs.UnsafeGetFileDataBuffer(fs.PathJoin(directory, name))
		require.NoError(t, err)
		if len(data) == 0 {
			continue
		}
		file, err := fs.Create(fs.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(corrupt(data))
		require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
	require.NoError(t, dirsync.Sync(fs, directory))
}

// The damaged replica and the leader are the only ones with the last entries. If the damaged one
// voted before it had recovered, it would elect the lagging one and lose them.
func TestDamagedReplicaWaitsForThePeerThatHasItsEntries(t *testing.T) {
	damages := map[string]func(t *testing.T, replica *testReplica, old *vfs.MemFS){
		"empty": func(_ *testing.T, replica *testReplica, _ *vfs.MemFS) {
			replica.memory = vfs.NewCrashableMem()
		},
		"rolled back": func(_ *testing.T, replica *testReplica, old *vfs.MemFS) { replica.memory = old },
		"truncated": func(t *testing.T, replica *testReplica, _ *vfs.MemFS) {
			corruptFiles(t, replica.memory, replica.config.Dir, func(data []byte) []byte {
				return data[:min(len(data)/2, 5000)]
			})
		},
		"corrupt": func(t *testing.T, replica *testReplica, _ *vfs.MemFS) {
			corruptFiles(t, replica.memory, replica.config.Dir, func(data []byte) []byte {
				data[min(len(data)/2, 5000)] ^= 1
				return data
			})
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, useSmallCache)
			c.requireEntry(c.commitEntries(5, 1000), c.replicas...)
			followers := c.getFollowers()
			leader, damaged, lagging := c.waitForLeader(), followers[0], followers[1]
			old := damaged.memory.CrashClone(vfs.CrashCloneCfg{})
			c.stopReplica(lagging)
			last := c.commitEntries(20, 1000)
			c.stopReplica(leader)
			c.stopReplica(damaged)
			damage(t, damaged, old)
			c.startReplica(damaged)
			c.startReplica(lagging)

			c.waitUntilAwaited(damaged, leader)
			time.Sleep(5 * graceTicks * timing.TickInterval)
			require.Equal(t, RoleRecovering, damaged.GetStatus().Role)
			require.Less(t, damaged.GetStatus().LastIndex, last.index)
			require.ErrorContains(t, lagging.CheckReady(), leader.config.Name)
			c.startReplica(leader)
			c.requireEntry(last, c.replicas...)
		})
	}
}

func (c *testCluster) waitUntilAwaited(recovering, awaited *testReplica) {
	c.t.Helper()
	c.waitUntil(func() error {
		if members := recovering.GetStatus().Awaited; len(members) != 1 || members[0].Name != awaited.config.Name {
			return fmt.Errorf("awaited members are %v, expected %s", members, awaited.config.Name)
		}
		return nil
	})
}

func TestOneOfFiveRecoversWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, nil)
	last := c.commitEntries(5, 10)
	c.stopReplica(c.replicas[0])
	c.stopReplica(c.replicas[1])
	c.replicas[1].memory = vfs.NewCrashableMem()
	c.startReplica(c.replicas[1])
	c.requireEntry(last, c.replicas[1:]...)
	c.stopReplica(c.replicas[2])
	c.requireEntry(c.commitEntries(5, 10), c.replicas[1])
}

func TestForcedRecoveryNeedsOneCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	last := c.commitEntries(5, 10)
	c.requireEntry(last, c.replicas...)
	for _, replica := range c.replicas {
		c.stopReplica(replica)
	}
	c.startReplica(c.replicas[0])
	c.startReplica(c.replicas[1])
	c.waitUntilAwaited(c.replicas[0], c.replicas[2])
	require.NoError(t, c.replicas[0].ForceRecovery(c.ctx))
	c.requireEntry(last, c.replicas[:2]...)
	last = c.commitEntries(5, 10)
	c.startReplica(c.replicas[2])
	c.requireEntry(last, c.replicas...)
}

func TestLaggingReplicaGetsSnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useSmallCache)
	followers := c.getFollowers()
	leader, lagging := c.waitForLeader(), followers[0]
	c.stopReplica(lagging)
	c.compactLog(c.commitEntries(20, 1000), leader, followers[1])
	last := c.commitEntries(20, 1000)
	c.startReplica(lagging)
	c.requireEntry(last, lagging)
	require.Equal(t, leader.GetStatus().SnapshotIndex, lagging.GetStatus().SnapshotIndex)
}

func TestFollowerWithStalledDiskDelaysNobodyAndCatchesUpFromDisk(t *testing.T) {
	c := startCluster(t, 3, useRealDisk(t, 1))
	stalled := c.getFollowers()[0]
	stalled.faults.syncGate.Lock()
	last := c.commitEntries(maxInflightBytes>>20+8, 1<<20)
	assert.Less(t, stalled.GetStatus().LastIndex, last.index, "the leader must stop sending at maxInflightBytes")
	stalled.faults.syncGate.Unlock()
	c.requireEntry(last, stalled)
}

func TestProposersWaitWhileTheDiskHasABacklog(t *testing.T) {
	for name, end := range map[string]func(only *testReplica){
		"sync": func(only *testReplica) { only.faults.syncGate.Unlock() },
		"stop": func(only *testReplica) {
			only.stop(ErrClosed)
			t.Cleanup(only.faults.syncGate.Unlock)
		},
	} {
		c := startCluster(t, 1, useRealDisk(t, 1))
		only, calls := c.waitForLeader(), make(chan struct{}, 1)
		only.faults.syncGate.Lock()
		proposeAndCountCalls := func(mebibytes int) int {
			for range mebibytes {
				_, _, err := only.Propose(make([]byte, 1<<20))
				assert.NoError(t, err, name)
			}
			only.RunAfterBacklog(func() { calls <- struct{}{} })
			return len(calls)
		}
		if assert.Equal(t, 1, proposeAndCountCalls(maxPendingBytes>>21-1), name) {
			<-calls
		}
		assert.Zero(t, proposeAndCountCalls(2), name)
		end(only)
		select {
		case <-calls:
		case <-c.ctx.Done():
			t.Fatalf("%s: the function was not called", name)
		}
	}
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	stalled := c.waitForLeader()
	stalled.faults.syncGate.Lock()
	defer stalled.faults.syncGate.Unlock()
	c.waitUntil(func() error {
		c.commitEntries(1, 10)
		if c.waitForLeader() == stalled {
			return errors.New("the stalled replica still leads")
		}
		return nil
	})
	c.requireEntry(c.commitEntries(1, 10), c.replicas...)
}

func TestFailedSyncStopsReplicaAndIsNotAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.requireEntry(c.commitEntries(1, 10), c.replicas...)
	leader, followers := c.waitForLeader(), c.getFollowers()
	c.stopReplica(followers[0])
	followers[1].faults.isSyncFailing.Store(true)
	index, _, err := leader.Propose([]byte("x"))
	require.NoError(t, err)
	c.waitUntil(func() error {
		if followers[1].Context().Err() == nil || leader.GetLeader().IsLocal {
			return errors.New("the follower still runs or the leader still leads")
		}
		return nil
	})
	require.ErrorIs(t, context.Cause(followers[1].Context()), syscall.EIO)
	require.Less(t, leader.GetStatus().CommitIndex, index)
}

func (c *testCluster) waitForDiskFullError() {
	c.t.Helper()
	c.waitUntil(func() error {
		if _, _, err := c.waitForLeader().Propose([]byte("x")); !errors.Is(err, txn.ErrDiskFull) {
			return fmt.Errorf("Propose returned %v", fmt.Sprint(err))
		}
		return nil
	})
}

func TestLowSpaceRefusesAllButControlEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	setAvailableBytes := func(available uint64) {
		for _, replica := range c.replicas {
			replica.memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: available, TotalBytes: 100 << 30})
		}
	}
	setAvailableBytes(wal.MaxReserveBytes - 1)
	c.waitForDiskFullError()
	c.waitUntil(func() error {
		leader := c.waitForLeader()
		index, _, err := leader.ProposeControl([]byte("x"))
		if err == nil {
			_, _, err = leader.machine.waitForIndex(c.ctx, index)
		}
		return err
	})
	setAvailableBytes(wal.MaxReserveBytes)
	c.requireEntry(c.commitEntries(1, 10), c.replicas...)
}

func TestRefusedWritesResumeWhenSpaceReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	last := c.commitEntries(1, 10)
	for _, replica := range c.replicas {
		replica.faults.isFull.Store(true)
	}
	c.waitForDiskFullError()
	c.requireEntry(last, c.replicas...)
	for _, replica := range c.replicas {
		replica.faults.isFull.Store(false)
	}
	c.requireEntry(c.commitEntries(1, 10), c.replicas...)
}

func TestTransferAndRollingRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	require.ErrorIs(t, c.waitForLeader().TransferLeadership(c.ctx, "absent"), txn.ErrInvalidArgument)
	for _, replica := range c.replicas {
		require.NoError(t, c.waitForLeader().TransferLeadership(c.ctx, replica.config.Name))
		last := c.commitEntries(3, 10)
		require.NoError(t, replica.PrepareShutdown(c.ctx, ""))
		require.False(t, replica.GetLeader().IsLocal)
		c.stopReplica(replica)
		c.startReplica(replica)
		c.requireEntry(last, c.replicas...)
	}
}

func TestShutdownPrefersTheNamedSuccessor(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		s, leader, followers := startGroup(1, 3, "")
		require.NoError(t, leader.startHandoff(followers[index].name))
		s.processOutput(leader)
		s.runFor(20 * time.Millisecond)
		require.Same(t, followers[index], s.findLeader())
		require.NoError(t, followers[index].startHandoff("absent"), "any voter replaces a name that is no member")
	}
}

func TestShutdownWaitsForRecoveringPeer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	leader, recovering := c.waitForLeader(), c.getFollowers()[0]
	c.stopReplica(recovering)
	recovering.faults.syncGate.Lock()
	c.startReplica(recovering)
	c.waitUntil(func() error {
		if leader.call((*replica).checkPeers) == nil {
			return errors.New("the leader has not seen the recovering replica")
		}
		return nil
	})
	ctx, cancel := context.WithTimeout(c.ctx, 200*time.Millisecond)
	defer cancel()
	assert.ErrorContains(t, leader.PrepareShutdown(ctx, ""), recovering.config.Name)
	recovering.faults.syncGate.Unlock()
	require.NoError(t, leader.PrepareShutdown(c.ctx, ""))
}

// runOnLeader repeats an administrative call until it reaches the leader.
func (c *testCluster) runOnLeader(call func(*testReplica) error) (err error) {
	c.waitUntil(func() error {
		if err = call(c.waitForLeader()); errors.Is(err, ErrNotLeader) {
			return err
		}
		return nil
	})
	return err
}

func TestLostReplicaIsReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, useSmallCache)
	c.compactLog(c.commitEntries(10, 1000), c.replicas...)
	last := c.commitEntries(10, 1000)
	followers := c.getFollowers()
	leader, lost := c.waitForLeader(), followers[0]
	c.stopReplica(lost)
	c.waitUntil(func() error {
		for _, member := range leader.GetStatus().Members {
			if member.Name == lost.config.Name && member.IsActive {
				return errors.New("the lost replica is still active")
			}
		}
		return nil
	})
	require.ErrorContains(t, leader.RemoveMember(c.ctx, followers[1].config.Name), "no quorum")

	added := c.addReplica()
	c.startReplica(added)
	require.NoError(t, c.runOnLeader(func(leader *testReplica) error {
		return leader.AddMember(c.ctx, added.config.Name, added.config.Address)
	}))
	require.NoError(t,
		c.runOnLeader(func(leader *testReplica) error { return leader.RemoveMember(c.ctx, lost.config.Name) }))
	c.requireEntry(last, added)
	// The group can now restart one replica without the lost one, and then do without another.
	c.stopReplica(followers[1])
	c.startReplica(followers[1])
	c.waitUntilReady(followers[1])
	c.stopReplica(leader)
	c.requireEntry(c.commitEntries(1, 10), added, followers[1])
}

func TestRolledBackReplicaRecoversAfterAllItsPeersWereReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	c.requireEntry(c.commitEntries(3, 10), c.replicas...)
	rolledBack, oldAddresses := c.waitForLeader(), c.getAddresses()
	oldDisk := rolledBack.memory.CrashClone(vfs.CrashCloneCfg{})
	for _, removed := range slices.DeleteFunc(slices.Clone(c.replicas), func(replica *testReplica) bool {
		return replica == rolledBack
	}) {
		added := c.addReplica()
		c.startReplica(added)
		require.NoError(t, c.runOnLeader(func(leader *testReplica) error {
			return leader.AddMember(c.ctx, added.config.Name, added.config.Address)
		}))
		require.NoError(t,
			c.runOnLeader(func(leader *testReplica) error { return leader.RemoveMember(c.ctx, removed.config.Name) }))
		c.stopReplica(removed)
	}
	last := c.commitEntries(3, 10)
	c.requireEntry(last, c.replicas[3:]...)
	c.stopReplica(rolledBack)
	rolledBack.memory = oldDisk
	c.configure = func(config *Config) { config.Seeds = oldAddresses }
	c.startReplica(rolledBack)
	c.requireEntry(last, rolledBack)
}

func TestRemovedReplicaCanBeAddedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, nil)
	removed := c.getFollowers()[0]
	name, address := removed.config.Name, removed.config.Address
	require.ErrorIs(t, c.waitForLeader().AddMember(c.ctx, "other", address), txn.ErrInvalidArgument)
	require.NoError(t, c.runOnLeader(func(leader *testReplica) error { return leader.RemoveMember(c.ctx, name) }))
	require.Len(t, c.waitForLeader().GetStatus().Members, 2)
	last := c.commitEntries(3, 10)
	require.NoError(t, c.runOnLeader(func(leader *testReplica) error { return leader.AddMember(c.ctx, name, address) }))
	c.requireEntry(last, c.replicas...)
	members := c.waitForLeader().GetStatus().Members
	require.Equal(t, Member{ID: 4, Name: name, Address: address}, members[2].Member)
}
