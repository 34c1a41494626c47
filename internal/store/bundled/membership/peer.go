package membership

import (
	"context"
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
}

// Peer is the connections to one other store process.
type Peer struct {
	Address string
	stop    context.CancelFunc
	// links is nil while the peer is disconnected.
	links atomic.Pointer[[linkCount]*wire.Caller]
	// report stays set after the peer disconnects.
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

// GetLink returns nil if p is nil or disconnected.
func (p *Peer) GetLink(kind LinkKind) *wire.Caller {
	if p == nil {
		return nil
	}
	if links := p.links.Load(); links != nil {
		return links[kind]
	}
	return nil
}

// GetRoundTrip returns the round-trip time that the last handshakes measured.
func (p *Peer) GetRoundTrip() time.Duration { return time.Duration(p.roundTrip.Load()) }

func (p *Peer) SetRoundTrip(roundTrip time.Duration) { p.roundTrip.Store(int64(roundTrip)) }

// SetReport records that report has just arrived from p.
func (p *Peer) SetReport(report *clusterpb.Report) {
	p.report.Store(&receivedReport{Report: report, time: time.Now()})
}

// GetName returns "" until p has sent a report.
func (p *Peer) GetName() string {
	if report := p.report.Load(); report != nil {
		return report.Name
	}
	return ""
}

// isLive reports whether p is connected and has reported within timing.StallTimeout.
func (p *Peer) isLive() bool {
	report := p.report.Load()
	return report != nil && p.links.Load() != nil && time.Since(report.time) < timing.StallTimeout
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
