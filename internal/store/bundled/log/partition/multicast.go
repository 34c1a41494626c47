package partition

import (
	"slices"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/store/bundled/transport"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// minMulticastBytes is the size below which the leader's copies of a record cost less than one more packet to each
// follower. See journal/multicast.md.
const minMulticastBytes = 2 << 10

// maxHolders exceeds the replicas of any partition.
const maxHolders = 16

// multicaster sends records of entries to the followers of their partition, so that the leader sends only references.
// Nothing acknowledges or repeats those copies: a follower that lacks one gets the record from the leader.
type multicaster struct {
	endpoint *wire.Endpoint
	getView  func() *membership.View
	replicas Source
	// suspended has the addresses that get no copies for now.
	suspended sync.Map
}

// suspendFollowers stops the copies to addresses for timing.MaxRetryDelay. A follower that is behind would
// otherwise receive every byte twice, and might never catch up.
func (m *multicaster) suspendFollowers(addresses []string) {
	for _, address := range addresses {
		if _, wasSuspended := m.suspended.LoadOrStore(address, true); !wasSuspended {
			time.AfterFunc(timing.MaxRetryDelay, func() { m.suspended.Delete(address) })
		}
	}
}

func (m *multicaster) isSuspended(address string) bool {
	_, isPresent := m.suspended.Load(address)
	return isPresent
}

// sendToFollowers returns the addresses to which it has sent data. It skips a link with a backlog, and does not block.
func (m *multicaster) sendToFollowers(leader membership.Leader, data record) (holders []string) {
	if len(data) < minMulticastBytes || m.endpoint.GetClusterVersion() < wire.ClusterVersion6 {
		return nil
	}
	view, request := m.getView(), &clusterpb.ProposeRequest{Partition: leader.Partition, Record: data}
	for _, name := range topology.FindPartition(view.Topology, leader.Partition).GetPlacement().GetMembers() {
		peer := view.Peers[name]
		if link := peer.GetLink(membership.LinkEnqueue); link != nil && name != leader.Name && view.IsLive(name) &&
			link.GetBacklogBytes() == 0 && !m.isSuspended(peer.Address) {
			link.Send(wire.Frame{Type: transport.TypeBlock}, request)
			multicastBytes.Add(float64(len(data)))
			holders = append(holders, peer.Address)
		}
	}
	if local := m.replicas.GetReplica(leader.Partition); local != nil {
		local.Log.OfferBlock(slices.Clone(data))
		holders = append(holders, local.config.Address)
	}
	return holders
}

// ServeBlock gives the local replica a record that a peer has also sent to the leader. It never replies.
func (s *Set) ServeBlock(conn *wire.Conn, frame wire.Frame) {
	defer frame.Release()
	var request clusterpb.ProposeRequest
	// The record keeps the whole frame in memory, but only its own size is counted.
	if conn.Parse(frame, &request) != nil || len(frame.IDs) > 0 || len(frame.Body) > 2*len(request.Record) {
		return
	}
	if local := s.GetReplica(request.Partition); local != nil {
		local.Log.OfferBlock(request.Record)
	}
}
