package verdict

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/seqkv/seqkv/internal/activity"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/internal/wire"
)

// maxBacklogBytes is the unsent data at which the verdicts for a relay are dropped. Its nodes
// then look their outcomes up in the store.
const maxBacklogBytes = 16 << 20

// Publisher is the sequencer's part of the verdict path. While its node is the holder or the standby
// it has a link to every store process, on which it pushes one frame per batch.
type Publisher struct {
	endpoint  *wire.Endpoint
	origin    uint64
	getStatus func() *pb.SequencerStatus
	tasks     sync.WaitGroup

	mutex    sync.Mutex
	isActive bool
	// addresses are those of the store processes, and stops has one function per running link.
	addresses []string
	stops     map[string]context.CancelFunc
	relays    map[uint64]*relayLink
	// hotKeys is the sum of those of relays.
	hotKeys []*pb.SequencerStatus_HotKey
}

type relayLink struct {
	conn *wire.Conn
	// These are guarded by Publisher.mutex.
	body      []byte
	lossCount uint64
	report    *pb.RelayReport
}

// NewPublisher returns an inactive Publisher for the candidate with origin. getStatus returns a new message.
func NewPublisher(endpoint *wire.Endpoint, origin uint64, getStatus func() *pb.SequencerStatus) *Publisher {
	return &Publisher{
		endpoint: endpoint, origin: origin, getStatus: getStatus,
		stops: make(map[string]context.CancelFunc), relays: make(map[uint64]*relayLink),
	}
}

// ObserveView records the addresses of the store processes.
func (p *Publisher) ObserveView(view *pb.View) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addresses = store.ListAddresses(view)
	p.reconcileLinks()
}

// SetActive opens or closes the links.
func (p *Publisher) SetActive(isActive bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isActive = isActive
	p.reconcileLinks()
}

// Close closes the links and waits for their goroutines.
func (p *Publisher) Close() {
	p.SetActive(false)
	p.tasks.Wait()
}

func (p *Publisher) reconcileLinks() {
	for address, stop := range p.stops {
		if !p.isActive || !slices.Contains(p.addresses, address) {
			stop()
			delete(p.stops, address)
		}
	}
	for _, address := range p.addresses {
		if p.isActive && p.stops[address] == nil {
			var ctx context.Context
			ctx, p.stops[address] = context.WithCancel(context.Background())
			p.tasks.Go(func() {
				redial(ctx, func() error { return p.runLink(ctx, address) }, func(err error) {
					slog.Warn("cannot open the verdict link to a store", "address", address, "error", err)
				})
			})
		}
	}
}

// Publish pushes verdicts, which must be durable, without blocking. It skips those for a relay
// without a link, whose nodes look their outcomes up.
func (p *Publisher) Publish(verdicts []store.Verdict) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, verdict := range verdicts {
		if link := p.relays[verdict.Origin&^subscriptionMask]; link != nil && verdict.Origin&1 == 0 {
			link.body = appendPublication(link.body, verdict)
			if len(link.body) >= maxBodyBytes {
				link.sendBody()
			}
		}
	}
	for _, link := range p.relays {
		if len(link.body) > 0 {
			link.sendBody()
		}
	}
}

func (l *relayLink) sendBody() {
	if l.conn.GetBacklogBytes() > maxBacklogBytes {
		l.lossCount++
	} else {
		l.conn.Send(wire.Frame{Type: store.TypePublish, Body: l.body}, nil)
	}
	l.body = resetBody(l.body)
}

// runLink returns nil after an established link has closed.
func (p *Publisher) runLink(ctx context.Context, address string) error {
	dialContext, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	conn, err := p.endpoint.Dial(dialContext, address, store.Service)
	cancel()
	if err != nil {
		return err
	}
	defer conn.Close()
	link, caller := &relayLink{conn: conn}, wire.NewCaller(conn, nil)
	// Only the handshake compares cluster IDs, and an empty store may join any cluster later.
	if conn.Peer.ClusterId == "" {
		return store.NewNotJoinedError(conn.Peer.Name)
	}
	var report pb.RelayReport
	callContext, cancel := context.WithTimeout(ctx, timing.LinkTimeout)
	defer cancel()
	if err := caller.Call(callContext, store.TypeAnnounce, &pb.Announcement{Origin: p.origin}, &report); err != nil {
		return err
	}
	if !p.addLink(report.RelayId, link) {
		return fmt.Errorf("store %q is already linked under another address", conn.Peer.Name)
	}
	defer p.removeLink(report.RelayId)
	for caller.GetIdleTime() < timing.LinkTimeout {
		caller.Start(wire.Frame{Type: store.TypeAnnounce}, p.newAnnouncement(report.RelayId, link),
			func(frame wire.Frame, err error) {
				if reply := (&pb.RelayReport{}); err == nil && conn.Parse(frame, reply) == nil {
					p.storeReport(link, reply)
				}
			})
		caller.Flush()
		if !wakeup.Wait(ctx, conn.Context().Done(), timing.CommitHeartbeatInterval) || conn.Context().Err() != nil {
			break
		}
	}
	return nil
}

func (p *Publisher) addLink(relayID uint64, link *relayLink) (isAdded bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.relays[relayID] != nil {
		return false
	}
	p.relays[relayID] = link
	return true
}

func (p *Publisher) removeLink(relayID uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.relays, relayID)
	p.mergeHotKeys()
}

func (p *Publisher) storeReport(link *relayLink, report *pb.RelayReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !report.EqualVT(link.report) {
		link.report = report
		p.mergeHotKeys()
	}
}

// mergeHotKeys requires p.mutex.
func (p *Publisher) mergeHotKeys() {
	var hotKeys []*pb.SequencerStatus_HotKey
	for _, relay := range p.relays {
		hotKeys = append(hotKeys, relay.report.GetHotKeys()...)
	}
	p.hotKeys = activity.MergeHotKeys(hotKeys)
}

func (p *Publisher) newAnnouncement(relayID uint64, link *relayLink) *pb.Announcement {
	status := p.getStatus()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status.HotKeys = p.hotKeys
	for _, relay := range p.relays {
		for _, count := range relay.report.GetVersions() {
			status.Versions = addVersionCount(status.Versions, count.MaxVersion, count.Build, count.NodeCount)
		}
	}
	return &pb.Announcement{Origin: p.origin, RelayId: relayID, LossCount: link.lossCount, Status: status}
}
