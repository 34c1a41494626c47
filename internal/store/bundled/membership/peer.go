package membership

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// LinkKind selects one of the connections to a peer. They are separate so that batches, lease
// updates and barriers never wait behind entries or rows.
type LinkKind int

const (
	LinkControl LinkKind = iota
	LinkEnqueue
	LinkRead
	linkCount
)

type receivedReport struct {
	*clusterpb.Report
	time time.Time
	// digest is nil unless the sender forwards reports.
	digest digestTable
}

// Peer is the connections to one other store process.
type Peer struct {
	Address string
	ctx     context.Context
	stop    context.CancelFunc

	// These belong to the goroutine of ConnectPeers. unsubscribe is nil without a subscription, and isSeed says that it
	// is a subscriptionSeed. Until forwardingEnd, the digests still count for a new neighbor.
	unsubscribe   context.CancelFunc
	isSeed        bool
	forwardingEnd time.Time

	name atomic.Pointer[string]
	// links are those of the subscription, and nil while that is disconnected.
	links    atomic.Pointer[[linkCount]*wire.Caller]
	readLink readLink
	// report is the last one of the subscription, and stays set after that disconnects.
	report atomic.Pointer[receivedReport]
	// proposal is the last topology that the peer has sent while this process had no cluster ID.
	proposal atomic.Pointer[clusterpb.Topology]
	// roundTrip is the round-trip time, in nanoseconds, as measured by the last handshakes.
	roundTrip atomic.Int64
	// delay and medianDelay are the last results of the roundTripMeter, in nanoseconds.
	delay, medianDelay atomic.Int64
	// suspectUntil is the end of the time in which requests avoid the peer because it left one unanswered.
	suspectUntil atomic.Pointer[time.Time]
}

// GetLink returns nil if p is nil or disconnected. A peer that is no neighbor has only LinkRead. A call for that dials it
// if necessary, and has its liveness verified.
func (p *Peer) GetLink(kind LinkKind) *wire.Caller {
	if p == nil {
		return nil
	}
	if links := p.links.Load(); links != nil {
		return links[kind]
	} else if kind == LinkRead {
		return p.readLink.use()
	}
	return nil
}

// GetRoundTrip returns the round-trip time that the last handshakes measured.
func (p *Peer) GetRoundTrip() time.Duration { return time.Duration(p.roundTrip.Load()) }

func (p *Peer) SetRoundTrip(roundTrip time.Duration) { p.roundTrip.Store(int64(roundTrip)) }

// SetReport records that report has just arrived from p.
func (p *Peer) SetReport(report *clusterpb.Report) { p.setReport(report, nil) }

func (p *Peer) setReport(report *clusterpb.Report, digest digestTable) {
	if p.GetName() != report.Name {
		p.name.Store(new(strings.Clone(report.Name)))
	}
	p.report.Store(&receivedReport{Report: report, time: time.Now(), digest: digest})
}

// GetName returns "" until p has been live.
func (p *Peer) GetName() string {
	if name := p.name.Load(); name != nil {
		return *name
	}
	return ""
}

// isLive reports whether the subscription is connected and has a report within timing.StallTimeout, plus the pacing.
func (p *Peer) isLive() bool {
	report := p.report.Load()
	return report != nil && p.links.Load() != nil &&
		time.Since(report.time) < timing.StallTimeout+getReportInterval(report.IsPaced)-timing.HeartbeatInterval
}

// MarkSuspect makes requests avoid p for as long as a silent peer takes to be no longer live.
func (p *Peer) MarkSuspect() {
	p.suspectUntil.Store(new(time.Now().Add(timing.StallTimeout + TickInterval)))
}

// IsSuspect accepts nil, which is this process.
func (p *Peer) IsSuspect(now time.Time) bool {
	if p == nil {
		return false
	}
	until := p.suspectUntil.Load()
	return until != nil && now.Before(*until)
}

// IsSilent reports whether p, which may be nil, is connected but has stopped answering, as a paused process has.
func (p *Peer) IsSilent() bool {
	return p.GetLink(LinkControl) != nil && (!p.isLive() || p.IsSuspect(time.Now()))
}
