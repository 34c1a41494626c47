package membership

import (
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/timing"
)

// cutOffDelay is how long a peer must reach something that this process does not.
const cutOffDelay = timing.ElectionGrace

// cutOffTimer measures for how long this process has lacked links that a peer has.
type cutOffTimer struct {
	lastUpdate time.Time
	duration   time.Duration
}

func (t *cutOffTimer) update(now time.Time, isCutOff bool) {
	// The limit keeps a pause of this process, after which its peers return one by one, from counting.
	t.duration, t.lastUpdate = t.duration+min(now.Sub(t.lastUpdate), timing.ResponseTimeout), now
	if !isCutOff {
		t.duration = 0
	}
}

func (t *cutOffTimer) hasExpired() bool { return t.duration > cutOffDelay }

// isCutOffFromQueue reports whether this process reaches no leader for its entries, although a peer is ready.
func (v *View) isCutOffFromQueue() bool {
	for _, report := range v.Reports {
		if report != v.Local && IsReady(report) {
			return !v.IsLive(v.QueueLeader.Name)
		}
	}
	return false
}

// getNodePenalty returns the penalty by which the nodes of this process order the process with name.
func (v *View) getNodePenalty(name string) uint32 {
	if v.Local.GetPenalty() == health.MaxPenalty && !IsReady(v.Reports[name]) {
		// A node tries only its first choice, and would stay here if that refused it.
		return health.MaxPenalty
	}
	return v.Reports[name].GetPenalty()
}
