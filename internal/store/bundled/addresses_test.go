package bundled

import (
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/admin"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/wire"
)

// forwarder stands for a stale DNS record: its connections outlive its listener.
type forwarder struct {
	net.Listener
	connectionCount atomic.Int32
}

func startForwarder(t *testing.T, address, target string) *forwarder {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	f := &forwarder{Listener: listener}
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			dialed, err := net.Dial("tcp", target)
			if err != nil {
				_ = accepted.Close()
				continue
			}
			f.connectionCount.Add(1)
			go copyStream(accepted, dialed)
			go copyStream(dialed, accepted)
		}
	}()
	return f
}

func TestLinkToWrongStoreIsDialedAgain(t *testing.T) {
	c := startCluster(t, defaultLayout)
	for _, process := range c.processes {
		c.stop(process)
	}
	stale := startForwarder(t, c.addresses[2], c.addresses[1])
	c.start(c.processes[1])
	c.start(c.processes[0])
	c.waitUntil(func() error {
		// Each of the two stores has three links for its tracker and two for its replica.
		if stale.connectionCount.Load() < 10 {
			return errors.New("some links have not been dialed")
		}
		return nil
	})
	require.NoError(t, stale.Close())
	c.start(c.processes[2])
	c.waitUntilSettled(1)
}

// startBesideOtherCluster starts process with a peer at address that leads to other. It returns once the
// process has adopted a topology, or has refused that of other several times.
func (c *testCluster) startBesideOtherCluster(process *testProcess, address string, other *testCluster) {
	foreign := startForwarder(c.t, address, other.addresses[0])
	c.start(process)
	c.waitUntil(func() error {
		if process.cluster.GetOfferedTopology() == nil && foreign.connectionCount.Load() < 12 {
			return errors.New("the process has not heard from the other cluster")
		}
		return nil
	})
}

func TestEmptyStoreIgnoresOtherClusterAtOnePeer(t *testing.T) {
	c, other := startCluster(t, defaultLayout), startCluster(t, defaultLayout)
	emptied := c.processes[0]
	expected := emptied.cluster.GetTopology().ClusterId
	for _, process := range c.processes {
		c.stop(process)
	}
	emptied.config.FS = vfs.NewMem()
	c.addresses = append(slices.Clone(c.addresses), c.addProcess().config.Address)
	c.startBesideOtherCluster(emptied, c.addresses[3], other)
	require.Nil(t, emptied.cluster.GetOfferedTopology())
	c.start(c.processes[1])
	c.start(c.processes[2])
	c.waitUntilSettled(1)
	require.Equal(t, expected, emptied.cluster.GetTopology().ClusterId)
}

func TestNewClusterIgnoresOldStoreAtReusedAddress(t *testing.T) {
	c := startCluster(t, defaultLayout)
	replaceProcess := func(process *testProcess) {
		c.stop(process)
		process.config.FS, process.config.Endpoint = vfs.NewMem(), &wire.Endpoint{Name: "new-" + process.name}
		c.start(process)
	}
	replaceProcess(c.processes[0])
	replaceProcess(c.processes[1])
	operator := admin.NewOperator(&wire.Endpoint{Name: "operator"}, c.addresses)
	_, err := operator.Initialize(c.newContext(), &clusterpb.InitRequest{})
	require.ErrorContains(t, err, "only 1 of the 3 stores")

	replaceProcess(c.processes[2])
	isNew, err := operator.Initialize(c.newContext(), &clusterpb.InitRequest{})
	require.NoError(t, err)
	require.True(t, isNew)
	c.waitUntilSettled(1)
}

func TestStoreWithFewPeersInClusterCanBeAdded(t *testing.T) {
	c := startCluster(t, defaultLayout)
	added := c.addProcess()
	c.addresses = []string{c.addresses[0], c.addProcess().config.Address, c.addProcess().config.Address}
	c.start(added)
	version, err := c.operator.Change(c.newContext(), &clusterpb.ChangeRequest{AddAddresses: []string{added.config.Address}})
	require.NoError(t, err)
	c.waitUntilSettled(version)
}

func TestOperatorNeitherBindsNorUsesEmptyStore(t *testing.T) {
	c, other := startEmptyCluster(t, defaultLayout), startCluster(t, defaultLayout)
	endpoint := &wire.Endpoint{Name: "operator"}
	endpoint.SetClusterID(other.processes[0].cluster.GetTopology().ClusterId)
	_, err := admin.NewOperator(endpoint, c.addresses[:1]).Describe(c.newContext())
	require.NoError(t, err)
	require.Empty(t, c.processes[0].config.Endpoint.GetClusterID())

	description, err := admin.NewOperator(endpoint, slices.Concat(c.addresses[:1], other.addresses)).Describe(c.newContext())
	require.NoError(t, err)
	require.Equal(t, endpoint.GetClusterID(), description.Topology.GetClusterId())
}
