package membership

import (
	"context"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// storageRevisionInterval is the least time between two revisions of one topology in a store without nodes.
	storageRevisionInterval = time.Second
	// A process with digests rests for restFactor times the duration of a pass, up to timing.TickInterval, however many
	// changes arrive.
	restFactor = 4
)

// revisionCounter maintains View.Revision.
type revisionCounter struct {
	revision uint64
	// lastTime is when revision last changed, and digestVersion the version of the digestSource at that time.
	lastTime      time.Time
	digestVersion uint64
	// isDue says that the views have changed since lastTime.
	isDue bool
}

// update returns the revision of next, which follows previous. digestVersion covers the reports that are not forwarded.
func (c *revisionCounter) update(previous, next *View, digestVersion uint64, now time.Time) uint64 {
	hasUrgentChange := len(previous.Reports) != len(next.Reports) || len(previous.Lost) != len(next.Lost) ||
		len(previous.replicaLags) != len(next.replicaLags) || previous.GetLeader(0) != next.GetLeader(0)
	for name, report := range next.Reports {
		if old := previous.Reports[name]; old != report {
			hasUrgentChange = hasUrgentChange || old == nil || isUrgent(old, report)
			c.isDue = c.isDue || (report.Time == 0 && report != next.Local)
		}
	}
	c.isDue = c.isDue || hasUrgentChange || digestVersion != c.digestVersion
	interval := PacedReportInterval
	if next.IsStorageOnly() {
		interval = storageRevisionInterval
	} else if hasUrgentChange {
		interval = 0
	}
	if previous.Topology != next.Topology || (c.isDue && now.Sub(c.lastTime) >= interval) {
		*c = revisionCounter{revision: c.revision + 1, lastTime: now, digestVersion: digestVersion}
	}
	return c.revision
}

// HasSameRevision reports whether what was derived from the shards of other, which may be nil, still holds for v.
func (v *View) HasSameRevision(other *View) bool {
	return other != nil && v.Revision != 0 && v.Revision == other.Revision
}

// AwaitNextPass returns when the next view is due, or after a notification on signal. It returns false once ctx has
// ended. The goroutine of BuildView calls it.
func (t *Tracker) AwaitNextPass(ctx context.Context, signal <-chan struct{}) bool {
	view, interval, now := t.GetView(), TickInterval, time.Now()
	if local := view.Local; view.IsStorageOnly() && local.Lag == 0 && !local.IsStopRequested &&
		local.AppliedSequence >= t.GetState().GetSequence() {
		interval = PacedReportInterval
	}
	restEnd := now.Add(min(restFactor*now.Sub(t.passStart), timing.TickInterval))
	if wakeup.WaitUntilTick(ctx, signal, interval); view.Topology.GetUsesDigests() && time.Now().Before(restEnd) {
		wakeup.Sleep(ctx, time.Until(restEnd))
	}
	t.passStart = time.Now()
	return ctx.Err() == nil
}
