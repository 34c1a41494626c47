package verdict

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxFlushers limits the goroutines that write to sockets. One write costs several
	// microseconds, so a single goroutine cannot keep up with hundreds of nodes.
	maxFlushers = 8
	// flushesPerFlusher is the number of waiting subscribers that justifies another flusher.
	flushesPerFlusher = 8
	// maxBacklogBytes is the unsent data at which a node is disconnected. It then looks its
	// outcomes up in the store.
	maxBacklogBytes = 4 << 20
)

// Hub is the sequencer's side of the verdict links. It has no goroutines while idle.
type Hub struct {
	getHotKeys func() []*pb.SequencerStatus_HotKey

	mutex        sync.Mutex
	subscribers  map[uint64]*subscriber
	unflushed    []*subscriber
	flusherCount int
	// addressed has the subscribers that the current Publish has verdicts for.
	addressed []*subscriber
}

type subscriber struct {
	conn *wire.Conn
	// These are guarded by Hub.mutex.
	builder     frameBuilder
	isUnflushed bool
}

// NewHub registers the verdict service on endpoint.
func NewHub(endpoint *wire.Endpoint, getHotKeys func() []*pb.SequencerStatus_HotKey) *Hub {
	h := &Hub{getHotKeys: getHotKeys, subscribers: make(map[uint64]*subscriber)}
	endpoint.Handle(Service, h.serveConnection)
	return h
}

// Publish pushes verdicts, which must be durable, without blocking. A node that has no link
// looks its outcomes up in the store.
func (h *Hub) Publish(verdicts []store.Verdict) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, verdict := range verdicts {
		target := h.subscribers[verdict.Origin]
		if target == nil {
			continue
		}
		if len(target.builder.frame.IDs) == 0 {
			h.addressed = append(h.addressed, target)
		}
		if target.builder.add(verdict.Record) {
			target.builder.writeTo(target.conn)
		}
	}
	for _, target := range h.addressed {
		target.builder.writeTo(target.conn)
		if !target.isUnflushed {
			target.isUnflushed = true
			h.unflushed = append(h.unflushed, target)
		}
	}
	clear(h.addressed)
	h.addressed = h.addressed[:0]
	for h.flusherCount < maxFlushers && h.flusherCount*flushesPerFlusher < len(h.unflushed) {
		h.flusherCount++
		go h.flushSubscribers()
	}
}

func (h *Hub) flushSubscribers() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for len(h.unflushed) > 0 {
		target := h.unflushed[0]
		h.unflushed, target.isUnflushed = h.unflushed[1:], false
		h.mutex.Unlock()
		target.conn.Flush()
		if target.conn.GetBacklogBytes() > maxBacklogBytes {
			target.conn.Close()
		}
		h.mutex.Lock()
	}
	h.flusherCount--
}

func (h *Hub) serveConnection(conn *wire.Conn) {
	self := &subscriber{conn: conn}
	var subscription pb.Subscription
	defer func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if h.subscribers[subscription.Origin] == self {
			delete(h.subscribers, subscription.Origin)
		}
	}()
	for {
		frame, err := conn.Receive()
		switch {
		case err != nil:
			return
		case frame.Type == TypeSubscribe && subscription.Origin == 0:
			if err = conn.Parse(frame, &subscription); err == nil {
				h.addSubscriber(subscription.Origin, self)
			}
			conn.Reply(frame, nil, err)
		case frame.Type == TypeStatus:
			conn.Reply(frame, h.getStatus(), nil)
		default:
			conn.Reply(frame, nil, conn.ReportMalformed(frame, errors.New("unexpected frame")))
		}
	}
}

func (h *Hub) addSubscriber(origin uint64, target *subscriber) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	// A delayed subscription can replace a newer one, whose node must then notice and reconnect.
	if previous := h.subscribers[origin]; previous != nil {
		previous.conn.Close()
	}
	h.subscribers[origin] = target
}

func (h *Hub) getStatus() *pb.SequencerStatus {
	status := &pb.SequencerStatus{HotKeys: h.getHotKeys()}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, target := range h.subscribers {
		peer := target.conn.Peer
		index := slices.IndexFunc(status.Versions, func(version *pb.SequencerStatus_Version) bool {
			return version.Build == peer.Build && version.MaxVersion == peer.MaxVersion
		})
		if index < 0 {
			index = len(status.Versions)
			status.Versions = append(status.Versions, &pb.SequencerStatus_Version{Build: peer.Build, MaxVersion: peer.MaxVersion})
		}
		status.Versions[index].NodeCount++
	}
	slices.SortFunc(status.Versions, func(left, right *pb.SequencerStatus_Version) int {
		return cmp.Or(cmp.Compare(left.MaxVersion, right.MaxVersion), cmp.Compare(left.Build, right.Build))
	})
	return status
}
