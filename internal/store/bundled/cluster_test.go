package bundled

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/wire"
)

const testPollInterval = 10 * time.Millisecond

// clusterShape is the shape of a test cluster.
type clusterShape struct {
	processCount                 int
	replicaCount, partitionCount uint32
	splitKeys                    []string
	hasDedicatedLog              bool
	// isAutomatic leaves placement to the controller. Otherwise only the test's own changes move shards.
	isAutomatic bool
	// hasElasticQueue lets the number of partitions follow the load.
	hasElasticQueue bool
	configure       func(*Config)
	// wrapListener, if set, is called at each start of a process.
	wrapListener func(name string, listener net.Listener) net.Listener
}

// getPartitionCount gives each store of a sharded cluster a partition by default, which exercises the most code.
func (s clusterShape) getPartitionCount() uint32 {
	count, replicaCount := uint32(s.processCount), cmp.Or(s.replicaCount, 3)
	switch {
	case s.partitionCount != 0 || s.hasElasticQueue || count <= replicaCount:
		return s.partitionCount
	case !s.hasDedicatedLog:
		return count
	case count <= 2*replicaCount:
		return 2
	}
	return count - replicaCount + 1
}

var (
	defaultLayout = clusterShape{processCount: 3}
	shardedLayout = clusterShape{processCount: 5, partitionCount: 2, splitKeys: []string{"c", "g", "k", "p"}}
)

// testProcess is a store process inside the test, with real sockets.
type testProcess struct {
	*Backend
	config Config
	// stopServing is nil while the process is stopped.
	stopServing func()
}

type testCluster struct {
	t         *testing.T
	shape     clusterShape
	processes []*testProcess
	addresses []string
	operator  *admin.Operator
}

// startEmptyCluster starts processes that are not initialized.
func startEmptyCluster(t *testing.T, shape clusterShape) *testCluster {
	c := &testCluster{t: t, shape: shape}
	for range shape.processCount {
		c.addresses = append(c.addresses, c.addProcess().config.Address)
	}
	for _, process := range c.processes {
		c.start(process)
	}
	c.operator = admin.NewOperator(&wire.Endpoint{Name: "operator"}, c.addresses)
	return c
}

func startCluster(t *testing.T, shape clusterShape) *testCluster {
	c := startEmptyCluster(t, shape)
	var splitKeys [][]byte
	for _, key := range shape.splitKeys {
		splitKeys = append(splitKeys, []byte(key))
	}
	isNew, err := c.operator.Initialize(c.newContext(), &clusterpb.InitRequest{
		ReplicaCount:    shape.replicaCount,
		PartitionCount:  shape.getPartitionCount(),
		SplitKeys:       splitKeys,
		HasDedicatedLog: shape.hasDedicatedLog,
		IsManual:        !shape.isAutomatic,
	})
	require.NoError(t, err)
	require.True(t, isNew)
	c.waitUntilSettled(1)
	return c
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), storetest.Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

// addProcess adds a process that is not started.
func (c *testCluster) addProcess() *testProcess {
	port, err := devcluster.ReservePort(0)
	require.NoError(c.t, err)
	c.t.Cleanup(port.Release)
	name := fmt.Sprintf("store-%d", len(c.processes)+1)
	process := &testProcess{
		config: Config{
			Address:     port.Address,
			Dir:         filepath.Join("data", name),
			FS:          vfs.NewMem(),
			MemoryBytes: MinMemoryBytes,
		},
	}
	process.config.Endpoint = &wire.Endpoint{Name: name}
	if c.shape.configure != nil {
		c.shape.configure(&process.config)
	}
	c.processes = append(c.processes, process)
	c.t.Cleanup(func() { c.stop(process) })
	return process
}

func (c *testCluster) start(process *testProcess) { require.NoError(c.t, c.tryStart(process)) }

// tryStart returns the error of Open.
func (c *testCluster) tryStart(process *testProcess) error {
	listener, err := net.Listen("tcp", process.config.Address)
	require.NoError(c.t, err)
	if c.shape.wrapListener != nil {
		listener = c.shape.wrapListener(process.config.Endpoint.Name, listener)
	}
	endpoint := &wire.Endpoint{Name: process.config.Endpoint.Name, Address: process.config.Address}
	process.config.Endpoint, process.config.Peers = endpoint, c.addresses
	if process.Backend, err = Open(process.config); err != nil {
		return errors.Join(err, listener.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() { endpoint.Serve(ctx, listener) })
	process.stopServing = func() {
		cancel()
		serving.Wait()
	}
	return nil
}

// stop ends process without a handoff or a checkpoint.
func (c *testCluster) stop(process *testProcess) {
	if process.stopServing != nil {
		require.NoError(c.t, context.Cause(process.Context()))
		process.stopServing()
		process.stopServing = nil
		require.NoError(c.t, process.Close())
	}
}

func (c *testCluster) getRunning() []*testProcess {
	return slices.DeleteFunc(
		slices.Clone(c.processes),
		func(process *testProcess) bool { return process.stopServing == nil },
	)
}

func (c *testCluster) getBackends() (backends []store.Backend) {
	for _, process := range c.getRunning() {
		backends = append(backends, process.Backend)
	}
	return backends
}

// waitUntil polls check until it returns nil.
func (c *testCluster) waitUntil(check func() error) {
	c.t.Helper()
	for deadline := time.Now().Add(storetest.Timeout); ; time.Sleep(testPollInterval) {
		err := check()
		if err == nil {
			return
		}
		require.True(c.t, time.Now().Before(deadline), "timeout: %v", err)
	}
}

// waitUntilSettled waits until no move is pending and every running member is ready.
func (c *testCluster) waitUntilSettled(version uint64) {
	c.t.Helper()
	require.NoError(c.t, c.operator.WaitUntilSettled(c.newContext(), version, func(topology.Progress) {}))
	description, err := c.operator.Describe(c.newContext())
	require.NoError(c.t, err)
	for _, process := range c.getRunning() {
		if topology.FindProcess(description.Topology, process.name) != nil {
			c.waitUntil(process.CheckReady)
		}
	}
}
