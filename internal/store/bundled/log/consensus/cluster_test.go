package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/seqkv/seqkv/internal/wire"
)

const testTimeout = 30 * time.Second

func TestMain(m *testing.M) {
	if os.Getenv("RAFTLOG_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	goleak.VerifyTestMain(m)
}

// checksumMachine is a state machine whose state is the checksum of all data applied so far.
type checksumMachine struct {
	mutex   sync.Mutex
	changed *sync.Cond
	applied uint64
	// checksums and terms are by index.
	checksums    map[uint64]uint32
	terms        map[uint64]uint64
	restoreCount int
	leader       Leader
}

func newChecksumMachine() *checksumMachine {
	machine := &checksumMachine{checksums: map[uint64]uint32{}, terms: map[uint64]uint64{}}
	machine.changed = sync.NewCond(&machine.mutex)
	return machine
}

func (m *checksumMachine) Restore(index uint64, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.applied, m.checksums[index] = index, binary.LittleEndian.Uint32(data)
	m.restoreCount++
	m.changed.Broadcast()
	return nil
}

func (m *checksumMachine) Apply(entries []Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if entry.Index != m.applied+1 {
			return fmt.Errorf("got index %d after %d", entry.Index, m.applied)
		}
		m.checksums[entry.Index] = crc32.Update(m.checksums[m.applied], crc32.IEEETable, entry.Data)
		m.applied, m.terms[entry.Index] = entry.Index, entry.Term
	}
	m.changed.Broadcast()
	return nil
}

func (m *checksumMachine) ObserveLeader(leader Leader) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.leader = leader
}

// waitForIndex returns the checksum and the term at index once it is applied.
func (m *checksumMachine) waitForIndex(ctx context.Context, index uint64) (checksum uint32, term uint64, err error) {
	defer context.AfterFunc(ctx, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.changed.Broadcast()
	})()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.applied < index {
		if ctx.Err() != nil {
			return 0, 0, fmt.Errorf("applied index %d, expected %d", m.applied, index)
		}
		m.changed.Wait()
	}
	return m.checksums[index], m.terms[index], nil
}

// faultyDisk injects faults into the writes and syncs of a file system.
type faultyDisk struct {
	isFull, isSyncFailing atomic.Bool
	// syncGate stalls syncs while it is locked for writing.
	syncGate sync.RWMutex
}

func (d *faultyDisk) String() string { return "faultyDisk" }

func (d *faultyDisk) MaybeError(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpFileWriteAt:
		if d.isFull.Load() {
			return syscall.ENOSPC
		}
	case errorfs.OpFileSyncData:
		d.syncGate.RLock()
		defer d.syncGate.RUnlock()
		if d.isSyncFailing.Load() {
			return syscall.EIO
		}
	}
	return nil
}

// testReplica is one replica with real links. Its listener outlives restarts, so no other test can
// take its port.
type testReplica struct {
	*Log
	config   Config
	listener *net.TCPListener
	memory   *vfs.MemFS
	faults   faultyDisk
	machine  *checksumMachine
	// stopServing is nil while the replica is stopped.
	stopServing func()
}

type testCluster struct {
	t        testing.TB
	ctx      context.Context
	replicas []*testReplica
	// configure, if set, edits the configuration of each replica before it starts.
	configure func(*Config)
}

func useSmallCache(config *Config) { config.CacheBytes = 4 << 10 }

// useRealDisk suits large entries, for which the memory file system is too slow.
func useRealDisk(t testing.TB, cacheBytes int) func(*Config) {
	directory := t.TempDir()
	return func(config *Config) {
		config.FS, config.Dir, config.CacheBytes = vfs.Default, filepath.Join(directory, config.Name), cacheBytes
	}
}

// newCluster starts count uninitialized replicas.
func newCluster(t testing.TB, count int, configure func(*Config)) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, configure: configure}
	for range count {
		c.addReplica()
	}
	for _, replica := range c.replicas {
		c.startReplica(replica)
	}
	return c
}

// startCluster returns a group whose replicas are all ready.
func startCluster(t testing.TB, count int, configure func(*Config)) *testCluster {
	c := newCluster(t, count, configure)
	require.NoError(t, c.replicas[count-1].Bootstrap(c.ctx, c.getAddresses(), make([]byte, 4)))
	c.waitUntilReady(c.replicas...)
	return c
}

func (c *testCluster) addReplica() *testReplica {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(c.t, err)
	replica := &testReplica{listener: listener, memory: vfs.NewCrashableMem()}
	replica.config = Config{
		Name: fmt.Sprintf("store-%d", len(c.replicas)), Address: listener.Addr().String(), Dir: "/data/log",
	}
	c.replicas = append(c.replicas, replica)
	c.t.Cleanup(func() {
		c.stopReplica(replica)
		require.NoError(c.t, listener.Close())
	})
	return replica
}

func (c *testCluster) getAddresses() (addresses []string) {
	for _, replica := range c.replicas {
		addresses = append(addresses, replica.config.Address)
	}
	return addresses
}

func (c *testCluster) startReplica(replica *testReplica) {
	config := replica.config
	replica.machine = newChecksumMachine()
	config.FS, config.Endpoint = replica.memory, &wire.Endpoint{Name: config.Name}
	config.Seeds, config.StateMachine = c.getAddresses(), replica.machine
	if c.configure != nil {
		c.configure(&config)
	}
	config.FS = errorfs.Wrap(config.FS, &replica.faults)
	var err error
	replica.Log, err = Open(config)
	require.NoError(c.t, err)
	file, err := replica.listener.File()
	require.NoError(c.t, err)
	duplicate, err := net.FileListener(file)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Close())
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() { config.Endpoint.Serve(ctx, duplicate) })
	replica.stopServing = func() {
		cancel()
		server.Wait()
	}
}

// stopReplica stops a replica as a power loss would, but closes its connections.
func (c *testCluster) stopReplica(replica *testReplica) {
	if replica.stopServing == nil {
		return
	}
	replica.stop(ErrClosed)
	replica.memory = replica.memory.CrashClone(vfs.CrashCloneCfg{})
	replica.stopServing()
	replica.stopServing = nil
	require.NoError(c.t, replica.Close())
}

// waitUntil polls condition until it returns nil.
func (c *testCluster) waitUntil(condition func() error) {
	c.t.Helper()
	for err := condition(); err != nil; err = condition() {
		require.NoError(c.t, c.ctx.Err(), "last error: %v", err)
		time.Sleep(200 * time.Microsecond)
	}
}

func (c *testCluster) waitUntilReady(replicas ...*testReplica) {
	c.t.Helper()
	for _, replica := range replicas {
		c.waitUntil(replica.CheckReady)
	}
}

func (c *testCluster) waitForLeader() (leader *testReplica) {
	c.t.Helper()
	c.waitUntil(func() error {
		for _, leader = range c.replicas {
			if leader.stopServing != nil && leader.GetStatus().Role == RoleLeader {
				return nil
			}
		}
		return ErrNotLeader
	})
	return leader
}

// getFollowers returns all replicas but the leader.
func (c *testCluster) getFollowers() (followers []*testReplica) {
	leader := c.waitForLeader()
	for _, replica := range c.replicas {
		if replica != leader {
			followers = append(followers, replica)
		}
	}
	return followers
}

// committedEntry is an acknowledged entry with the state that follows it.
type committedEntry struct {
	index    uint64
	checksum uint32
}

// commitEntries commits count entries of size bytes, one at a time, and returns the last one.
func (c *testCluster) commitEntries(count, size int) (last committedEntry) {
	c.t.Helper()
	for number := range count {
		data := bytes.Repeat([]byte{byte(number)}, size)
		c.waitUntil(func() error {
			leader := c.waitForLeader()
			index, term, err := leader.Propose(data)
			if err != nil {
				return err
			}
			checksum, appliedTerm, err := leader.machine.waitForIndex(c.ctx, index)
			last = (committedEntry{index: index, checksum: checksum})
			if err == nil && appliedTerm != term {
				return ErrNotLeader
			}
			return err
		})
	}
	return last
}

// requireEntry checks that each replica reaches the state of expected and gives it a fresh read index.
func (c *testCluster) requireEntry(expected committedEntry, replicas ...*testReplica) {
	c.t.Helper()
	for _, replica := range replicas {
		c.waitUntilReady(replica)
		index, err := replica.awaitReadIndex(c.ctx)
		require.NoError(c.t, err)
		require.GreaterOrEqual(c.t, index, expected.index)
		checksum, _, err := replica.machine.waitForIndex(c.ctx, expected.index)
		require.NoError(c.t, err)
		require.Equal(c.t, expected.checksum, checksum, "state of %s at index %d", replica.config.Name, expected.index)
	}
}

func (c *testCluster) compactLog(entry committedEntry, replicas ...*testReplica) {
	c.t.Helper()
	c.requireEntry(entry, replicas...)
	for _, replica := range replicas {
		require.NoError(c.t, replica.Compact(entry.index, binary.LittleEndian.AppendUint32(nil, entry.checksum)))
	}
}

// awaitReadIndex returns the read index with which a replica would catch up.
func (r *testReplica) awaitReadIndex(ctx context.Context) (uint64, error) {
	result := make(chan finishedRead, 1)
	done := func(index uint64, err error) { result <- finishedRead{index: index, err: err} }
	if !r.update(func(state *replica) { state.requestRead(reader{done: done}) }) {
		return 0, ErrClosed
	}
	select {
	case read := <-result:
		return read.index, read.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
