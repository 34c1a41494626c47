package membership

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wire"
)

// A path that drops large packets stops LinkEnqueue, while reports still pass on LinkControl. The leader cannot notice
// entries that never arrive, so the senders report it. See journal/bugs/stalled-leader.md.

const (
	// linkStallTimeout is the silence after a ping from which LinkEnqueue of a live peer counts as stalled.
	linkStallTimeout = 1500 * time.Millisecond
	// linkResetTimeout is the silence after which the links are dialed again, because TCP's backoff outlasts the fault.
	linkResetTimeout = 15 * time.Second
	// paddedPingBytes exceeds a jumbo frame.
	paddedPingBytes = 10 << 10
)

// stallDetector watches LinkEnqueue of one peer, for the lifetime of that link.
type stallDetector struct {
	link *wire.Caller

	isPingPending            atomic.Bool
	lastUpdate, lastPingTime time.Time
	silence                  time.Duration
	// isUnverified says that the previous link to the peer stalled, and that no padded ping has passed since.
	isUnverified atomic.Bool
}

// findStalledPeers returns View.stalledPeers for v, which has its peers and reports.
func (t *Tracker) findStalledPeers(v *View, now time.Time) (names []string) {
	if v.IsStorageOnly() {
		return nil
	}
	previous, suspected := t.stallDetectors, []string{t.findStalledSequencer(v.Local, now)}
	for _, report := range v.Reports {
		suspected = append(suspected, report.StalledPeers...)
	}
	if last := t.GetView(); t.observer != nil && len(last.stalledPeers) > 0 {
		// The fault may be at this host, and trying one partition after another would take too long.
		for _, leader := range last.Leaders {
			suspected = append(suspected, leader.Name)
		}
	}
	t.stallDetectors = make(map[*wire.Caller]*stallDetector, len(previous))
	for _, process := range v.plan.direct {
		name, link := process.Name, v.Peers[process.Name].GetLink(LinkEnqueue)
		if link == nil || process.IsStorageOnly {
			continue
		}
		detector := previous[link]
		if detector == nil {
			detector = &stallDetector{link: link}
			detector.isUnverified.Store(t.observer != nil && t.observer.wasStalled[name])
		}
		t.stallDetectors[link] = detector
		detector.update(v, name, name == t.GetView().QueueLeader.Name, slices.Contains(suspected, name), now)
		if detector.isStalled() {
			names = append(names, name)
		}
		if t.observer != nil {
			t.observer.wasStalled[name] = detector.isStalled()
		}
	}
	return names
}

// drainProgress is the number of consumed entries of a partition, and the last time at which none waited or it grew.
type drainProgress struct {
	cursor uint64
	time   time.Time
}

// findStalledSequencer returns the name of the sequencer if it does not consume the entries of a replica in local, and
// otherwise "". Those entries may not reach it.
func (t *Tracker) findStalledSequencer(local *clusterpb.Report, now time.Time) (name string) {
	state := t.GetState()
	if state == nil {
		return ""
	}
	for _, replica := range local.Replicas {
		progress, cursor := &t.drains[replica.Partition], store.GetCursor(state, replica.Partition)
		if replica.QueueDepth == 0 || cursor != progress.cursor {
			*progress = drainProgress{cursor: cursor, time: now}
		} else if now.Sub(progress.time) >= timing.StallTimeout {
			name = state.Holder.GetCandidate().GetName()
		}
	}
	return name
}

// update pings the peer with name if it gets the entries of this process and is silent, or if isSuspected: it is the
// sequencer and does not consume them, or another process reports it.
func (d *stallDetector) update(view *View, name string, isQueueLeader, isSuspected bool, now time.Time) {
	isIdle := d.link.GetIdleTime() >= timing.ResponseTimeout
	if d.isPingPending.Load() && isIdle && (view.IsLive(name) || d.isStalled()) {
		// The limit keeps a pause of this process from counting.
		d.silence += min(now.Sub(d.lastUpdate), timing.HeartbeatInterval)
	} else {
		d.silence = 0
	}
	d.lastUpdate = now
	switch {
	case d.silence >= linkResetTimeout:
		d.link.Close()
	case d.isPingPending.Load() || time.Since(d.lastPingTime) < timing.StallTimeout:
	case isSuspected || d.isUnverified.Load():
		d.sendPing(make([]byte, paddedPingBytes))
	case isIdle && isQueueLeader:
		d.sendPing(nil)
	}
}

func (d *stallDetector) sendPing(padding []byte) {
	d.lastPingTime = time.Now()
	d.isPingPending.Store(true)
	d.link.Start(wire.Frame{Type: wire.TypePing, Body: padding}, nil, func(_ wire.Frame, err error) {
		if err == nil {
			d.isUnverified.Store(false)
		}
		d.isPingPending.Store(false)
	})
	d.link.Flush()
}

func (d *stallDetector) isStalled() bool {
	return d.silence >= linkStallTimeout || d.isUnverified.Load()
}

// isStalled reports whether the entries that this process forwards do not reach the peer with name.
func (v *View) isStalled(name string) bool { return slices.Contains(v.stalledPeers, name) }

// IsQueueLeaderStalled reports whether the entries of this process do not reach QueueLeader, which then has no substitute.
func (v *View) IsQueueLeaderStalled() bool { return v.isStalled(v.QueueLeader.Name) }

// countStalledSenders also returns the number of live processes that could forward entries.
func (v *View) countStalledSenders(name string) (count, senderCount int) {
	for sender, report := range v.Reports {
		if slices.Contains(report.GetStalledPeers(), name) {
			count++
		}
		if !v.plan.getProcess(sender).GetIsStorageOnly() {
			senderCount++
		}
	}
	return count, senderCount
}

// IsUnableToReceive reports whether most of the other live processes, and at least two, cannot forward entries to the
// process with name. One alone may have the fault itself.
func (v *View) IsUnableToReceive(name string) bool {
	count, senderCount := v.countStalledSenders(name)
	return count >= 2 && 2*count > senderCount-1
}
