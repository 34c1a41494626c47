package loadgen

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// slowLatency is the stall that players notice.
const slowLatency = 100 * time.Millisecond

// Measurement accumulates the records of one offered rate. Latencies cover the transactions whose
// intended start is from Start up to End. Throughput covers those that finished in that time.
type Measurement struct {
	Rate  float64 `json:"rate"`
	Start Time    `json:"start"`
	End   Time    `json:"end"`

	Latencies Latencies `json:"latencies"`
	Lateness  Histogram `json:"lateness"`
	// Small and Large divide Latencies by TagLarge.
	Small SizeClass `json:"small"`
	Large SizeClass `json:"large"`
	// Related and Unrelated divide Latencies by TagUnrelated.
	Related   SizeClass `json:"related"`
	Unrelated SizeClass `json:"unrelated"`
	// InBurst has the transactions that arrived in a burst of the first schedule.
	InBurst SizeClass `json:"in_burst"`
	// StateCounts is indexed by State.
	StateCounts [StateDropped + 1]int64 `json:"state_counts"`
	// FinishedCount counts successes by their end.
	FinishedCount int64 `json:"finished_count"`
	SlowCount     int64 `json:"slow_count"`
	// ExcludedCount counts the transactions of workers that were killed, paused or partitioned.
	ExcludedCount int64     `json:"excluded_count"`
	AttemptCount  int64     `json:"attempt_count"`
	ConflictCount int64     `json:"conflict_count"`
	Intervals     Intervals `json:"intervals"`

	// Counters is the growth of the targets' metrics, warm-up included.
	Counters map[string]float64 `json:"counters"`
	// Errors has one example per State name, warm-up included.
	Errors map[string]string `json:"errors"`

	burst    Burst
	phases   []*Phase
	timeline timeline
}

// SizeClass has a part of the transactions of a Measurement, such as the large ones.
type SizeClass struct {
	Latencies   Latencies `json:"latencies"`
	MaxAttempts uint32    `json:"max_attempts"`
}

func (c *SizeClass) add(record *Record) {
	c.Latencies.add(record)
	c.MaxAttempts = max(c.MaxAttempts, uint32(record.Attempts))
}

func (c *SizeClass) merge(other *SizeClass) {
	c.Latencies.merge(&other.Latencies)
	c.MaxAttempts = max(c.MaxAttempts, other.MaxAttempts)
}

// Phase has the transactions that finished from Start until the next phase began. Attribution by
// the end makes a fault's phase include the transactions that were in flight at the fault.
type Phase struct {
	Start     Time
	Latencies Latencies
	// Admitted has the transactions that were neither refused nor dropped in the end, from their last submission.
	Admitted Latencies
	// LongestWithoutRetry separates the stall of the service from the conflicts that follow it.
	LongestWithoutRetry time.Duration
	// LongestFirstAttempt also covers the first attempts of the transactions that retried.
	LongestFirstAttempt time.Duration
	// SlowCount is the number of transactions that failed or took more than slowLatency.
	SlowCount int64
	// Intervals count from Start.
	Intervals Intervals
}

func (p *Phase) addAdmitted(record Record) {
	if record.Tag&TagResubmitted != 0 {
		record.Start = record.Start.Add(record.getLateness())
	}
	if record.State != StateRefused && record.State != StateDropped {
		p.Admitted.add(&record)
	}
}

func newMeasurement(rate float64, start, end Time) *Measurement {
	return &Measurement{
		Rate: rate, Start: start, End: end,
		Latencies: newLatencies(fineDigits),
		Small:     SizeClass{Latencies: newLatencies(fineDigits)},
		Large:     SizeClass{Latencies: newLatencies(fineDigits)},
		Related:   SizeClass{Latencies: newLatencies(fineDigits)},
		Unrelated: SizeClass{Latencies: newLatencies(fineDigits)},
		InBurst:   SizeClass{Latencies: newLatencies(fineDigits)},
		Lateness:  newHistogram(coarseDigits),
		Counters:  map[string]float64{},
		Errors:    map[string]string{},
		timeline:  timeline{},
	}
}

// BeginPhase starts a phase at start, which must not be in the past.
func (m *Measurement) BeginPhase(start Time) *Phase {
	phase := &Phase{Start: start, Latencies: newLatencies(fineDigits), Admitted: newLatencies(fineDigits)}
	m.phases = append(m.phases, phase)
	return phase
}

func (m *Measurement) contains(moment Time) bool { return m.Start <= moment && moment < m.End }

// GetInterval returns the interval that includes moment, which must not be before Start.
func (m *Measurement) GetInterval(moment Time) *Interval {
	return m.Intervals.getOrCreate(moment.Sub(m.Start))
}

func (m *Measurement) add(record *Record, isExcluded bool) {
	if record.State.IsSuccess() && m.contains(record.End) {
		m.FinishedCount++
		m.GetInterval(record.End).FinishedCount++
	}
	if !m.contains(record.Start) {
		return
	}
	if isExcluded {
		m.ExcludedCount++
		return
	}
	m.StateCounts[min(record.State, StateDropped)]++
	m.Latencies.add(record)
	class := &m.Small
	if record.Tag&TagLarge != 0 {
		class = &m.Large
	}
	class.add(record)
	if class = &m.Related; record.Tag&TagUnrelated != 0 {
		class = &m.Unrelated
	}
	class.add(record)
	if factor, _ := m.burst.getFactor(record.Start); factor != 1 {
		m.InBurst.add(record)
	}
	m.GetInterval(record.Start).add(record)
	slowCount := record.getSlowCount()
	m.SlowCount += slowCount
	for _, phase := range slices.Backward(m.phases) {
		if phase.Start <= record.End {
			phase.Latencies.add(record)
			phase.addAdmitted(*record)
			phase.Intervals.getOrCreate(record.End.Sub(phase.Start)).add(record)
			phase.SlowCount += slowCount
			phase.LongestFirstAttempt = max(phase.LongestFirstAttempt, record.getFirstAttempt())
			if record.Attempts <= 1 {
				phase.LongestWithoutRetry = max(phase.LongestWithoutRetry, record.End.Sub(record.Start))
			}
			break
		}
	}
	if record.State != StateDropped && record.Tag&TagResubmitted == 0 {
		m.Lateness.add(record.getLateness())
	}
	m.AttemptCount += int64(record.Attempts)
	if record.State == StateGivenUp {
		m.ConflictCount += int64(record.Attempts)
	} else if record.Attempts > 1 {
		m.ConflictCount += int64(record.Attempts - 1)
	}
}

// getSlowCount returns 1 if r failed or took more than slowLatency, and otherwise 0.
func (r *Record) getSlowCount() int64 {
	if !r.State.IsSuccess() || r.End.Sub(r.Start) > slowLatency {
		return 1
	}
	return 0
}

// Validate checks a Measurement that was decoded from JSON.
func (m *Measurement) Validate() error {
	if m == nil || m.Latencies.Successes.values == nil || m.Lateness.values == nil || m.Counters == nil ||
		m.Errors == nil ||
		slices.ContainsFunc(m.Intervals, func(i *Interval) bool {
			return i == nil || i.Latencies.Successes.values == nil
		}) {
		return errors.New("measurement is incomplete")
	}
	// A recording of an earlier release has no size classes, and no Interval.Online.
	for _, class := range []*SizeClass{&m.Small, &m.Large, &m.Related, &m.Unrelated, &m.InBurst} {
		if class.Latencies.Successes.values == nil {
			class.Latencies = newLatencies(fineDigits)
		}
	}
	for _, interval := range m.Intervals {
		if interval.Online.Successes.values == nil {
			interval.Online = newLatencies(coarseDigits)
			interval.Online.merge(&interval.Latencies)
		}
	}
	if m.End <= m.Start {
		return fmt.Errorf("measurement ends at %d, expected after its start at %d", m.End, m.Start)
	}
	return nil
}

// Merge adds the measurement that another worker pool made over the same period.
func (m *Measurement) Merge(other *Measurement) error {
	if m.Start != other.Start || m.End != other.End {
		return fmt.Errorf("measurement covers %d to %d, expected %d to %d", other.Start, other.End, m.Start, m.End)
	}
	m.Rate += other.Rate
	m.Latencies.merge(&other.Latencies)
	m.Small.merge(&other.Small)
	m.Large.merge(&other.Large)
	m.Related.merge(&other.Related)
	m.Unrelated.merge(&other.Unrelated)
	m.InBurst.merge(&other.InBurst)
	m.Lateness.values.Merge(other.Lateness.values)
	for state, count := range other.StateCounts {
		m.StateCounts[state] += count
	}
	m.FinishedCount += other.FinishedCount
	m.SlowCount += other.SlowCount
	m.ExcludedCount += other.ExcludedCount
	m.AttemptCount += other.AttemptCount
	m.ConflictCount += other.ConflictCount
	for index, interval := range other.Intervals {
		m.Intervals.getOrCreate(time.Duration(index) * IntervalLength).merge(interval)
	}
	for name, value := range other.Counters {
		m.Counters[name] += value
	}
	maps.Copy(m.Errors, other.Errors)
	return nil
}
