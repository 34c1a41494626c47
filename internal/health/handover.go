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
	// QueueDelay is the part of Delay that load causes. It does not keep the role with a holder that is short of CPU.
	QueueDelay time.Duration
	// MedianDelay includes queues and waits for the CPU, also in a holder.
	MedianDelay time.Duration
	CPUShares   CPUShares
	// IsPreferred selects this candidate among the successors, unless another is clearly faster.
	IsPreferred bool
	// Obstacle, if not empty, says why the role cannot move to this process, or for the holder why it cannot leave.
	Obstacle string
}

// isSlowerThan reports whether c has a clearly longer delay than other, is throttled, or with countsSustained is
// disadvantaged and has a clearly longer median delay. Steal time follows load, so by itself it shows no fault. None of
// that counts if other has a clearly longer delay or is throttled.
func (c Candidate) isSlowerThan(other Candidate, countsSustained bool) bool {
	switch {
	case other.CPUShares.isThrottledAgainst(c.CPUShares):
		return false
	case IsSlower(c.Delay, other.Delay):
		return true
	default:
		return !IsSlower(other.Delay-other.QueueDelay, c.Delay) && (c.CPUShares.isThrottledAgainst(other.CPUShares) ||
			(countsSustained && c.CPUShares.IsDisadvantagedAgainst(other.CPUShares) && IsSlower(c.MedianDelay, other.MedianDelay)))
	}
}

// IsDisadvantagedAgainst reports whether a Handover could move a role from c to other.
func (c Candidate) IsDisadvantagedAgainst(other Candidate) bool { return c.isSlowerThan(other, true) }

// isBetterThan orders the candidates for a role.
func (c Candidate) isBetterThan(other Candidate) bool {
	switch {
	case other.IsDisadvantagedAgainst(c) != c.IsDisadvantagedAgainst(other):
		return other.IsDisadvantagedAgainst(c)
	case c.IsPreferred != other.IsPreferred:
		return c.IsPreferred
	case c.CPUShares.Recent != other.CPUShares.Recent:
		return c.CPUShares.Recent > other.CPUShares.Recent
	default:
		return c.Delay < other.Delay
	}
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
		(h.isFaultConfirmed || local.isSlowerThan(holder, false))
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

// hasRecentMove reports whether this holder has just replaced a slow one, or has the role back within its backoff.
func (h *Handover) hasRecentMove(now time.Time) bool {
	return h.Backoff.IsActive(now) || h.HasSlowPredecessor(now)
}

// Decide compares holder, which is this process, with the other candidates. It names a successor in each call
// until the role has moved, so the caller may fail and try again.
func (h *Handover) Decide(now time.Time, holder Candidate, candidates []Candidate) Decision {
	elapsed := h.measureElapsed(now)
	best, isSlow := selectFasterCandidate(holder, candidates, !h.hasRecentMove(now))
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

// selectFasterCandidate returns the best of the candidates than which holder is slower. It prefers those
// without an obstacle.
func selectFasterCandidate(holder Candidate, candidates []Candidate, countsSustained bool) (best Candidate, isFound bool) {
	for _, candidate := range candidates {
		isBetter := candidate.isBetterThan(best)
		if isEligible := candidate.Obstacle == ""; isEligible != (best.Obstacle == "") {
			isBetter = isEligible
		}
		if holder.isSlowerThan(candidate, countsSustained) && (!isFound || isBetter) {
			best, isFound = candidate, true
		}
	}
	return best, isFound
}

func describeDelays(holder, other Candidate) string {
	if !IsSlower(holder.Delay, other.Delay) {
		return fmt.Sprintf("the CPU share of %s is %d%% (%d%% over %s), and that of %s is %d%% (%d%%)",
			holder.Name, holder.CPUShares.Recent, holder.CPUShares.Sustained, sustainedWindow,
			other.Name, other.CPUShares.Recent, other.CPUShares.Sustained)
	}
	return fmt.Sprintf("the delay of %s is %s, and that of %s is %s",
		holder.Name, holder.Delay.Round(time.Microsecond), other.Name, other.Delay.Round(time.Microsecond))
}
