package loadgen

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// FailedLatency stands for the latency of a failed transaction in results, because JSON has no
// infinity. It is above every limit and every timeout.
const FailedLatency = time.Minute

// Significant decimal digits of histograms. A run has one coarse histogram per second.
const (
	fineDigits   = 3
	coarseDigits = 2
)

// Histogram is an HDR histogram of microseconds. Its text form is the standard compressed one.
type Histogram struct{ values *hdrhistogram.Histogram }

func newHistogram(digits int) Histogram {
	return Histogram{hdrhistogram.New(1, FailedLatency.Microseconds(), digits)}
}

func (h Histogram) add(duration time.Duration) {
	_ = h.values.RecordValue(min(max(duration, 0), FailedLatency).Microseconds())
}

func (h Histogram) getQuantile(quantile float64) time.Duration {
	return time.Duration(h.values.ValueAtQuantile(100*quantile)) * time.Microsecond
}

// MarshalText implements encoding.TextMarshaler.
func (h Histogram) MarshalText() ([]byte, error) {
	return h.values.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Histogram) UnmarshalText(text []byte) (err error) {
	h.values, err = hdrhistogram.Decode(text)
	return err
}

// Latencies is the distribution of a set of transactions, in which failures are slowest.
type Latencies struct {
	Successes   Histogram `json:"successes"`
	FailedCount int64     `json:"failed_count"`
	// RefusedCount and GivenUpCount are parts of FailedCount.
	RefusedCount int64 `json:"refused_count,omitempty"`
	GivenUpCount int64 `json:"given_up_count,omitempty"`
	// Longest is the longest time to any result, including a failure.
	Longest time.Duration `json:"longest"`
}

func newLatencies(digits int) Latencies { return Latencies{Successes: newHistogram(digits)} }

func (l *Latencies) add(record *Record) {
	latency := record.End.Sub(record.Start)
	l.Longest = max(l.Longest, latency)
	if record.State.IsSuccess() {
		l.Successes.add(latency)
		return
	}
	l.FailedCount++
	switch record.State {
	case StateRefused:
		l.RefusedCount++
	case StateGivenUp:
		l.GivenUpCount++
	}
}

func (l *Latencies) merge(other *Latencies) {
	l.Successes.values.Merge(other.Successes.values)
	l.FailedCount += other.FailedCount
	l.RefusedCount += other.RefusedCount
	l.GivenUpCount += other.GivenUpCount
	l.Longest = max(l.Longest, other.Longest)
}

// GetSuccessCount returns the number of transactions that succeeded.
func (l *Latencies) GetSuccessCount() int64 { return l.Successes.values.TotalCount() }

// GetQuantile returns the latency at quantile, or FailedLatency if that rank is a failure.
func (l *Latencies) GetQuantile(quantile float64) time.Duration {
	successCount := float64(l.GetSuccessCount())
	rank := math.Ceil(quantile * (successCount + float64(l.FailedCount)))
	switch {
	case rank == 0:
		return 0
	case rank > successCount:
		return FailedLatency
	default:
		return min(l.Successes.getQuantile(rank/successCount), l.Longest)
	}
}

// ToMilliseconds converts duration for a result, with microsecond resolution.
func ToMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
