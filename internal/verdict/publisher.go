package verdict

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	// maxBacklogBytes is the unsent data at which the verdicts for a relay are dropped. Its nodes
	// then look their outcomes up in the store.
	maxBacklogBytes = 16 << 20
	// maxStatusAge is the time for which announcements share one status.
	maxStatusAge = timing.TickInterval
	// With more than maxUnpacedLinks store processes, those without nodes and without a log get an announcement per
	// pacedInterval. So do all relays of a follower that has more links than that, and only reports commits on them.
	maxUnpacedLinks = 9
	pacedInterval   = timing.StallTimeout
)

// Publisher is the sequencer's part of the verdict path. It pushes one frame per batch on each link to a relay. While
// its node is the holder or the standby, or its process reports commits, it dials every store process.
// The relays of hosts dial it: see hosts.go.
type Publisher struct {
	endpoint  *wire.Endpoint
	origin    uint64
	getStatus func() *pb.SequencerStatus
	stores    *LinkSet
	// isReporting says that this process has a replica of a commit log whose followers report commits.
	isReporting atomic.Bool

	mutex    sync.Mutex
	isActive bool
	// addresses are those of the store processes, and logAddresses of those among them that have the commit log.
	addresses, logAddresses []string
	relays                  map[uint64]*relayLink
	// leaderAddress is that of the leader of the commit log, or "".
	leaderAddress string
	// forwardingLink, which may be nil, takes the verdicts for the relays that have no link.
	forwardingLink *relayLink
	// isFlushScheduled says that a timer will call flushReports.
	isFlushScheduled bool

	// statusMutex guards status, which is immutable, and the time at which that was computed.
	statusMutex sync.Mutex
	status      *pb.SequencerStatus
	statusTime  time.Time
}

type relayLink struct {
	*wire.Caller
	// address is "" for the relay of a host.
	address string
	report  atomic.Pointer[pb.RelayReport]
	// signal ends the wait for the next announcement. It is set before the link is added.
	signal chan struct{}
	// These are guarded by Publisher.mutex.
	published, forwarded wire.Frame
	lossCount            uint64
	holdState
}

func (l *relayLink) isHost() bool { return l.address == "" }

// NewPublisher returns an inactive Publisher for the candidate with origin. getStatus returns a new message.
func NewPublisher(endpoint *wire.Endpoint, origin uint64, getStatus func() *pb.SequencerStatus) *Publisher {
	p := &Publisher{endpoint: endpoint, origin: origin, getStatus: getStatus, relays: make(map[uint64]*relayLink)}
	p.stores = newLinkSet(p.dialStore)
	return p
}

// ObserveView records the addresses of the store processes.
func (p *Publisher) ObserveView(view *pb.View) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.wakeLinksAfterPromotion(p.isOnlyFollower())
	p.addresses, p.logAddresses, p.leaderAddress = store.ListAddresses(view), view.LogAddresses, getLeaderAddress(view)
	p.isReporting.Store(hasEarlyReports(view) && slices.Contains(p.logAddresses, p.endpoint.Address))
	p.selectForwardingLink()
	p.reconcileLinks()
}

// SetActive opens or closes the links to the store processes.
func (p *Publisher) SetActive(isActive bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.wakeLinksAfterPromotion(p.isOnlyFollower())
	p.isActive = isActive
	p.reconcileLinks()
}

// isOnlyFollower reports whether nothing waits for the announcements of this process, which is neither the holder, the
// standby nor the leader. It requires p.mutex.
func (p *Publisher) isOnlyFollower() bool {
	return !p.isActive && p.isReporting.Load() && p.leaderAddress != "" && p.leaderAddress != p.endpoint.Address
}

// wakeLinksAfterPromotion sends announcements at once if isOnlyFollower is no longer true. It requires p.mutex.
func (p *Publisher) wakeLinksAfterPromotion(wasOnlyFollower bool) {
	if wasOnlyFollower && !p.isOnlyFollower() {
		for _, link := range p.relays {
			wakeup.Notify(link.signal)
		}
	}
}

// Close closes the links to the store processes and waits for their goroutines.
func (p *Publisher) Close() {
	p.SetActive(false)
	p.stores.Close()
}

// reconcileLinks requires p.mutex.
func (p *Publisher) reconcileLinks() {
	if p.isActive || p.isReporting.Load() {
		p.stores.SetAddresses(p.addresses)
	} else {
		p.stores.SetAddresses(nil)
	}
}

// Publish pushes verdicts, which must be durable, without blocking. It skips those for a relay
// without a link, whose nodes look their outcomes up.
func (p *Publisher) Publish(verdicts []store.Verdict) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.publishLocked(verdicts)
}

// findLink returns the link to the relay of verdict, or nil. It requires p.mutex.
func (p *Publisher) findLink(verdict store.Verdict) *relayLink {
	if verdict.Origin&1 != 0 {
		return nil
	}
	return p.relays[verdict.Origin&^subscriptionMask]
}

func (p *Publisher) publishLocked(verdicts []store.Verdict) {
	for _, verdict := range verdicts {
		link, frameType := p.findLink(verdict), store.TypePublish
		if link == nil {
			link, frameType = p.forwardingLink, store.TypeForward
		}
		if link != nil && verdict.Origin&1 == 0 {
			link.addVerdict(frameType, verdict)
		}
	}
	for _, link := range p.relays {
		link.sendFrame(&link.published)
		link.sendFrame(&link.forwarded)
	}
}

func (l *relayLink) addVerdict(frameType wire.Type, verdict store.Verdict) {
	frame := &l.forwarded
	if frameType == store.TypePublish {
		frame, verdict.Origin = &l.published, verdict.Origin&subscriptionMask
	}
	frame.Type, frame.Body = frameType, appendPublication(frame.Body, verdict)
	if len(frame.Body) >= maxBodyBytes {
		l.sendFrame(frame)
	}
}

// sendFrame sends frame, unless it has no verdict, and empties it.
func (l *relayLink) sendFrame(frame *wire.Frame) {
	if len(frame.Body) == 0 {
		return
	}
	// Hold has checked the backlog, because a loss before the commit would send the nodes to the store too early.
	if frame.Type != store.TypeHold && l.GetBacklogBytes() > maxBacklogBytes {
		l.lossCount++
	} else {
		l.reportTime = time.Time{}
		l.Send(*frame, nil)
	}
	frame.Body = resetBody(frame.Body)
}

// dialStore returns nil after an established link has closed.
func (p *Publisher) dialStore(ctx context.Context, address string) error {
	conn, err := dialMember(ctx, p.endpoint, address, store.Service)
	if err != nil {
		return err
	}
	defer conn.Close()
	return p.runLink(ctx, &relayLink{Caller: wire.NewCaller(conn, nil), address: address}, p.newAnnouncement)
}

// runLink adds link and sends the results of newAnnouncement on it. It returns nil after an established link has closed.
func (p *Publisher) runLink(ctx context.Context, link *relayLink, newAnnouncement func() *pb.Announcement) error {
	var report pb.RelayReport
	callContext, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	if err := link.Call(callContext, store.TypeAnnounce, &pb.Announcement{Origin: p.origin}, &report); err != nil {
		return err
	}
	link.signal = make(chan struct{}, 1)
	defer context.AfterFunc(link.Context(), func() { wakeup.Notify(link.signal) })()
	if !p.addLink(report.RelayId, link) {
		return fmt.Errorf("store %q is already linked under another address", link.Peer.Name)
	}
	defer p.removeLink(report.RelayId, link)
	for link.GetIdleTime() < timing.LinkTimeout {
		announcement := newAnnouncement()
		p.mutex.Lock()
		announcement.RelayId, announcement.IsForwarding = report.RelayId, link == p.forwardingLink
		announcement.LossCount, announcement.IsPaced = announcement.LossCount+link.lossCount, p.isPaced(link, announcement)
		p.mutex.Unlock()
		link.Start(wire.Frame{Type: store.TypeAnnounce}, announcement, func(frame wire.Frame, err error) {
			if reply := (&pb.RelayReport{}); err == nil && link.Parse(frame, reply) == nil {
				link.report.Store(reply)
			}
		})
		link.Flush()
		if !wakeup.Wait(ctx, link.signal, getAnnouncementInterval(announcement)) || link.Context().Err() != nil {
			break
		}
	}
	return nil
}

// isPaced requires p.mutex.
func (p *Publisher) isPaced(link *relayLink, announcement *pb.Announcement) bool {
	if len(p.relays) > maxUnpacedLinks && p.isOnlyFollower() && announcement.Origin == p.origin {
		return true
	}
	report := link.report.Load()
	return len(p.addresses) > maxUnpacedLinks && !link.isHost() && link.Version >= wire.ClusterVersion6 &&
		report != nil && len(report.Versions) == 0 && !slices.Contains(p.logAddresses, link.address)
}

func getAnnouncementInterval(announcement *pb.Announcement) time.Duration {
	if announcement.IsPaced {
		return pacedInterval
	}
	return timing.CommitHeartbeatInterval
}

func (p *Publisher) addLink(relayID uint64, link *relayLink) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.relays[relayID]; previous != nil {
		if !previous.isHost() || !link.isHost() {
			return false
		}
		// The relay has given that connection up.
		previous.Close()
	}
	p.relays[relayID] = link
	p.selectForwardingLink()
	return true
}

func (p *Publisher) removeLink(relayID uint64, link *relayLink) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.relays[relayID] == link {
		delete(p.relays, relayID)
		p.selectForwardingLink()
	}
}

// listLinks returns the links from the relays of hosts, or those to the store processes.
func (p *Publisher) listLinks(isHost bool) (links []*relayLink) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, link := range p.relays {
		if link.isHost() == isHost {
			links = append(links, link)
		}
	}
	return links
}

// sumReports returns the sum of total, which it modifies, and the last reports of links.
func sumReports(total *pb.RelayReport, links []*relayLink) *pb.RelayReport {
	hotKeys := slices.Clone(total.HotKeys)
	for _, link := range links {
		report := link.report.Load()
		hotKeys = append(hotKeys, report.GetHotKeys()...)
		for _, count := range report.GetVersions() {
			total.Versions = addVersionCount(total.Versions, count.MaxVersion, count.Build, count.NodeCount)
		}
	}
	total.HotKeys = activity.MergeHotKeys(hotKeys)
	return total
}

// newAnnouncement shares one status among the links, so that its cost does not grow with the square of their number.
func (p *Publisher) newAnnouncement() *pb.Announcement {
	p.statusMutex.Lock()
	defer p.statusMutex.Unlock()
	if time.Since(p.statusTime) >= maxStatusAge {
		total := sumReports(&pb.RelayReport{}, p.listLinks(false))
		p.status, p.statusTime = p.getStatus(), time.Now()
		p.status.Versions, p.status.HotKeys = total.Versions, total.HotKeys
	}
	return &pb.Announcement{Origin: p.origin, Status: p.status}
}
