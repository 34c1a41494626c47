package loadgen

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const (
	timelineSlotLength = 50 * time.Millisecond
	// timelineSlowLatency is the latency of a single attempt from which its worker counts as slow.
	timelineSlowLatency = 50 * time.Millisecond
	// LogTimeFormat is the time format of slog.TextHandler, which all processes log with.
	LogTimeFormat = "2006-01-02T15:04:05.000Z07:00"
)

// timeline summarizes transactions by their intended start, finely enough to attribute a stall to a
// line in the log of a process.
type timeline map[Time]*timelineSlot

type timelineSlot struct {
	count, retriedCount, failedCount int
	// totalLatency and longest cover the transactions that needed one attempt.
	totalLatency, longest time.Duration
	longestWorker         string
	longestLateness       time.Duration
	longestWithRetries    time.Duration
	slowWorkers           map[string]bool
}

func (t timeline) add(record *Record, workerName string) {
	start := record.Start - record.Start%Time(timelineSlotLength)
	slot := t[start]
	if slot == nil {
		slot = &timelineSlot{slowWorkers: map[string]bool{}}
		t[start] = slot
	}
	latency := record.End.Sub(record.Start)
	slot.longestWithRetries = max(slot.longestWithRetries, latency)
	slot.longestLateness = max(slot.longestLateness, time.Duration(record.LatenessMicroseconds)*time.Microsecond)
	switch {
	case !record.State.IsSuccess():
		slot.failedCount++
	case record.Attempts > 1:
		slot.retriedCount++
	default:
		slot.count++
		slot.totalLatency += latency
		if latency > slot.longest {
			slot.longest, slot.longestWorker = latency, workerName
		}
		if latency >= timelineSlowLatency {
			slot.slowWorkers[workerName] = true
		}
	}
}

// WriteTimeline writes one line for each 50 ms of intended starts, in the format of the process logs.
func (m *Measurement) WriteTimeline(output io.Writer) error {
	for _, start := range slices.Sorted(maps.Keys(m.timeline)) {
		slot := m.timeline[start]
		_, err := fmt.Fprintf(output,
			"time=%s count=%d mean_ms=%d max_ms=%d max_node=%s slow_nodes=%d lateness_ms=%d retried=%d "+
				"retried_max_ms=%d failed=%d\n",
			time.Unix(0, int64(start)).Format(LogTimeFormat), slot.count,
			slot.totalLatency.Milliseconds()/int64(max(slot.count, 1)),
			slot.longest.Milliseconds(), slot.longestWorker, len(slot.slowWorkers), slot.longestLateness.Milliseconds(),
			slot.retriedCount, slot.longestWithRetries.Milliseconds(), slot.failedCount)
		if err != nil {
			return err
		}
	}
	return nil
}
