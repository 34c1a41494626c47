package verdict

import (
	"errors"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wire"
)

// Hub is the sequencer's side of the direct links, which nodes use below wire.ClusterVersion4.
type Hub struct {
	getHotKeys func() []*pb.SequencerStatus_HotKey
	nodes      *fanout
}

// NewHub registers the verdict service on endpoint.
func NewHub(endpoint *wire.Endpoint, getHotKeys func() []*pb.SequencerStatus_HotKey) *Hub {
	h := &Hub{getHotKeys: getHotKeys, nodes: newFanout(TypeVerdict)}
	endpoint.HandleNodes(Service, h.serveConnection)
	return h
}

// Publish pushes verdicts, which must be durable, without blocking. A node that has no link
// looks its outcomes up in the store.
func (h *Hub) Publish(verdicts []store.Verdict) { h.nodes.publish(verdicts) }

func (h *Hub) serveConnection(conn *wire.Conn) {
	var subscription pb.Subscription
	defer func() { h.nodes.remove(subscription.Origin, conn) }()
	for {
		frame, err := conn.Receive()
		switch {
		case err != nil:
			return
		case frame.Type == TypeSubscribe && subscription.Origin == 0:
			if err = conn.Parse(frame, &subscription); err == nil {
				h.nodes.add(subscription.Origin, conn)
			}
			conn.Reply(frame, nil, err)
		case frame.Type == TypeStatus:
			versions := CountVersions(h.nodes.listConnections())
			conn.Reply(frame, &pb.SequencerStatus{HotKeys: h.getHotKeys(), Versions: versions}, nil)
		default:
			conn.Reply(frame, nil, conn.ReportMalformed(frame, errors.New("unexpected frame")))
		}
	}
}
