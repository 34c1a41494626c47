package verdict

import (
	"context"
	"fmt"
	"sync"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// Nobody dials a game host. Its relay dials the store processes of the holder, of the standby and of the
// commit log, and the Publisher of each then uses that connection like one that it has dialed. A holder outside the
// stores has the leader forward its verdicts. The leader alone adds the reports of these relays to its own, so that
// each counts once. See journal/host-relay.md.

// NewHostLinks returns the links of the relay of a host. serve answers the requests on a link until that fails.
func NewHostLinks(endpoint *wire.Endpoint, serve func(*wire.Conn)) *LinkSet {
	return newLinkSet(func(ctx context.Context, address string) error {
		conn, err := dialMember(ctx, endpoint, address, store.VerdictService)
		if err != nil {
			return err
		}
		defer conn.Close()
		defer context.AfterFunc(ctx, conn.Close)()
		serve(conn)
		return nil
	})
}

// ListSources returns the addresses for the result of NewHostLinks. Some may be empty or equal.
func ListSources(view *pb.View) []string {
	state := view.GetState()
	addresses := []string{
		state.GetHolder().GetCandidate().GetAddress(), state.GetStandby().GetCandidate().GetAddress(),
		getLeaderAddress(view),
	}
	if hasEarlyReports(view) {
		return append(addresses, view.LogAddresses...)
	}
	return addresses
}

func getLeaderAddress(view *pb.View) string {
	if addresses := view.GetLeaderAddresses(); len(addresses) > 0 {
		return addresses[0]
	}
	return ""
}

// selectForwardingLink requires p.mutex.
func (p *Publisher) selectForwardingLink() {
	var selected *relayLink
	for _, link := range p.relays {
		if p.endpoint.Address == "" && !link.isHost() && link.address == p.leaderAddress &&
			link.Version >= wire.ClusterVersion6 {
			selected = link
		}
	}
	if previous := p.forwardingLink; previous != nil && previous != selected {
		// It may be selected again before its next announcement.
		previous.lossCount++
	}
	p.forwardingLink = selected
}

// Hosts is a store process's side of the links that the relays of hosts have dialed. A nil Hosts has no links.
type Hosts struct {
	publisher *Publisher
	local     *Relay
}

// ServeHosts registers store.VerdictService on the endpoint of publisher. local is the relay of that store process.
func ServeHosts(publisher *Publisher, local *Relay) *Hosts {
	h := &Hosts{publisher: publisher, local: local}
	publisher.endpoint.HandleNodes(store.VerdictService, func(conn *wire.Conn) {
		// The relay dials again after a failure.
		_ = publisher.runLink(conn.Context(), &relayLink{Caller: wire.NewCaller(conn, nil)}, h.newAnnouncement)
	})
	return h
}

// newAnnouncement speaks for the holder while that has this process forward its verdicts.
func (h *Hosts) newAnnouncement() *pb.Announcement {
	if announcement := h.local.newForwardedAnnouncement(); announcement != nil {
		return announcement
	}
	return h.publisher.newAnnouncement()
}

// newForwardedAnnouncement returns nil unless the holder sends store.TypeForward to this process.
func (r *Relay) newForwardedAnnouncement() *pb.Announcement {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.announced.isForwarding {
		return nil
	}
	return &pb.Announcement{Origin: r.holder, LossCount: r.changeCount, Status: r.announced.source.announcement.Status}
}

// ForwardVerdicts passes on the verdicts of a store.TypeForward frame.
func (h *Hosts) ForwardVerdicts(conn *wire.Conn, frame wire.Frame) {
	if h != nil {
		h.publisher.Publish(h.local.receiveVerdicts(conn, frame))
	}
}

// listCountedLinks returns the links of the relays for which this process reports.
func (h *Hosts) listCountedLinks() []*relayLink {
	if h == nil {
		return nil
	}
	p := h.publisher
	p.mutex.Lock()
	isLeader := p.leaderAddress == p.endpoint.Address
	p.mutex.Unlock()
	if !isLeader {
		return nil
	}
	return p.listLinks(true)
}

// AddReports adds the last reports of the relays to report, and returns that.
func (h *Hosts) AddReports(report *pb.RelayReport) *pb.RelayReport {
	links := h.listCountedLinks()
	if len(links) == 0 {
		return report
	}
	for _, link := range links {
		// A finalization would cut off an older relay like an older node.
		if link.Version < wire.MaxVersion {
			report.Versions = addVersionCount(report.Versions, link.Peer.MaxVersion, link.Peer.Build, 1)
		}
	}
	return sumReports(report, links)
}

// FetchTops returns the answers of the relays to request, and a warning for each that gives none in time.
func (h *Hosts) FetchTops(ctx context.Context, request *seqkvv1.GetTopRequest) (reports []*seqkvv1.Top, warnings []string) {
	ctx, cancel := context.WithTimeout(ctx, timing.StallTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, link := range h.listCountedLinks() {
		calls.Go(func() {
			report := &seqkvv1.Top{}
			err := link.Call(ctx, store.TypeTop, request, report)
			mutex.Lock()
			defer mutex.Unlock()
			if err == nil {
				reports = append(reports, report)
			} else {
				warnings = append(warnings, fmt.Sprintf("the requests to relay %q are omitted: %v", link.Peer.Name, err))
			}
		})
	}
	calls.Wait()
	return reports, warnings
}
