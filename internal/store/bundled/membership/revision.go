package membership

import (
	"context"
	"hash/crc32"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// storageRevisionInterval is the least time between two revisions of one topology in a store without nodes.
	storageRevisionInterval = time.Second
	// maxRevisionAge limits the time for which anything that affectsShards omits can stay unnoticed.
	maxRevisionAge = 10 * time.Second
	// A process with digests rests for restFactor times the duration of a pass, up to timing.TickInterval, however many
	// changes arrive.
	restFactor = 4
)

// revisionCounter maintains View.Revision.
type revisionCounter struct {
	// first is the first view of the current revision. It was built at startTime, and last compared at checkTime.
	first                *View
	startTime, checkTime time.Time
}

// update sets the revision of next, which is otherwise complete and follows previous. hasSameForwarded says that their
// forwarded reports are identical.
func (c *revisionCounter) update(previous, next *View, hasSameForwarded bool, now time.Time) {
	isChanged := c.first == nil || c.first.Topology != next.Topology || now.Sub(c.startTime) >= maxRevisionAge
	interval := PacedReportInterval
	if next.IsStorageOnly() {
		interval = storageRevisionInterval
	} else if !isChanged && hasSameForwarded {
		isChanged = differ(previous, next, next.plan.direct, isUrgent)
	} else if !isChanged {
		isChanged = differ(previous, next, next.Topology.Processes, isUrgent)
	}
	if !isChanged && now.Sub(c.checkTime) >= interval {
		isChanged, c.checkTime = differ(c.first, next, next.Topology.Processes, affectsShards), now
	}
	if next.Revision = previous.Revision; isChanged {
		next.Revision++
		*c = revisionCounter{first: next, startTime: now, checkTime: now}
	}
}

// differ reports whether two views of one topology differ in their conclusions, or in the report of one of processes.
func differ(
	previous, next *View, processes []*clusterpb.Process, isDifferent func(previous, next *clusterpb.Report) bool,
) bool {
	return len(previous.Lost) != len(next.Lost) || len(previous.replicaLags) != len(next.replicaLags) ||
		!slices.Equal(previous.Leaders, next.Leaders) ||
		slices.ContainsFunc(processes, func(process *clusterpb.Process) bool {
			old, report := previous.Reports[process.Name], next.Reports[process.Name]
			return old != report && (old == nil || report == nil || isDifferent(old, report))
		})
}

// affectsShards reports whether the copies of the sender of next differ from those of previous, or their condition does.
func affectsShards(previous, next *clusterpb.Report) bool {
	return isUrgent(previous, next) || differsBy(previous.Lag, next.Lag, lagTolerance) ||
		previous.TopologyVersion != next.TopologyVersion || IsSlow(previous) != IsSlow(next) ||
		previous.HasSlowTables != next.HasSlowTables || previous.IsDiskFull != next.IsDiskFull ||
		previous.IsDiskExhausted != next.IsDiskExhausted || previous.IsLogIndexFull != next.IsLogIndexFull ||
		differsBy(previous.CpuDelay, next.CpuDelay, queueTolerance) ||
		differsBy(previous.MissDelay, next.MissDelay, queueTolerance) || !previous.Loss.EqualVT(next.Loss) ||
		!slices.EqualFunc(previous.Extents, next.Extents, (*clusterpb.Extent).EqualVT)
}

// HasSameRevision reports whether what was derived from the shards of other, which may be nil, still holds for v.
func (v *View) HasSameRevision(other *View) bool {
	return other != nil && v.Revision != 0 && v.Revision == other.Revision
}

// GetPollInterval returns the period of the loops that wait for a change of the view.
func (v *View) GetPollInterval() time.Duration {
	if v.IsStorageOnly() {
		return PacedReportInterval
	}
	return TickInterval
}

// readPhaseClock returns the time whose multiples of an interval are the ticks of this process. If the ticks of all
// processes coincided, their reports would queue at the log replicas and lengthen the measured round trips.
func (t *Tracker) readPhaseClock(now time.Time) time.Duration {
	return now.Sub(t.startTime) + time.Duration(t.getNameHash())%PacedReportInterval
}

func (t *Tracker) getNameHash() uint32 { return crc32.ChecksumIEEE([]byte(t.config.Endpoint.Name)) }

// AwaitNextPass returns when the next view is due, or after a notification on signal. It returns false once ctx has
// ended. The goroutine of BuildView calls it.
func (t *Tracker) AwaitNextPass(ctx context.Context, signal <-chan struct{}) bool {
	view, now := t.GetView(), time.Now()
	interval := view.GetPollInterval()
	if view.Local.Lag != 0 || view.Local.IsStopRequested || view.Local.AppliedSequence < t.GetState().GetSequence() {
		interval = TickInterval
	}
	restEnd := now.Add(min(restFactor*now.Sub(t.passStart), timing.TickInterval))
	if wakeup.Wait(ctx, signal, interval-t.readPhaseClock(now)%interval); view.Topology.GetUsesDigests() && time.Now().Before(restEnd) {
		wakeup.Sleep(ctx, time.Until(restEnd))
	}
	t.passStart = time.Now()
	return ctx.Err() == nil
}
