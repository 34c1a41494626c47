package bundled

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

func TestLogIsTruncatedWhileAStoreIsDownDuringAReplacement(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		useShortLog(config)
		// The import takes longer than the test may.
		config.CopyRate = 16 << 10
	}))
	w := c.startWorkload()
	w.putLargeRows(2000, 4<<10)
	spare, _ := c.replaceThirdProcess()
	c.waitUntil(func() error {
		if len(c.getTopology().Partitions[0].Placement.Leaving) > 0 || spare.cluster.GetView().Local.Import == nil {
			return errors.New("the commit log has not moved, or the import has not started")
		}
		return nil
	})
	c.stop(c.processes[1])
	w.applyBatches(1)
	sequence := w.State.Sequence
	w.applyUntil(func() error { return checkTruncated(c.processes[0], sequence) })
	require.Empty(t, spare.shards.GetStore().GetExtents())
}

// fillableDisk has no free space, and refuses all writes, while isFull is set.
type fillableDisk struct {
	vfs.FS
	isFull atomic.Bool
}

func useFillableDisk(config *Config) {
	disk := &fillableDisk{}
	disk.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if disk.isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	config.FS = disk
}

func (d *fillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

// fillDisks requires useFillableDisk. It returns once every running process knows that the disks are full.
func (c *testCluster) fillDisks(processes ...*testProcess) {
	for _, full := range processes {
		full.config.FS.(*fillableDisk).isFull.Store(true)
		c.waitForEach(func(process *testProcess) error {
			if !process.cluster.GetView().Reports[full.name].GetIsDiskFull() {
				return fmt.Errorf("%s does not know that the disk of %s is full", process.name, full.name)
			}
			return nil
		})
	}
}

// waitForHolders waits until exactly the processes with expectedNames have the commit log and every shard.
func (c *testCluster) waitForHolders(expectedNames ...string) {
	c.t.Helper()
	c.waitUntil(func() error {
		description, err := c.operator.Describe(c.newContext())
		if err != nil {
			return err
		}
		for _, placement := range topology.GetPlacements(description.Topology) {
			if !slices.Equal(slices.Sorted(slices.Values(topology.GetHolders(placement))), expectedNames) {
				return fmt.Errorf("a placement is %v", placement)
			}
		}
		return nil
	})
}

func TestFewerReplicasLeaveTheFullDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 5, replicaCount: 5, configure: useFillableDisk})
	w := c.startWorkload()
	w.applyBatches(5)
	c.fillDisks(c.processes[1:3]...)
	_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{ReplicaCount: 3})
	require.NoError(t, err)
	c.waitForHolders("store-1", "store-4", "store-5")
	c.stop(c.processes[1])
	c.stop(c.processes[2])
	w.applyBatches(2)
	w.checkAll()
}

func TestRebuildAvoidsAFullDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 5, partitionCount: 1, configure: func(config *Config) {
		useFillableDisk(config)
		config.RebuildDelay = 3 * time.Second
	}})
	w, full := c.startWorkload(), c.processes[3]
	w.applyBatches(5)
	c.fillDisks(full)
	c.stop(c.processes[2])
	c.waitForHolders("store-1", "store-2", "store-5")
	c.stop(full)
	w.checkAll()
}

func TestCopiesThatWaitForDiskSpaceAreReassigned(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 5, partitionCount: 1, configure: func(config *Config) {
		useFillableDisk(config)
		config.RebuildDelay = 3 * time.Second
	}})
	w, full := c.startWorkload(), c.processes[3]
	w.applyBatches(5)
	// The removal is planned before the disk fills up.
	next := c.getTopology().CloneVT()
	require.NoError(t, topology.PlanChange(next, nil, &clusterpb.ChangeRequest{RemoveNames: []string{"store-3"}},
		func(name string) bool { return name != "store-5" }))
	next.Version++
	c.fillDisks(full)
	require.NoError(t, c.processes[0].commitLog.CommitTopology(c.newContext(), next))
	c.waitForHolders("store-1", "store-2", "store-5")
	c.stop(full)
	w.checkAll()
}

func TestOperatorFollowsTheReplacementOfItsFirstStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, useFillableDisk))
	c.startWorkload().applyBatches(2)
	c.fillDisks(c.processes[0])
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{
		RemoveNames: []string{"store-1"}, AddAddresses: []string{c.startSpare().config.Address},
	})
	require.NoError(t, err)
	require.NoError(t, c.operator.WaitUntilSettled(c.newContext(), version, func(topology.Progress) {}))
	c.waitForHolders("store-2", "store-3", "store-4")
}

func TestChangesThatCannotCompleteAreRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 4, partitionCount: 1, configure: useFillableDisk})
	c.fillDisks(c.processes[3])
	c.stop(c.processes[2])
	renamed := c.startAtAddress(c.processes[2].config.Address)
	version := c.getTopology().Version
	for expected, request := range map[string]*clusterpb.ChangeRequest{
		"replica count is 1, expected 3 or 5":     {ReplicaCount: 1},
		`copy of store "store-2" has a full disk`: {RemoveNames: []string{"store-2"}},
		"so it can take no copies":                {AddAddresses: []string{c.processes[3].config.Address}},
		`has the address of store "store-3"`:      {AddAddresses: []string{renamed.config.Address}},
	} {
		_, err := c.operator.Change(c.newContext(), request)
		require.ErrorIs(t, err, txn.ErrInvalidArgument, expected)
		require.ErrorContains(t, err, expected)
	}
	require.Equal(t, version, c.getTopology().Version)
}

func TestRemovalIsRefusedWhileTheFullSpareIsSilent(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 4, partitionCount: 1, configure: useFillableDisk})
	full := c.processes[3]
	c.fillDisks(full)
	c.stop(full)
	c.waitForEach(func(process *testProcess) error {
		if process.cluster.GetView().IsLive(full.name) {
			return fmt.Errorf("%s considers %s live", process.name, full.name)
		}
		return nil
	})
	_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{RemoveNames: []string{"store-2"}})
	require.ErrorContains(t, err, `copy of store "store-2" has a full disk`)
}

// No running store has a report of the full spare.
func TestKnownIssueRemovalIsAcceptedBesideUnreportedFullStore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 4, partitionCount: 1, configure: useFillableDisk})
	full := c.processes[3]
	c.fillDisks(full)
	c.stop(full)
	for _, process := range c.processes[:3] {
		c.stop(process)
		c.start(process)
		c.waitForEach(func(running *testProcess) error { return running.CheckReady() })
	}
	var symptom error
	if _, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{RemoveNames: []string{"store-2"}}); err != nil {
		require.ErrorContains(t, err, `copy of store "store-2" has a full disk`)
	} else {
		symptom = errors.New("the removal of store-2 is accepted, although the only spare has a full disk")
	}
	knownissue.ExpectFailure(t, "removal-beside-unreported-full-store", symptom)
}

func TestRemovalOfTheOnlyReplicaIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 2, replicaCount: 1, partitionCount: 1})
	_, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{RemoveNames: []string{"store-1"}})
	require.ErrorContains(t, err, "has the only replica")
}

// startAtAddress starts an empty process with a new name at address.
func (c *testCluster) startAtAddress(address string) *testProcess {
	process := c.addProcess()
	process.config.Address = address
	c.start(process)
	return process
}

func TestLostStoreIsReplacedAtItsOwnAddress(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w, lost := c.startWorkload(), c.processes[2]
	w.applyBatches(5)
	c.stop(lost)
	w.applyBatches(1)
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{
		RemoveNames: []string{lost.name}, AddAddresses: []string{c.startAtAddress(lost.config.Address).config.Address},
	})
	require.NoError(t, err)
	c.waitUntilSettled(version)
	c.stop(c.processes[0])
	w.applyBatches(2)
	w.checkAll()
}

func TestAllFiveReplicasAreReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 5, replicaCount: 5, partitionCount: 1})
	w := c.startWorkload()
	w.applyBatches(5)
	request := &clusterpb.ChangeRequest{}
	for _, process := range c.processes[:5] {
		request.RemoveNames = append(request.RemoveNames, process.name)
		request.AddAddresses = append(request.AddAddresses, c.startSpare().config.Address)
	}
	version, err := c.operator.Change(c.newContext(), request)
	require.NoError(t, err)
	c.operator = admin.NewOperator(&wire.Endpoint{Name: "operator"}, request.AddAddresses)
	c.waitUntilSettled(version)
	for _, process := range c.processes[:5] {
		c.stop(process)
	}
	w.applyBatches(2)
	w.checkAll()
}
