package loadgen

import (
	"fmt"
	"math"
	"time"
)

// A rate is sustained if p99 is under LatencyLimit and at most maxFailedFraction fail.
const (
	LatencyLimit      = 50 * time.Millisecond
	maxFailedFraction = 0.001
)

// Result summarizes a Measurement. docs/internals/benchmarking.md defines the fields.
type Result struct {
	Rate                 float64            `json:"rate"`
	DurationSeconds      float64            `json:"duration_s"`
	CommittedPerSecond   float64            `json:"committed_per_second"`
	P50                  float64            `json:"p50_ms"`
	P99                  float64            `json:"p99_ms"`
	P999                 float64            `json:"p999_ms"`
	Max                  float64            `json:"max_ms"`
	Longest              float64            `json:"longest_stall_ms"`
	SuccessP99           float64            `json:"success_p99_ms"`
	SlowCount            int64              `json:"over_100ms"`
	FailedCount          int64              `json:"failed"`
	RefusedCount         int64              `json:"refused"`
	ConflictRate         float64            `json:"conflict_rate"`
	IsSustained          bool               `json:"sustained"`
	TransactionCount     int64              `json:"transactions"`
	ExcludedCount        int64              `json:"excluded"`
	StateCounts          map[string]int64   `json:"results"`
	Errors               map[string]string  `json:"errors,omitempty"`
	GeneratorLatenessP50 float64            `json:"generator_lateness_p50_ms"`
	GeneratorLatenessP99 float64            `json:"generator_lateness_p99_ms"`
	Counters             map[string]float64 `json:"counters,omitempty"`
	Intervals            []IntervalResult   `json:"intervals"`
	Periods              []IntervalResult   `json:"periods"`
	WorstPeriod
	MaxAttempts uint32 `json:"max_attempts"`
	// Small and Large are set if the workload has large transactions.
	Small *LatencySummary `json:"small,omitempty"`
	Large *LatencySummary `json:"large,omitempty"`
	// Related and Unrelated are set if the workload has unrelated transactions.
	Related   *LatencySummary `json:"related,omitempty"`
	Unrelated *LatencySummary `json:"unrelated,omitempty"`
	// Burst is set if transactions arrived in a burst of the workload.
	Burst *LatencySummary `json:"burst,omitempty"`
}

// LatencySummary summarizes a part of a Measurement.
type LatencySummary struct {
	TransactionCount int64   `json:"transactions"`
	FailedCount      int64   `json:"failed"`
	P50              float64 `json:"p50_ms"`
	P99              float64 `json:"p99_ms"`
	Longest          float64 `json:"longest_stall_ms"`
	MaxAttempts      uint32  `json:"max_attempts,omitempty"`
}

func (c *SizeClass) summarize() LatencySummary {
	latencies := &c.Latencies
	return LatencySummary{
		TransactionCount: latencies.GetSuccessCount() + latencies.FailedCount, FailedCount: latencies.FailedCount,
		P50: ToMilliseconds(latencies.GetQuantile(0.5)), P99: ToMilliseconds(latencies.GetQuantile(0.99)),
		Longest: ToMilliseconds(latencies.Longest), MaxAttempts: c.MaxAttempts,
	}
}

// SummarizeIntervals summarizes the intervals with indexes from first up to end.
func (m *Measurement) SummarizeIntervals(first, end int) LatencySummary {
	merged := SizeClass{Latencies: m.Intervals.Slice(first, end).Merge().Latencies}
	return merged.summarize()
}

// IntervalResult summarizes an Interval, or a period that begins at Second.
type IntervalResult struct {
	Second       int     `json:"second"`
	Committed    int64   `json:"committed"`
	FailedCount  int64   `json:"failed"`
	RefusedCount int64   `json:"refused"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	SuccessP99   float64 `json:"success_p99_ms"`
	OnlineP99    float64 `json:"online_p99_ms,omitempty"`
	Longest      float64 `json:"longest_stall_ms"`
}

// GetResult summarizes m.
func (m *Measurement) GetResult() Result {
	latencies := &m.Latencies
	seconds := m.End.Sub(m.Start).Seconds()
	count := latencies.GetSuccessCount() + latencies.FailedCount
	result := Result{
		Rate:               math.Round(m.Rate*1000) / 1000,
		DurationSeconds:    seconds,
		CommittedPerSecond: math.Round(float64(m.FinishedCount)/seconds*10) / 10,
		P50:                ToMilliseconds(latencies.GetQuantile(0.5)),
		P99:                ToMilliseconds(latencies.GetQuantile(0.99)),
		P999:               ToMilliseconds(latencies.GetQuantile(0.999)),
		Max:                ToMilliseconds(latencies.GetQuantile(1)),
		Longest:            ToMilliseconds(latencies.Longest),
		SuccessP99:         ToMilliseconds(latencies.Successes.getQuantile(0.99)),
		SlowCount:          m.SlowCount,
		FailedCount:        latencies.FailedCount,
		RefusedCount:       m.StateCounts[StateRefused],
		ConflictRate:       float64(m.ConflictCount) / float64(max(m.AttemptCount, 1)),
		IsSustained: count > 0 && latencies.GetQuantile(0.99) < LatencyLimit &&
			float64(latencies.FailedCount) <= maxFailedFraction*float64(count),
		TransactionCount:     count,
		ExcludedCount:        m.ExcludedCount,
		StateCounts:          map[string]int64{},
		Errors:               m.Errors,
		GeneratorLatenessP50: ToMilliseconds(m.Lateness.getQuantile(0.5)),
		GeneratorLatenessP99: ToMilliseconds(m.Lateness.getQuantile(0.99)),
		Counters:             m.Counters,
		Periods:              m.Intervals.getPeriods(),
		WorstPeriod:          m.Intervals.GetWorstPeriod(),
		MaxAttempts:          max(m.Small.MaxAttempts, m.Large.MaxAttempts),
	}
	if large := m.Large.summarize(); large.TransactionCount > 0 {
		result.Small, result.Large = new(m.Small.summarize()), &large
	}
	if unrelated := m.Unrelated.summarize(); unrelated.TransactionCount > 0 {
		result.Related, result.Unrelated = new(m.Related.summarize()), &unrelated
	}
	if burst := m.InBurst.summarize(); burst.TransactionCount > 0 {
		result.Burst = &burst
	}
	for state, stateCount := range m.StateCounts {
		if stateCount > 0 {
			result.StateCounts[State(state).String()] = stateCount
		}
	}
	for index, interval := range m.Intervals {
		result.Intervals = append(result.Intervals, interval.GetResult(index))
	}
	return result
}

// GetResult summarizes the interval with the given index.
func (i *Interval) GetResult(index int) IntervalResult {
	return IntervalResult{
		Second:       index,
		Committed:    i.FinishedCount,
		FailedCount:  i.Latencies.FailedCount,
		RefusedCount: i.Latencies.RefusedCount,
		OnlineP99:    i.GetOnlineP99(),
		SuccessP99:   ToMilliseconds(i.Latencies.Successes.getQuantile(0.99)),
		P50:          ToMilliseconds(i.Latencies.GetQuantile(0.5)),
		P99:          ToMilliseconds(i.Latencies.GetQuantile(0.99)),
		Longest:      ToMilliseconds(i.Latencies.Longest),
	}
}

// FormatLatency formats a latency field of a result.
func FormatLatency(milliseconds float64) string {
	if milliseconds >= ToMilliseconds(FailedLatency) {
		return "failed"
	}
	return fmt.Sprintf("%.2f ms", milliseconds)
}

// GetSummary returns the main figures as one line.
func (r *Result) GetSummary() string {
	return fmt.Sprintf("offered %.0f/s: committed %.0f/s, p50 %s, p99 %s, p99.9 %s, max %s, failed %d",
		r.Rate, r.CommittedPerSecond, FormatLatency(r.P50), FormatLatency(r.P99), FormatLatency(r.P999),
		FormatLatency(r.Max), r.FailedCount)
}
