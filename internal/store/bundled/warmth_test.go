package bundled

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

const coldPlayerCount = 400

// pausableFS delays the reads of tables while its mutex is locked.
type pausableFS struct {
	vfs.FS
	mutex *sync.RWMutex
}

type pausableFile struct {
	vfs.File
	mutex *sync.RWMutex
}

func (f pausableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return pausableFile{File: file, mutex: f.mutex}, nil
}

func (f pausableFile) ReadAt(data []byte, offset int64) (int, error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return f.File.ReadAt(data, offset)
}

func listPlayerKeys(player int) []string {
	return []string{fmt.Sprintf("a/%04d/gold", player), fmt.Sprintf("a/%04d/item", player)}
}

func newPlayerRequest(player int) *pb.ReadRequest {
	request := storetest.NewKeyRequest(listPlayerKeys(player)...)
	request.MaxBytes = lane.MaxSmallBytes
	return request
}

// startColdCluster returns a cluster that has players on disk, and none in memory.
func startColdCluster(t *testing.T, shape clusterShape) (*testCluster, *storetest.Driver) {
	cluster := startCluster(t, shape)
	driver := storetest.NewDriver(t, cluster.getBackends())
	// The list is from before the rows, so a restart loads only the first of them.
	for _, process := range cluster.processes {
		process.shards.GetStore().GetEngine().SaveCacheList()
	}
	decision := driver.NewWinner()
	for player := range coldPlayerCount {
		for _, key := range listPlayerKeys(player) {
			decision.Transaction.Mutations = append(decision.Transaction.Mutations,
				storetest.Put(key, fmt.Sprint(rand.Perm(100))))
		}
	}
	driver.Apply(decision)
	for _, process := range cluster.processes {
		storage := process.shards.GetStore().GetEngine()
		require.NoError(t, storage.WaitForSequence(cluster.newContext(), driver.State.Sequence))
		_, err := storage.Checkpoint(cluster.newContext())
		require.NoError(t, err)
	}
	for _, process := range cluster.processes {
		cluster.stop(process)
	}
	for _, process := range cluster.processes {
		cluster.start(process)
	}
	cluster.waitUntilSettled(0)
	driver.Backends = cluster.getBackends()
	return cluster, driver
}

// hasCached does not count as a use of the player.
func (p *testProcess) hasCached(player int) bool {
	keys := listPlayerKeys(player)
	cached, err := p.shards.GetStore().GetEngine().ReadCachedRanges(
		[]txn.Range{{Start: []byte(keys[0]), End: []byte(keys[1] + "\x00")}})
	return err == nil && len(cached.Ranges) == 1 && len(cached.Ranges[0].Rows) == len(keys)
}

func (c *testCluster) waitUntilCached(player, copyCount int) {
	c.waitUntil(func() error {
		cached := slices.DeleteFunc(c.getRunning(), func(process *testProcess) bool { return !process.hasCached(player) })
		if len(cached) != copyCount {
			return fmt.Errorf("%d stores have cached player %d, expected %d", len(cached), player, copyCount)
		}
		return nil
	})
}

func readPlayer(t *testing.T, driver *storetest.Driver, backend store.Backend, player int) {
	request := newPlayerRequest(player)
	require.Equal(t, driver.GetModel().Get(listPlayerKeys(player)...),
		driver.DecodeValues(request, driver.Read(backend, request)))
}

func TestOneReadCachesPlayerOnAllCopies(t *testing.T) {
	for _, shape := range []clusterShape{defaultLayout, shardedLayout} {
		cluster, driver := startColdCluster(t, shape)
		cluster.waitUntilCached(300, 0)
		readPlayer(t, driver, cluster.processes[0].Backend, 300)
		cluster.waitUntilCached(300, 3)
		cluster.waitUntilCached(301, 0)
		driver.CheckContent()
	}
}

func TestNewCopyHasThePlayersInUse(t *testing.T) {
	cluster, driver := startColdCluster(t, defaultLayout)
	readPlayer(t, driver, cluster.processes[0].Backend, 300)
	cluster.waitUntilCached(300, 3)
	spare, version := cluster.replaceThirdProcess()
	cluster.stop(cluster.processes[2])
	cluster.waitUntilSettled(version)
	// The imported rows leave memory unless they are in use.
	cluster.waitUntilCached(301, 0)
	require.True(t, spare.hasCached(300))
	readPlayer(t, driver, spare.Backend, 300)
}

func TestHitsDoNotWaitForTheMissInTheirFrame(t *testing.T) {
	var disks sync.RWMutex
	shape := shardedLayout
	shape.configure = func(config *Config) { config.FS = pausableFS{FS: config.FS, mutex: &disks} }
	cluster, driver := startColdCluster(t, shape)
	readPlayer(t, driver, cluster.processes[0].Backend, 100)
	cluster.waitUntilCached(100, 3)
	reader := cluster.processes[slices.IndexFunc(cluster.processes,
		func(process *testProcess) bool { return !process.hasCached(100) })].Backend
	for _, p := range reader.cluster.GetView().Peers {
		p.SetRoundTrip(membership.MaxCoalescingInterval)
	}
	disks.Lock()
	var hits, misses sync.WaitGroup
	for index := range 40 {
		misses.Go(func() { readPlayer(t, driver, reader, 200+5*index) })
		hits.Go(func() { readPlayer(t, driver, reader, 100) })
	}
	hits.Wait()
	disks.Unlock()
	misses.Wait()
}
