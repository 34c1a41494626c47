package health

import (
	"fmt"
	"time"

	"github.com/seqkv/seqkv/internal/timing"
)

// handoverDelay is how long a holder must be slower than another candidate before it hands over.
const handoverDelay = 2 * time.Second

const obstacleRoleIsCause = "the role has returned from a holder that was slow too, so a move would not help"

// Candidate is a process that has a role or could take it.
type Candidate struct {
	Name  string
	Delay time.Duration
	// CPUShare is a result of CPUShareMeter.GetShare, or zero if it is unknown.
	CPUShare uint32
	// Obstacle, if not empty, says why the role cannot move to this process, or for the holder why it cannot leave.
	Obstacle string
}

// isSlowerThan reports whether c has a clearly longer delay than other, or less than shareRatio times its CPU share.
// Neither counts if other is clearly worse in the other respect.
func (c Candidate) isSlowerThan(other Candidate, shareRatio float64) bool {
	return (IsSlower(c.Delay, other.Delay) || hasLessCPU(c.CPUShare, other.CPUShare, shareRatio)) &&
		!IsSlower(other.Delay, c.Delay) && !hasLessCPU(other.CPUShare, c.CPUShare, throttledRatio)
}

// IsDisadvantagedAgainst reports whether a Handover could move a role from c to other.
func (c Candidate) IsDisadvantagedAgainst(other Candidate) bool {
	return c.isSlowerThan(other, disadvantagedRatio)
}

// isFasterThan orders the candidates for a role. Small differences of the CPU share are noise.
func (c Candidate) isFasterThan(other Candidate) bool {
	return c.Delay < other.Delay && !hasLessCPU(c.CPUShare, other.CPUShare, disadvantagedRatio) ||
		other.IsDisadvantagedAgainst(c)
}

// Decision is the result of Handover.Decide. The zero value keeps the role, and has nothing to report.
type Decision struct {
	// Successor is the name of the candidate that should get the role, or "".
	Successor string
	// Reason is set with Successor, and once for each obstacle that blocks a move. The caller logs it.
	Reason string
}

// Handover decides when one process gives up one role. The caller calls Decide while the process has the role
// and ObserveHolder while it has not, several times per second. The zero value is ready to use.
type Handover struct {
	// Backoff is started by the caller once the process has given up the role, or has failed in it.
	Backoff Backoff

	stopwatch
	// slowDuration rises while the holder is slower than a candidate, and otherwise falls, so that one sample of
	// a noisy delay neither starts nor prevents a move.
	slowDuration time.Duration
	// predecessorTime is when another holder was last slower than this process.
	predecessorTime time.Time
	// decisionTime is when Decide last named a successor. isFaultConfirmed says that this process was still slow
	// more than a sampleWindow later, without the role.
	decisionTime     time.Time
	isFaultConfirmed bool
	// holdEnd is the time until which this holder stays because the role itself causes its delay.
	holdEnd          time.Time
	reportedObstacle string
}

// ObserveHolder records the condition of the process that has the role, and that of this one.
func (h *Handover) ObserveHolder(now time.Time, holder, local Candidate) {
	h.lastUpdate = now
	h.resetSlowness()
	if holder.IsDisadvantagedAgainst(local) {
		h.predecessorTime = now
	}
	h.isFaultConfirmed = now.Sub(h.decisionTime) > sampleWindow &&
		(h.isFaultConfirmed || local.IsDisadvantagedAgainst(holder))
}

func (h *Handover) resetSlowness() {
	h.slowDuration, h.holdEnd, h.reportedObstacle = 0, time.Time{}, ""
}

// HasSlowPredecessor reports whether this process has recently got the role from a slower one.
func (h *Handover) HasSlowPredecessor(now time.Time) bool {
	return now.Sub(h.predecessorTime) < timing.Cooldown
}

// isRoleTheCause reports whether this slow holder recovered as soon as it last handed over, and has the role back
// from a holder that was slow too. Only a load does that, such as one that fills the holder's link.
func (h *Handover) isRoleTheCause(now time.Time) bool {
	return h.Backoff.IsActive(now) && !h.isFaultConfirmed && h.HasSlowPredecessor(now)
}

// getShareRatio returns the ratio of CPU shares below which this holder is slow. Which machines are disadvantaged changes
// within minutes, so that starts no move after a recent one, for a time that doubles with each return of the role.
func (h *Handover) getShareRatio(now time.Time) float64 {
	if h.Backoff.IsActive(now) || h.HasSlowPredecessor(now) {
		return throttledRatio
	}
	return disadvantagedRatio
}

// Decide compares holder, which is this process, with the other candidates. It names a successor in each call
// until the role has moved, so the caller may fail and try again.
func (h *Handover) Decide(now time.Time, holder Candidate, candidates []Candidate) Decision {
	elapsed := h.measureElapsed(now)
	best, isSlow := selectFasterCandidate(holder, candidates, h.getShareRatio(now))
	if !isSlow {
		if h.slowDuration -= elapsed; h.slowDuration <= 0 {
			h.resetSlowness()
		}
		return Decision{}
	}
	if h.slowDuration = min(h.slowDuration+elapsed, handoverDelay); h.slowDuration < handoverDelay {
		return Decision{}
	}
	if h.isRoleTheCause(now) {
		h.holdEnd = now.Add(maxBackoff)
	}
	var obstacle string
	switch {
	case holder.Obstacle != "":
		obstacle = holder.Obstacle
	case now.Before(h.holdEnd):
		obstacle = obstacleRoleIsCause
	case best.Obstacle != "":
		obstacle = best.Obstacle
	default:
		h.decisionTime = now
		return Decision{Successor: best.Name, Reason: describeDelays(holder, best)}
	}
	if obstacle == h.reportedObstacle {
		return Decision{}
	}
	h.reportedObstacle = obstacle
	return Decision{Reason: describeDelays(holder, best) + ", but " + obstacle}
}

// selectFasterCandidate returns the fastest of the candidates than which holder is slower. It prefers those
// without an obstacle.
func selectFasterCandidate(holder Candidate, candidates []Candidate, shareRatio float64) (best Candidate, isFound bool) {
	for _, candidate := range candidates {
		isBetter := candidate.isFasterThan(best)
		if isEligible := candidate.Obstacle == ""; isEligible != (best.Obstacle == "") {
			isBetter = isEligible
		}
		if holder.isSlowerThan(candidate, shareRatio) && (!isFound || isBetter) {
			best, isFound = candidate, true
		}
	}
	return best, isFound
}

func describeDelays(holder, other Candidate) string {
	if !IsSlower(holder.Delay, other.Delay) {
		return fmt.Sprintf("the CPU share of %s is %d%%, and that of %s is %d%%",
			holder.Name, holder.CPUShare, other.Name, other.CPUShare)
	}
	return fmt.Sprintf("the delay of %s is %s, and that of %s is %s",
		holder.Name, holder.Delay.Round(time.Microsecond), other.Name, other.Delay.Round(time.Microsecond))
}
