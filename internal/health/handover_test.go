package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// decideFor returns the decisions with a reason, up to the first with a successor.
func decideFor(h *Handover, now *time.Time, duration time.Duration, holder Candidate, others ...Candidate) []Decision {
	var decisions []Decision
	for end := now.Add(duration); now.Before(end); {
		*now = now.Add(tickInterval)
		if decision := h.Decide(*now, holder, others); decision.Reason != "" {
			if decisions = append(decisions, decision); decision.Successor != "" {
				break
			}
		}
	}
	return decisions
}

func TestHandoverSelectsSuccessorOrReportsObstacleOnce(t *testing.T) {
	slow, fast := Candidate{Name: "slow", Delay: slowDelay}, Candidate{Name: "fast", Delay: time.Millisecond}
	unready := Candidate{Name: "unready", Delay: fastDelay, Obstacle: "it is not ready"}
	for name, test := range map[string]struct {
		holder   Candidate
		others   []Candidate
		expected []Decision
	}{
		"all are slow":  {slow, []Candidate{{Delay: slowDelay / 2}, slow}, nil},
		"unknown delay": {slow, []Candidate{{Name: "new"}}, nil},
		"small margin":  {Candidate{Delay: slowMargin}, []Candidate{fast}, nil},
		"fastest without an obstacle": {
			slow, []Candidate{{Delay: 2 * fast.Delay}, unready, fast, {Delay: 3 * fast.Delay}},
			[]Decision{{"fast", "the delay of slow is 50ms, and that of fast is 1ms"}},
		},
		"obstacle of the successor": {
			slow, []Candidate{unready},
			[]Decision{{"", "the delay of slow is 50ms, and that of unready is 200µs, but it is not ready"}},
		},
		"obstacle of the holder": {
			Candidate{Name: "slow", Delay: slowDelay, Obstacle: "it is busy"}, []Candidate{fast},
			[]Decision{{"", "the delay of slow is 50ms, and that of fast is 1ms, but it is busy"}},
		},
	} {
		actual := decideFor(&Handover{}, new(time.Now()), time.Minute, test.holder, test.others...)
		require.Equal(t, test.expected, actual, name)
	}
}

func TestHandoverNeedsLastingDelay(t *testing.T) {
	h, now := &Handover{}, time.Now()
	slow, fast := Candidate{Name: "slow", Delay: slowDelay}, Candidate{Name: "fast", Delay: fastDelay}
	h.ObserveHolder(now, Candidate{}, Candidate{})
	for range 10 {
		require.Empty(t, decideFor(h, &now, handoverDelay-tickInterval, slow, fast))
		require.Empty(t, decideFor(h, &now, handoverDelay, fast, fast))
	}
	now = now.Add(time.Minute)
	require.Empty(t, decideFor(h, &now, handoverDelay/2, slow, fast), "a pause of the process must not count")
	require.Empty(t, decideFor(h, &now, tickInterval, fast, fast))
	require.NotEmpty(t, decideFor(h, &now, handoverDelay/2, slow, fast), "one short delay must not restart the wait")
}
