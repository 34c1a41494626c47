package bundled

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/datadir"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// workload applies random batches through a Driver.
type workload struct {
	*storetest.Driver
	cluster *testCluster
	random  *rand.Rand
}

func (c *testCluster) startWorkload() *workload {
	return &workload{Driver: storetest.NewDriver(c.t, c.getBackends()), cluster: c, random: rand.New(rand.NewPCG(1, 2))}
}

func (w *workload) newKey() string {
	return fmt.Sprintf("%c%02d", 'a'+w.random.IntN(26), w.random.IntN(100))
}

// applyBatches uses the processes that are running now.
func (w *workload) applyBatches(count int) {
	w.Backends = w.cluster.getBackends()
	for range count {
		decisions := []*storetest.Decision{w.NewLoser(storetest.Put(w.newKey(), "lost"))}
		for range 20 {
			valueBytes := len(w.newKey()) * (1 + w.random.IntN(400))
			decisions = append(
				decisions,
				w.NewWinner(storetest.Put(w.newKey(), newRandomValue(valueBytes)), storetest.Delete(w.newKey()),
					storetest.Put(w.newKey(), newRandomValue(valueBytes))),
			)
		}
		start := w.newKey()
		decisions = append(
			decisions,
			w.NewWinner(storetest.DeleteRange(start, start[:2]+"~"), storetest.Add(start[:1]+"~count", 1)),
		)
		w.Apply(decisions...)
	}
}

// newRandomValue returns a value that the log cannot compress.
func newRandomValue(byteCount int) string {
	value := make([]byte, byteCount)
	_, _ = cryptorand.Read(value)
	return string(value)
}

// applyUntil applies batches until check returns nil.
func (w *workload) applyUntil(check func() error) {
	w.cluster.t.Helper()
	w.cluster.waitUntil(func() error {
		w.applyBatches(1)
		return check()
	})
}

// change commits request and applies batches until its copies are complete.
func (w *workload) change(request *clusterpb.ChangeRequest) *clusterpb.Topology {
	c := w.cluster
	version, err := c.operator.Change(c.newContext(), request)
	require.NoError(c.t, err)
	return w.applyUntilSettled(version)
}

func (w *workload) applyUntilSettled(version uint64) (layout *clusterpb.Topology) {
	c := w.cluster
	w.applyUntil(func() error {
		description, err := c.operator.Describe(c.newContext())
		if err != nil || description.Topology.GetVersion() < version {
			return fmt.Errorf("topology version is %d: %w", description.GetTopology().GetVersion(), err)
		}
		layout = description.Topology
		if len(topology.ComputeProgress(description).Pending) > 0 {
			return fmt.Errorf("pending: %q", topology.ComputeProgress(description).Pending)
		}
		return nil
	})
	c.waitUntilSettled(version)
	return layout
}

// checkAll checks reads through every process, and then each engine by itself, because a read
// would hide a bad copy behind a good one.
func (w *workload) checkAll() {
	c := w.cluster
	w.Backends = c.getBackends()
	w.CheckContent()
	w.CheckOutcomes()
	for _, process := range c.getRunning() {
		var expected []storetest.Row
		var held topology.ExtentSet
		for _, assignment := range process.cluster.GetTopology().Shards {
			if topology.IsMember(assignment.Placement, process.name) {
				held, expected = append(
					held,
					assignment.Extent,
				), append(
					expected,
					w.GetModel().Scan(string(assignment.Extent.Start), string(assignment.Extent.End), false)...)
			}
		}
		engine := process.shards.GetStore().GetEngine()
		require.NoError(c.t, engine.WaitForSequence(c.newContext(), w.State.Sequence))
		c.waitUntil(func() error {
			dump, err := engine.ReadRowPage(txn.Range{}, 1<<30)
			if actual := storetest.ConvertRows(dump.GetRows()); err != nil ||
				fmt.Sprint(actual) != fmt.Sprint(expected) {
				return fmt.Errorf(
					"%s has %d rows that differ from the %d expected: %w",
					process.name,
					len(actual),
					len(expected),
					err,
				)
			}
			return nil
		})
		for id, record := range w.Records {
			if held.ContainsID(id[:]) {
				require.Equal(c.t, [][]byte{record},
					engine.Read(storetest.NewOutcomeRequest(id)).Outcomes, process.name)
			}
		}
	}
}

// useCrashableDisk permits CrashClone. Such a disk copies the whole file at each sync, which doubles the CPU time
// of a test under the race detector.
func useCrashableDisk(config *Config) { config.FS = vfs.NewCrashableMem() }

// cutPower stops process and drops what it has not synced. It requires useCrashableDisk.
func (c *testCluster) cutPower(process *testProcess) {
	synced := process.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	c.stop(process)
	process.config.FS = synced
}

func (c *testCluster) findLeader(partitionID uint32) (found *testProcess) {
	c.waitUntil(func() error {
		for _, process := range c.getRunning() {
			if process.cluster.GetView().GetLeader(partitionID).IsLocal {
				found = process
				return nil
			}
		}
		return membership.ErrNoLeader
	})
	return found
}

func useShortLog(config *Config) {
	config.minLogAge, config.truncationPointBytes, config.LogRetentionBytes = time.Millisecond, 16<<10, 256<<10
}

func withConfig(shape clusterShape, configure func(*Config)) clusterShape {
	shape.configure = configure
	return shape
}

func runOnBothLayouts(t *testing.T, configure func(*Config), test func(*testing.T, *testCluster, *workload)) {
	t.Parallel()
	for name, shape := range map[string]clusterShape{"default": defaultLayout, "sharded": shardedLayout} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, withConfig(shape, configure))
			test(t, c, c.startWorkload())
		})
	}
}

func TestPowerLossOfAllProcessesKeepsCommitsAndQueuedEntries(t *testing.T) {
	configure := func(config *Config) {
		useShortLog(config)
		useCrashableDisk(config)
	}
	runOnBothLayouts(t, configure, func(t *testing.T, c *testCluster, w *workload) {
		w.applyUntil(func() error { return checkTruncated(c.processes[0], 0) })
		queued := w.NewWinner(storetest.Put("queued", "value"))
		w.Enqueue(queued)
		for _, process := range c.processes {
			c.cutPower(process)
		}
		for _, process := range c.processes {
			c.start(process)
		}
		c.waitUntilSettled(1)
		w.Backends = c.getBackends()
		require.NoError(t, w.Commit(w.GetBackend(0), w.Decide(queued)))
		w.checkAll()
	})
}

// checkTruncated returns an error until process has truncated the batch after sequence.
func checkTruncated(process *testProcess, sequence uint64) error {
	if start := process.replicas.GetReplica(0).GetStart(clusterpb.StreamRequest_KIND_BATCHES); start <= sequence {
		return fmt.Errorf("%s still has the batches after %d", process.name, start)
	}
	return nil
}

func TestCopyBehindTruncatedLogIsRebuiltUnderWrites(t *testing.T) {
	configure := func(config *Config) {
		useShortLog(config)
		config.CopyRate = 1 << 20
	}
	runOnBothLayouts(t, configure, func(_ *testing.T, c *testCluster, w *workload) {
		w.applyBatches(100)
		stopped, sequence := c.processes[2], w.State.Sequence
		c.stop(stopped)
		w.applyUntil(func() error {
			return errors.Join(checkTruncated(c.processes[0], sequence), checkTruncated(c.processes[1], sequence))
		})
		c.start(stopped)
		w.applyUntil(stopped.CheckReady)
		w.checkAll()
	})
}

func TestLogIsKeptForAbsentCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, withConfig(defaultLayout, func(config *Config) {
		useShortLog(config)
		config.LogRetentionBytes = 1 << 30
	}))
	w := c.startWorkload()
	w.applyBatches(5)
	for _, process := range c.processes {
		require.NoError(t, process.shards.GetStore().GetEngine().WaitForSequence(c.newContext(), w.State.Sequence))
		time.Sleep(2 * timing.MaintenanceInterval)
		require.NoError(t, process.Checkpoint(c.newContext()))
	}
	c.waitUntil(func() error { return checkTruncated(c.processes[0], 0) })
	absent, sequence := c.processes[2], w.State.Sequence
	c.stop(absent)
	w.applyBatches(20)
	time.Sleep(2 * timing.MaintenanceInterval)
	for _, process := range c.getRunning() {
		require.NoError(t, process.Checkpoint(c.newContext()))
	}
	time.Sleep(4 * timing.MaintenanceInterval)
	require.Error(t, checkTruncated(c.processes[0], sequence))

	c.start(absent)
	c.waitUntilSettled(1)
	extents := absent.shards.GetStore().GetExtents()
	require.NotEmpty(t, extents)
	for _, extent := range extents {
		require.Zero(t, extent.FromVersion, "the copy was imported instead of replayed")
	}
	w.checkAll()
}

func TestDamagedDirectoryIsRebuilt(t *testing.T) {
	damages := map[string]func(*testing.T, *Config){
		"empty disk": func(_ *testing.T, config *Config) { config.FS = vfs.NewMem() },
		"no storage": func(t *testing.T, config *Config) {
			require.NoError(t, config.FS.RemoveAll(config.FS.PathJoin(config.Dir, datadir.StorageDirectoryName)))
		},
		"no log": func(t *testing.T, config *Config) {
			require.NoError(t, config.FS.RemoveAll(config.FS.PathJoin(config.Dir, "log-0")))
		},
		"corrupt identity": func(t *testing.T, config *Config) { overwriteFile(t, config, datadir.IdentityFileName) },
		"corrupt tables": func(t *testing.T, config *Config) {
			removeParityFiles(t, config)
			names, err := config.FS.List(config.FS.PathJoin(config.Dir, datadir.StorageDirectoryName))
			require.NoError(t, err)
			for _, name := range names {
				if strings.HasSuffix(name, ".sst") {
					overwriteFile(t, config, config.FS.PathJoin(datadir.StorageDirectoryName, name))
				}
			}
		},
	}
	runOnBothLayouts(t, useShortLog, func(t *testing.T, c *testCluster, w *workload) {
		w.applyUntil(func() error { return checkTruncated(c.processes[0], 0) })
		for name, damage := range damages {
			t.Log(name)
			process := c.findLeader(0)
			c.stop(process)
			damage(t, &process.config)
			w.applyBatches(2)
			c.start(process)
			w.applyUntil(process.CheckReady)
			c.waitUntilSettled(1)
			w.checkAll()
		}
	})
}

// overwriteFile replaces the content of a file with zeros.
func overwriteFile(t *testing.T, config *Config, name string) {
	path := config.FS.PathJoin(config.Dir, name)
	info, err := config.FS.Stat(path)
	require.NoError(t, err)
	size := info.Size()
	file, err := config.FS.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(make([]byte, size))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestCommitsStayInOrderAcrossLeaderChanges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	var transferCount atomic.Int32
	ctx := c.newContext()
	go func() {
		for index := 0; ctx.Err() == nil && transferCount.Load() < 5; index++ {
			if log := c.processes[index%3].replicas.GetReplica(
				0,
			).Log; log.GetLeader().IsLocal &&
				log.TransferLeadership(ctx, "") == nil {
				transferCount.Add(1)
			}
			time.Sleep(testPollInterval)
		}
	}()
	for round := 0; transferCount.Load() < 5; round++ {
		results := make(chan error, 50)
		for range cap(results) {
			w.GetBackend(round).Commit(w.Prepare(), func(err error) { results <- err })
		}
		for range cap(results) {
			require.NoError(t, <-results)
		}
		require.NoError(t, ctx.Err())
	}
	w.applyBatches(1)
	w.checkAll()
}

func TestRollingRestart(t *testing.T) {
	runOnBothLayouts(t, nil, func(t *testing.T, c *testCluster, w *workload) {
		for _, process := range c.processes {
			w.applyBatches(2)
			require.NoError(t, process.PrepareShutdown(c.newContext()))
			for _, local := range process.replicas.GetReplicas() {
				require.False(t, local.Log.GetLeader().IsLocal)
			}
			c.stop(process)
			w.applyBatches(2)
			c.start(process)
			c.waitUntilSettled(1)
		}
		w.checkAll()
	})
}

func TestFailedPartitionDelaysOnlyItsOwnEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterShape{processCount: 6, partitionCount: 2})
	w := c.startWorkload()
	w.applyBatches(2)
	cursor := w.State.Cursors[1]
	require.NotZero(t, cursor)
	w.checkAll()
	c.stop(c.processes[3])
	c.stop(c.processes[4])
	w.applyBatches(6)
	require.Equal(t, cursor, w.State.Cursors[1])
	w.checkAll()

	// A replay needs the entries of the failed partition, which its last replica still has.
	c.stop(c.processes[0])
	c.start(c.processes[0])
	c.waitUntil(c.processes[0].checkServing)
	w.checkAll()
}

func TestRecoveryOverride(t *testing.T) {
	t.Parallel()
	c := startCluster(t, defaultLayout)
	w := c.startWorkload()
	w.applyBatches(2)
	w.checkAll()
	for _, process := range c.processes {
		c.stop(process)
	}
	c.start(c.processes[0])
	c.start(c.processes[1])
	c.waitUntil(func() error {
		if err := c.processes[0].CheckReady(); !strings.Contains(err.Error(), `awaits "store-3";`) {
			return err
		}
		return nil
	})
	require.NotNil(t, c.processes[0].Read(c.newContext(), []*pb.ReadRequest{{}})[0].Error)
	require.NoError(t, admin.NewOperator(&wire.Endpoint{}, c.addresses[:2]).ForceRecovery(c.newContext(), nil))
	w.applyBatches(2)
	c.waitUntil(c.processes[0].checkServing)
	c.waitUntil(c.processes[1].checkServing)
	w.checkAll()
}
