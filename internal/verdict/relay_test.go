package verdict

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

var testHolder = &pb.Slot{Candidate: &pb.Candidate{Origin: testOrigin}}

// relayFixture is a Relay behind a listener, with a Publisher that holds the lease.
type relayFixture struct {
	*Relay
	t         *testing.T
	address   string
	publisher *Publisher
	origins   chan uint64
}

func startRelay(t *testing.T) *relayFixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f := &relayFixture{Relay: NewRelay(), t: t, address: listener.Addr().String(), origins: make(chan uint64)}
	endpoint := &wire.Endpoint{}
	endpoint.SetClusterID("cluster")
	endpoint.Handle(store.Service, f.serveConnection)
	go endpoint.Serve(t.Context(), listener)
	f.Tick(testHolder)
	f.publisher = NewPublisher(&wire.Endpoint{}, testOrigin, func() *pb.SequencerStatus { return &pb.SequencerStatus{} })
	f.publisher.ObserveView(&pb.View{StoreAddresses: []string{f.address}})
	t.Cleanup(f.publisher.Close)
	return f
}

func (f *relayFixture) serveConnection(conn *wire.Conn) {
	defer f.Remove(conn)
	for frame, err := conn.Receive(); err == nil; frame, err = conn.Receive() {
		switch frame.Type {
		case store.TypeRegister:
			f.origins <- f.Subscribe(conn)
		case store.TypePublish:
			f.HandleVerdicts(conn, frame)
		case store.TypeHold:
			f.HandleHold(conn, frame)
		case store.TypeCommitted:
			f.HandleCommitted(conn, frame)
		case store.TypeAnnounce:
			announcement := &pb.Announcement{}
			err := conn.Parse(frame, announcement)
			conn.Reply(frame, &pb.RelayReport{RelayId: f.HandleAnnouncement(conn, announcement)}, err)
		}
	}
}

type relayedNode struct {
	recordingHandler
	origin uint64
	states chan bool
}

func (f *relayFixture) connectNode() *relayedNode {
	conn, err := new(wire.Endpoint).Dial(f.t.Context(), f.address, store.Service)
	require.NoError(f.t, err)
	f.t.Cleanup(conn.Close)
	n := &relayedNode{states: make(chan bool, 1024)}
	n.results, n.unparseable = make(chan Result, 16), make(chan []txn.ID, 16)
	wire.NewCaller(conn, func(frame wire.Frame) {
		if state := (&pb.RelayState{}); frame.Type == store.TypeVerdict {
			DeliverFrame(conn, frame, n)
		} else if conn.Parse(frame, state) == nil {
			n.states <- state.IsLinked
		}
	}).Send(wire.Frame{Type: store.TypeRegister}, nil)
	n.origin = <-f.origins
	return n
}

func (n *relayedNode) waitForState(isLinked bool) {
	for <-n.states != isLinked {
	}
}

func TestRelayPassesEachVerdictToItsConnection(t *testing.T) {
	f := startRelay(t)
	first, second := f.connectNode(), f.connectNode()
	require.False(t, <-first.states)
	f.publisher.SetActive(true)
	first.waitForState(true)
	f.publisher.Publish([]store.Verdict{
		{Origin: first.origin | 1, Record: newCommitRecord(1)},
		{Origin: first.origin ^ 1<<63, Record: newCommitRecord(2)},
		{Origin: second.origin, Record: newCommitRecord(3)}, {Origin: first.origin, Record: newCommitRecord(4)},
	})
	require.Equal(t, txn.ID{4}, (<-first.results).Outcome.ID)
	require.Equal(t, txn.ID{3}, (<-second.results).Outcome.ID)
}

func TestUnparseableVerdictIsReportedWithItsID(t *testing.T) {
	f := startRelay(t)
	node := f.connectNode()
	f.publisher.SetActive(true)
	node.waitForState(true)
	f.publisher.Publish([]store.Verdict{
		{Origin: node.origin, Record: txn.AppendRecord(nil, txn.ID{3}, txn.Hash{3}, 99, 0, 0, nil)},
	})
	require.Equal(t, []txn.ID{{3}}, <-node.unparseable)
	require.Empty(t, node.results)
}

func TestRelayReportsEachWayOfMissingVerdicts(t *testing.T) {
	relay, conn, node := NewRelay(), &wire.Conn{Peer: &pb.Hello{}}, &pb.Announcement{Origin: testOrigin}
	requireChange := func(isLinked bool, change func()) {
		t.Helper()
		before := relay.announced
		change()
		require.NotEqual(t, before, relay.announced)
		require.Equal(t, isLinked, relay.announced.source != nil)
	}
	relay.Tick(testHolder)
	relayID := relay.HandleAnnouncement(conn, node)
	require.Zero(t, relay.announced, "the publisher does not route to this relay yet")
	announce := func(lossCount uint64) func() {
		return func() {
			relay.HandleAnnouncement(conn, &pb.Announcement{Origin: testOrigin, RelayId: relayID, LossCount: lossCount})
			// The test may be descheduled for longer than silenceTimeout.
			relay.sources[conn].lastReceive = time.Now().Add(time.Hour)
			relay.Tick(testHolder)
		}
	}
	requireChange(true, announce(0))
	requireChange(true, announce(1))
	requireChange(false, func() { relay.Tick(nil) })
	requireChange(true, announce(1))
	requireChange(false, func() {
		relay.sources[conn].lastReceive = time.Now().Add(-silenceTimeout)
		relay.Tick(testHolder)
	})
	requireChange(true, announce(1))
	relay.HandleVerdicts(conn, wire.Frame{Body: []byte{2, 200}})
	require.Equal(t, uint64(1), relay.sources[conn].malformedCount)
	announce(1)()
	require.Equal(t, uint64(2), relay.announced.lossCount)
	requireChange(false, func() { require.True(t, relay.Remove(conn)) })
}

func FuzzDecodePublication(f *testing.F) {
	var body []byte
	for index, record := range listSampleRecords() {
		body = appendPublication(body, store.Verdict{Origin: uint64(2 * index), Record: record})
	}
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		verdicts, _ := decodePublication(body)
		var builder frameBuilder
		for _, verdict := range verdicts {
			builder.add(verdict.Record)
		}
		require.Len(t, builder.frame.IDs, len(verdicts))
	})
}
