package membership

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// stallFixture is an observer whose stores each lead one partition.
type stallFixture struct {
	tracker *Tracker
	layout  *clusterpb.Topology
	// dropsLargePackets makes a link stall at its next large frame. delay is that of each ping.
	dropsLargePackets atomic.Bool
	delay             time.Duration
}

// faultyConn is the end of a store.
type faultyConn struct {
	net.Conn
	fixture   *stallFixture
	isStalled bool
}

func (c *faultyConn) Read(data []byte) (int, error) {
	for {
		count, err := c.Conn.Read(data)
		if c.isStalled = c.isStalled || (count > 1400 && c.fixture.dropsLargePackets.Load()); err != nil || !c.isStalled {
			time.Sleep(c.fixture.delay)
			return count, err
		}
	}
}

func newStallFixture(t *testing.T, delay time.Duration, names ...string) *stallFixture {
	f := &stallFixture{
		tracker: NewObserver(ObserverConfig{Endpoint: &wire.Endpoint{Name: "relay"}, LossDelay: time.Hour}),
		layout:  &clusterpb.Topology{ReplicaCount: 1}, delay: delay,
	}
	for _, name := range names {
		f.layout.Processes = append(f.layout.Processes, &clusterpb.Process{Name: name, Address: name})
		f.layout.Partitions = append(f.layout.Partitions,
			&clusterpb.Partition{IsCreated: true, Placement: &clusterpb.Placement{Members: []string{name}}})
		f.tracker.peers[name] = &Peer{Address: name}
	}
	t.Cleanup(func() {
		for _, p := range f.tracker.peers {
			p.GetLink(LinkEnqueue).Close()
		}
		time.Sleep(time.Minute)
	})
	return f
}

// runFor replaces closed links, delivers reports and builds views. It returns the number of those with a stalled leader.
func (f *stallFixture) runFor(duration time.Duration) (stalledCount int) {
	for range duration / TickInterval {
		time.Sleep(TickInterval)
		for index, process := range f.layout.Processes {
			p := f.tracker.peers[process.Address]
			if link := p.GetLink(LinkEnqueue); link == nil || link.Context().Err() != nil {
				relayEnd, storeEnd := net.Pipe()
				wire.NewCaller(wire.Adopt(&faultyConn{Conn: storeEnd, fixture: f}, "test", "relay"), nil)
				p.links.Store(&[linkCount]*wire.Caller{LinkEnqueue: wire.NewCaller(wire.Adopt(relayEnd, "test", process.Name), nil)})
			}
			p.SetReport(&clusterpb.Report{Name: process.Name, Replicas: []*clusterpb.ReplicaReport{
				{Partition: uint32(index), Term: 1, Role: string(consensus.RoleLeader)},
			}})
		}
		view := f.tracker.BuildView(f.layout, &clusterpb.Report{}, func(uint32) consensus.Leader { return consensus.Leader{} })
		if f.tracker.view.Store(view); view.IsQueueLeaderStalled() {
			stalledCount++
		}
	}
	return stalledCount
}

func TestObserverKeepsStallAcrossRedialUntilLargeFramePasses(t *testing.T) {
	for _, names := range [][]string{{"a"}, {"a", "b", "c", "d", "e"}} {
		synctest.Test(t, func(t *testing.T) {
			f := newStallFixture(t, 0, names...)
			f.dropsLargePackets.Store(true)
			require.Zero(t, f.runFor(time.Minute), "small pings pass")
			link := f.tracker.GetView().QueueLeader.Peer.GetLink(LinkEnqueue)
			link.Send(wire.Frame{Type: wire.FirstServiceType, Body: make([]byte, 2000)}, nil)
			f.runFor(4 * time.Second)
			require.EqualValues(t, 3*linkResetTimeout/TickInterval, f.runFor(3*linkResetTimeout), "partitions of %v", names)
			require.Error(t, link.Context().Err())

			f.dropsLargePackets.Store(false)
			f.runFor(linkResetTimeout + time.Second)
			require.Zero(t, f.runFor(time.Minute))
			require.Empty(t, f.tracker.GetView().stalledPeers)
		})
	}
}

func TestSlowLinkIsNotStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Zero(t, newStallFixture(t, timing.AttemptTimeout, "a").runFor(time.Minute))
	})
}
