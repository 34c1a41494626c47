package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// RowResult describes the transactions that arrived in a named range of seconds.
type RowResult struct {
	Name         string `json:"name"`
	FirstSecond  int    `json:"first_second"`
	EndSecond    int    `json:"end_second"`
	RefusedCount int64  `json:"refused"`
	// ErrorCount has every failure that was neither refused nor given up, including unknown outcomes.
	ErrorCount   int64 `json:"errors"`
	GivenUpCount int64 `json:"given_up"`
	// MedianP50 is the p50 of the median second.
	MedianP50 float64 `json:"median_p50_ms"`
	// P99, LongestFirstAttempt, Longest and SlowCount cover the whole range.
	P99                 float64 `json:"p99_ms"`
	LongestFirstAttempt float64 `json:"longest_first_attempt_ms"`
	Longest             float64 `json:"longest_stall_ms"`
	SlowCount           int64   `json:"over_100ms"`
	loadgen.WorstPeriod
	// Ratio and OnlineRatio divide the fields of WorstPeriod by WorstP99 of the baseline. They are zero without a
	// baseline, or if either p99 is a failure.
	Ratio       float64 `json:"p99_ratio,omitempty"`
	OnlineRatio float64 `json:"online_p99_ratio,omitempty"`
}

// GetRows summarizes ranges of the last step, each NAME:FIRST:END. baseline is one of the names, or empty.
func (r *Recording) GetRows(ranges []string, baseline string) (rows []RowResult, err error) {
	measurement := r.Steps[len(r.Steps)-1].Measurement
	secondCount := int(measurement.End.Sub(measurement.Start) / loadgen.IntervalLength)
	for _, text := range ranges {
		name, bounds, _ := strings.Cut(text, ":")
		var first, end int
		if _, err := fmt.Sscanf(bounds+"\n", "%d:%d\n", &first, &end); err != nil ||
			first < 0 || first >= end || end > secondCount {
			return nil, fmt.Errorf("--rows has %q, expected NAME:FIRST:END with 0 <= FIRST < END <= %d", text, secondCount)
		}
		row := summarizeRow(measurement.Intervals.Slice(first, end))
		row.Name, row.FirstSecond, row.EndSecond = name, first, end
		rows = append(rows, row)
	}
	if baseline == "" {
		return rows, nil
	}
	baselineIndex := slices.IndexFunc(rows, func(row RowResult) bool { return row.Name == baseline })
	if baselineIndex < 0 {
		return nil, fmt.Errorf("--baseline is %q, expected a name from --rows", baseline)
	}
	baselineP99 := rows[baselineIndex].WorstP99
	getRatio := func(p99 float64) float64 {
		if baselineP99 == 0 || max(p99, baselineP99) >= loadgen.ToMilliseconds(loadgen.FailedLatency) {
			return 0
		}
		return p99 / baselineP99
	}
	for index, row := range rows {
		rows[index].Ratio, rows[index].OnlineRatio = getRatio(row.WorstP99), getRatio(row.WorstOnlineP99)
	}
	return rows, nil
}

func summarizeRow(intervals loadgen.Intervals) RowResult {
	merged := intervals.Merge()
	total := merged.Latencies
	row := RowResult{
		RefusedCount: total.RefusedCount, GivenUpCount: total.GivenUpCount,
		ErrorCount:  total.FailedCount - total.RefusedCount - total.GivenUpCount,
		WorstPeriod: intervals.GetWorstPeriod(),
		P99:         loadgen.ToMilliseconds(total.GetQuantile(0.99)), Longest: loadgen.ToMilliseconds(total.Longest),
		LongestFirstAttempt: loadgen.ToMilliseconds(merged.LongestFirstAttempt), SlowCount: merged.SlowCount,
	}
	var medians []float64
	for index, interval := range intervals {
		medians = append(medians, interval.GetResult(index).P50)
	}
	if slices.Sort(medians); medians != nil {
		row.MedianP50 = medians[len(medians)/2]
	}
	return row
}

func (r *Report) writeRows(table io.Writer) {
	if r.Rows == nil {
		return
	}
	formatP99 := func(p99, ratio float64) string {
		switch {
		case p99 == 0:
			return "-"
		case ratio == 0:
			return loadgen.FormatLatency(p99)
		default:
			return fmt.Sprintf("%s (%.2fx)", loadgen.FormatLatency(p99), ratio)
		}
	}
	fmt.Fprintln(table, "row\tseconds\trefused\terror or unknown\tgiven up\tmedian p50\tp99\tworst 10 s p99\t"+
		"of players already online\tlongest first attempt\tlongest\tover 100 ms")
	for _, row := range r.Rows {
		fmt.Fprintf(table, "%s\t%d-%d\t%d\t%d\t%d\t%s\t%s\t%s\t%s\t%.0f ms\t%.0f ms\t%d\n", row.Name, row.FirstSecond,
			row.EndSecond, row.RefusedCount, row.ErrorCount, row.GivenUpCount, loadgen.FormatLatency(row.MedianP50),
			loadgen.FormatLatency(row.P99), formatP99(row.WorstP99, row.Ratio),
			formatP99(row.WorstOnlineP99, row.OnlineRatio), row.LongestFirstAttempt, row.Longest, row.SlowCount)
	}
	fmt.Fprintln(table)
}
