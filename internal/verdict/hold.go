package verdict

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// Among three replicas of the commit log, a follower knows of a commit one hop before the leader. So the sequencer sends
// the verdicts of a batch when it has decided them, and each relay holds them until anyone reports that batch committed.
// The followers report to the relays that the batch names. The sequencer's own report shares the packet of its next
// verdicts.
//
// This file has the senders' part, and held.go the relay's. See journal/any-majority.md.

const (
	// maxPairedReplicas is the largest commit log in which a follower and the leader are a quorum.
	maxPairedReplicas = 3
	// maxReportDelay is the time for which the sequencer's report waits for another frame.
	maxReportDelay = timing.TickInterval
)

// holdState is the part of a relayLink for held verdicts.
type holdState struct {
	// heldPositions are the unreleased batches of one epoch whose verdicts were sent on the link.
	heldPositions []store.CommitPosition
	// declinedPosition is the last batch whose verdicts the link did not take.
	declinedPosition store.CommitPosition
	// reportTime is when the first report was written that has not been flushed, or zero.
	reportTime time.Time
}

// hasEarlyReports reports whether followers learn of commits first in the cluster of view.
func hasEarlyReports(view *pb.View) bool {
	count := len(view.GetLogAddresses())
	return count > 1 && count <= maxPairedReplicas && view.GetState().GetClusterVersion() >= wire.ClusterVersion6
}

// TagRelays sets batch.RelayTags for verdicts, and reports whether they should be passed to Hold. It takes no lock.
func (p *Publisher) TagRelays(batch *pb.Batch, verdicts []store.Verdict) bool {
	if !p.isReporting.Load() {
		return false
	}
	for index, verdict := range verdicts {
		if tag := store.GetRelayTag(verdict.Origin); index == 0 || tag != store.GetRelayTag(verdicts[index-1].Origin) {
			batch.RelayTags = store.AddRelayTag(batch.RelayTags, tag)
		}
	}
	return len(verdicts) > 0
}

// Hold sends the verdicts of the batch at position, which need not be committed, without blocking.
func (p *Publisher) Hold(position store.CommitPosition, verdicts []store.Verdict) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, verdict := range verdicts {
		link := p.findLink(verdict)
		if link == nil || !link.admitHeld(position) {
			continue
		}
		if len(link.published.Body) == 0 {
			link.published.Type, link.published.Body = store.TypeHold, position.AppendTo(link.published.Body)
		}
		verdict.Origin &= subscriptionMask
		if link.published.Body = appendPublication(link.published.Body, verdict); len(link.published.Body) >= maxBodyBytes {
			link.sendFrame(&link.published)
		}
	}
	for _, link := range p.relays {
		link.sendFrame(&link.published)
	}
}

// admitHeld reports whether l takes the verdicts at position. If it takes the first, it takes all.
func (l *relayLink) admitHeld(position store.CommitPosition) bool {
	count := len(l.heldPositions)
	if count > 0 && l.heldPositions[count-1] == position {
		return true
	}
	if l.declinedPosition == position || l.Version < wire.ClusterVersion6 || l.GetBacklogBytes() > 0 {
		l.declinedPosition = position
		return false
	}
	if count > 0 && !l.heldPositions[0].HasSameEpoch(position) {
		l.heldPositions = nil
	}
	l.heldPositions = append(l.heldPositions, position)
	return true
}

// Release is Publish for the arguments of an earlier Hold, whose batch is committed.
func (p *Publisher) Release(position store.CommitPosition, verdicts []store.Verdict) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isHeld := func(link *relayLink) bool {
		return link != nil && len(link.heldPositions) > 0 && link.heldPositions[0] == position
	}
	p.publishLocked(slices.DeleteFunc(verdicts, func(verdict store.Verdict) bool { return isHeld(p.findLink(verdict)) }))
	report, now := newReportFrame(position), time.Now()
	for _, link := range p.relays {
		if !isHeld(link) {
			continue
		}
		link.Write(report, nil)
		if link.heldPositions = slices.Delete(link.heldPositions, 0, 1); link.reportTime.IsZero() {
			link.reportTime = now
		}
		if !p.isFlushScheduled {
			p.isFlushScheduled = true
			time.AfterFunc(maxReportDelay, p.flushReports)
		}
	}
}

func newReportFrame(position store.CommitPosition) wire.Frame {
	return wire.Frame{Type: store.TypeCommitted, Body: position.AppendTo(nil)}
}

// flushReports sends the reports that have waited for maxReportDelay, and schedules itself for the others.
func (p *Publisher) flushReports() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isFlushScheduled = false
	nextDelay := maxReportDelay
	for _, link := range p.relays {
		if link.reportTime.IsZero() {
			continue
		}
		if delay := maxReportDelay - time.Since(link.reportTime); delay > 0 {
			p.isFlushScheduled, nextDelay = true, min(nextDelay, delay)
		} else {
			link.reportTime = time.Time{}
			link.Flush()
		}
	}
	if p.isFlushScheduled {
		time.AfterFunc(nextDelay, p.flushReports)
	}
}

// ReportCommit tells the relays of report, except those that have a replica of their own. A lost report costs only time.
func (p *Publisher) ReportCommit(report store.CommitReport) {
	if report.IsLeader {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	frame := newReportFrame(report.Position)
	for relayID, link := range p.relays {
		if _, isNamed := slices.BinarySearch(report.RelayTags, store.GetRelayTag(relayID)); isNamed &&
			link.Version >= wire.ClusterVersion6 && link.GetBacklogBytes() == 0 && !slices.Contains(p.logAddresses, link.address) {
			link.Send(frame, nil)
		}
	}
}
