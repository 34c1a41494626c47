package loadgen

import "time"

const (
	// IntervalLength is the resolution of the time series.
	IntervalLength = time.Second
	// PeriodLength is the time over which the p99 of a long measurement is judged.
	PeriodLength       = 10 * IntervalLength
	intervalsPerPeriod = int(PeriodLength / IntervalLength)
)

// Interval is one second of a Measurement or a Phase, or several that were merged.
type Interval struct {
	Latencies Latencies `json:"latencies"`
	// Online has the transactions without TagNewPlayer.
	Online        Latencies `json:"online"`
	FinishedCount int64     `json:"finished_count"`
	// LongestFirstAttempt and SlowCount are defined as in Phase.
	LongestFirstAttempt time.Duration `json:"longest_first_attempt,omitempty"`
	SlowCount           int64         `json:"slow_count,omitempty"`
}

func newInterval() *Interval {
	return &Interval{Latencies: newLatencies(coarseDigits), Online: newLatencies(coarseDigits)}
}

func (i *Interval) add(record *Record) {
	i.Latencies.add(record)
	i.LongestFirstAttempt = max(i.LongestFirstAttempt, record.getFirstAttempt())
	i.SlowCount += record.getSlowCount()
	if record.Tag&TagNewPlayer == 0 {
		i.Online.add(record)
	}
}

func (i *Interval) merge(other *Interval) {
	i.Latencies.merge(&other.Latencies)
	i.Online.merge(&other.Online)
	i.FinishedCount += other.FinishedCount
	i.LongestFirstAttempt = max(i.LongestFirstAttempt, other.LongestFirstAttempt)
	i.SlowCount += other.SlowCount
}

// GetOnlineP99 returns the p99 of Online in milliseconds, or zero if no transaction had TagNewPlayer.
func (i *Interval) GetOnlineP99() float64 {
	if i.Online.GetSuccessCount() == i.Latencies.GetSuccessCount() && i.Online.FailedCount == i.Latencies.FailedCount {
		return 0
	}
	return ToMilliseconds(i.Online.GetQuantile(0.99))
}

// Intervals is a time series.
type Intervals []*Interval

// getOrCreate returns the interval that includes offset, which must not be negative.
func (s *Intervals) getOrCreate(offset time.Duration) *Interval {
	index := int(offset / IntervalLength)
	for len(*s) <= index {
		*s = append(*s, newInterval())
	}
	return (*s)[index]
}

// Slice returns the intervals with indexes from first up to end, as far as they exist.
func (s Intervals) Slice(first, end int) Intervals { return s[min(first, len(s)):min(end, len(s))] }

// Merge returns the sum of s.
func (s Intervals) Merge() *Interval {
	merged := newInterval()
	for _, interval := range s {
		merged.merge(interval)
	}
	return merged
}

// getPeriods summarizes each PeriodLength. The last period overlaps the previous one rather than being shorter,
// because the p99 of few transactions is noise.
func (s Intervals) getPeriods() (periods []IntervalResult) {
	for index := 0; index < len(s); index += intervalsPerPeriod {
		first := max(min(index, len(s)-intervalsPerPeriod), 0)
		periods = append(periods, s.Slice(first, first+intervalsPerPeriod).Merge().GetResult(first))
	}
	return periods
}

// WorstPeriod has the highest IntervalResult.P99 and IntervalResult.OnlineP99 of any period.
type WorstPeriod struct {
	WorstP99       float64 `json:"worst_10s_p99_ms"`
	WorstOnlineP99 float64 `json:"worst_10s_online_p99_ms,omitempty"`
}

// GetWorstPeriod divides s into periods from its start.
func (s Intervals) GetWorstPeriod() (worst WorstPeriod) {
	for _, period := range s.getPeriods() {
		worst = WorstPeriod{max(worst.WorstP99, period.P99), max(worst.WorstOnlineP99, period.OnlineP99)}
	}
	return worst
}
