package bundled

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
)

// newDigestShape has the log on the first three stores, a relay in the fourth, and three stores without nodes. The
// shard at "p" is on those three.
func newDigestShape() clusterShape {
	return clusterShape{
		processCount: 7, partitionCount: 1, splitKeys: []string{"c", "g", "k", "p", "t", "w"},
		configure: func(config *Config) { config.RelayCount = 4 },
	}
}

// waitUntilLive waits until each of trackers has exactly the processes of expected as live.
func (c *testCluster) waitUntilLive(expected []*testProcess, trackers ...*membership.Tracker) {
	c.t.Helper()
	c.waitUntil(func() error {
		for _, tracker := range trackers {
			view := tracker.GetView()
			isAbsent := func(process *testProcess) bool { return !view.IsLive(process.name) }
			if len(view.Reports) != len(expected) || slices.ContainsFunc(expected, isAbsent) {
				return fmt.Errorf("%q has %d live processes, expected %d", view.Local.Name, len(view.Reports), len(expected))
			}
		}
		return nil
	})
}

func (c *testCluster) getTrackers() (trackers []*membership.Tracker) {
	for _, process := range c.getRunning() {
		trackers = append(trackers, process.cluster)
	}
	return trackers
}

func TestStoresSubscribeOnlyToTheLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDigestShape())
	w, observer := c.startWorkload(), c.startObserver(&clustertime.Clock{})
	w.applyBatches(3)
	w.checkAll()
	c.waitUntilLive(c.processes, append(c.getTrackers(), observer)...)
	for index, process := range c.processes {
		view := w.WaitForView(process.Backend, func(*pb.View) bool { return true })
		require.Equal(t, c.addresses[:4], view.StoreAddresses)
		require.Equal(t, index >= 4, view.IsStorageOnly)
		c.waitUntil(func() error {
			for peerIndex, peer := range c.processes {
				link := process.cluster.GetView().Peers[peer.name].GetLink(membership.LinkControl)
				if isNeighbor := index != peerIndex && min(index, peerIndex) < 3; isNeighbor != (link != nil) {
					return fmt.Errorf("subscription of %q to %q is %t", process.name, peer.name, link != nil)
				}
			}
			return nil
		})
	}
	// Digests omit the progress of storage, which the status fetches.
	c.waitUntil(func() error {
		for _, member := range c.processes[6].GetStatus(t.Context()).Members {
			if member.Sequence != w.State.Sequence {
				return fmt.Errorf("%q is at batch %d, expected %d", member.Name, member.Sequence, w.State.Sequence)
			}
		}
		return nil
	})
	c.stop(c.processes[5])
	c.waitUntilLive(c.getRunning(), append(c.getTrackers(), observer)...)
	require.NoError(t, c.operator.CheckStop(c.newContext(), "store-7"))
	c.start(c.processes[5])
	c.waitUntilLive(c.processes, append(c.getTrackers(), observer)...)
}

func TestDigestsNeedNoQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDigestShape())
	w := c.startWorkload()
	w.applyBatches(3)
	c.stop(c.processes[0])
	c.stop(c.processes[1])
	emptied := c.processes[6]
	c.stop(emptied)
	c.waitUntilLive(c.getRunning(), c.getTrackers()...)
	emptied.config.FS = vfs.NewMem()
	c.start(emptied)
	c.waitUntilLive(c.getRunning(), c.getTrackers()...)
	require.ErrorIs(t, c.operator.CheckStop(c.newContext(), "store-3"), txn.ErrUnavailable)

	c.stop(c.processes[2])
	c.waitUntilLive(c.processes[5:6], c.processes[5].cluster)
	require.Contains(t, c.processes[5].GetStatus(t.Context()).Members[4].Health, "no replica of the commit log is reachable")
	c.waitUntil(func() error {
		description, err := c.operator.Describe(c.newContext())
		if err == nil && len(description.Reports) != len(c.getRunning()) {
			return fmt.Errorf("the description has %d reports", len(description.Reports))
		}
		return err
	})
	for _, process := range c.processes[:3] {
		c.start(process)
	}
	w.applyUntilSettled(1)
	w.checkAll()
}

// cutListener has connections that receive nothing from the process whose name is in cutName.
type cutListener struct {
	net.Listener
	cutName *atomic.Pointer[string]
}

func (l cutListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &cutConn{Conn: conn, cutName: l.cutName}, nil
}

type cutConn struct {
	net.Conn
	cutName *atomic.Pointer[string]
	// hello is the first data, which has the name of the peer.
	hello     []byte
	helloOnce sync.Once
}

// Read discards the rest of a connection once it has discarded anything.
func (c *cutConn) Read(data []byte) (int, error) {
	length, err := c.Conn.Read(data)
	c.helloOnce.Do(func() { c.hello = bytes.Clone(data[:length]) })
	if name := c.cutName.Load(); name == nil || !bytes.Contains(c.hello, []byte(*name)) {
		return length, err
	}
	for err == nil {
		_, err = c.Conn.Read(data)
	}
	return 0, err
}

func TestRelayDetectsCutLinksWhereReadsUseThem(t *testing.T) {
	t.Parallel()
	shape, cutName := newDigestShape(), &atomic.Pointer[string]{}
	shape.wrapListener = func(name string, listener net.Listener) net.Listener {
		if name <= "store-4" {
			return listener
		}
		return cutListener{Listener: listener, cutName: cutName}
	}
	c := startCluster(t, shape)
	w, relay := c.startWorkload(), c.processes[3]
	w.applyBatches(3)
	w.checkAll()
	cutName.Store(&relay.name)
	c.waitUntil(func() error {
		go relay.Read(t.Context(), []*pb.ReadRequest{{Keys: [][]byte{[]byte("q")}}})
		if err := relay.checkServing(); err == nil || !strings.Contains(err.Error(), "reaches no copy") {
			return errors.Join(errors.New("the relay has not found the fault"), err)
		}
		return nil
	})
	c.waitUntilLive(c.processes[:4], relay.cluster)
	c.waitUntilLive(c.processes, c.processes[0].cluster, c.processes[4].cluster)
	cutName.Store(nil)
	c.waitUntil(relay.CheckReady)
	w.Backends = []store.Backend{relay.Backend}
	w.CheckContent()
}

func TestClusterLeavesTheMeshAndReplacesLostRelay(t *testing.T) {
	t.Parallel()
	shape := clusterShape{processCount: 5, partitionCount: 1, splitKeys: []string{"g", "p"}}
	shape.configure = func(config *Config) { config.RelayCount, config.RebuildDelay = 5, 2*time.Second }
	c := startCluster(t, shape)
	w := c.startWorkload()
	w.applyBatches(3)
	require.False(t, c.getTopology().UsesDigests)
	// The spare has too many seeds to dial them all at once, and most lead to no store.
	for len(c.addresses) <= 2*membership.MaxConcurrentSeeds {
		c.addresses = append(c.addresses, c.addProcess().config.Address)
		c.processes = c.processes[:shape.processCount]
	}
	spare := c.addProcess()
	c.start(spare)
	layout := w.change(&clusterpb.ChangeRequest{AddAddresses: []string{spare.config.Address}, Rebalance: true})
	require.True(t, layout.UsesDigests)
	require.True(t, topology.FindProcess(layout, spare.name).IsStorageOnly)
	c.stop(c.processes[4])
	w.applyUntil(func() error {
		if spare.cluster.GetView().IsStorageOnly() {
			return errors.New("the spare takes no nodes")
		}
		return nil
	})
	w.checkAll()
}
