package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

// Values of Report.Check. Any other value describes a violation.
const (
	CheckOK = "ok"
	// CheckPending is the check of one part, which needs the other parts.
	CheckPending = "pending"
)

// StepReport is the result of one offered rate.
type StepReport struct {
	loadgen.Result
	FallbackLookups  float64        `json:"fallback_lookups"`
	EpochChangeCount uint64         `json:"epoch_changes"`
	Usage            *Usage         `json:"usage,omitempty"`
	Machines         []*Machine     `json:"machines,omitempty"`
	Steady           *PhaseResult   `json:"steady,omitempty"`
	Events           []*EventResult `json:"events,omitempty"`
	Flood            *FloodResult   `json:"flood,omitempty"`
	Trend            []TrendPoint   `json:"trend,omitempty"`
}

// Report is the result of a run. The embedded step is the highest sustained one of a search, and
// otherwise the last.
type Report struct {
	Settings
	Check string `json:"check"`
	// IsScanned is false if the check left out the totals of the data set.
	IsScanned bool `json:"check_scanned"`
	// These are set if the check has read only the traded players and a sample of the others.
	TradedPlayerCount  int `json:"check_traded_players,omitempty"`
	SampledPlayerCount int `json:"check_sampled_players,omitempty"`
	// SustainedRate is the highest offered rate that was sustained, or zero.
	SustainedRate float64 `json:"sustained_rate"`
	StepReport
	// Steps is set if there are several.
	Steps   []StepReport `json:"steps,omitempty"`
	Watches *WatchResult `json:"watches,omitempty"`
	// OneClientRate is that of the Recording.
	OneClientRate float64 `json:"one_client_per_second,omitempty"`
	// Rows is set by Recording.GetRows.
	Rows []RowResult `json:"rows,omitempty"`
}

// GetReport summarizes r and checks the answers.
func (r *Recording) GetReport() *Report {
	report := &Report{
		Settings: r.Settings, Check: CheckOK, IsScanned: r.AuditData.Totals != nil, Watches: r.Watches,
		OneClientRate:     r.OneClientRate,
		TradedPlayerCount: r.AuditData.TradedPlayerCount, SampledPlayerCount: r.AuditData.SampledPlayerCount,
	}
	if r.Part != Whole {
		report.Check = CheckPending
	} else if err := r.check(); err != nil {
		report.Check = "failed: " + err.Error()
	}
	for _, step := range r.Steps {
		result := StepReport{
			Result:           step.Measurement.GetResult(),
			FallbackLookups:  sumCounter(step.Measurement.Counters, fallbackLookupsMetric),
			EpochChangeCount: step.EpochChangeCount,
			Usage:            step.Usage, Steady: step.Steady, Events: step.Events, Flood: step.Flood,
			Machines: step.Machines,
		}
		if r.Settings.IsSoak {
			result.Trend = step.getTrend()
		}
		isBest := result.IsSustained && result.Rate > report.SustainedRate
		if isBest {
			report.SustainedRate = result.Rate
		}
		if isBest || !r.Settings.IsSearch || report.SustainedRate == 0 {
			report.StepReport = result
		}
		if len(r.Steps) > 1 {
			report.Steps = append(report.Steps, result)
		}
	}
	return report
}

// GetSteps returns every step, even if there is only one.
func (r *Report) GetSteps() []StepReport {
	if r.Steps == nil {
		return []StepReport{r.StepReport}
	}
	return r.Steps
}

// HasFailed reports whether the check found a violation.
func (r *Report) HasFailed() bool { return r.Check != CheckOK && r.Check != CheckPending }

// WriteText writes the report for a terminal.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%s: %d nodes, %d relays, transport %s, %d %s stores, %d players, TLS %t, seed %d\n\n",
		r.Workload, r.NodeCount, r.RelayCount, r.Transport, r.StoreCount, r.Backend, r.PlayerCount, r.UsesTLS, r.Seed)
	steps := r.GetSteps()
	format := loadgen.FormatLatency
	fmt.Fprintln(table, "offered/s\tcommitted/s\tp50\tp99\tp99.9\tmax\t>100 ms\tfailed\tconflicts\tCPU busy\tsustained")
	for _, step := range steps {
		busy := "-"
		if step.Usage != nil {
			busy = fmt.Sprintf("%.0f%%", step.Usage.BusyPercent)
		}
		fmt.Fprintf(table, "%.0f\t%.0f\t%s\t%s\t%s\t%s\t%d\t%d\t%.2f%%\t%s\t%t\n", step.Rate,
			step.CommittedPerSecond, format(step.P50),
			format(step.P99), format(step.P999), format(step.Max), step.SlowCount, step.FailedCount,
			100*step.ConflictRate, busy, step.IsSustained)
	}
	fmt.Fprintln(table)
	r.writeStressDetails(table)
	r.writeDetails(table)
	if w := r.Watches; w != nil {
		fmt.Fprintf(table, "  %d watches of players\t%s\n  watch of all keys\t%s\n", w.WatchCount,
			w.Players, w.Keyspace)
	}
	r.writeTimeTable(table)
	r.writeTrend(table)
	r.writeEvents(table)
	r.writeRows(table)
	if len(steps) > 1 {
		fmt.Fprintf(table, "sustained rate: %.0f/s\n", r.SustainedRate)
	}
	switch {
	case r.Check == CheckPending:
		fmt.Fprintln(table, "check: pending; run 'seqkv bench merge' on the output files of all parts")
	case r.IsScanned && r.TradedPlayerCount > 0:
		fmt.Fprintf(table, "check: %s (all %d players that were online, and a sample of %d)\n", r.Check, r.TradedPlayerCount,
			r.SampledPlayerCount)
	case r.IsScanned:
		fmt.Fprintf(table, "check: %s\n", r.Check)
	default:
		fmt.Fprintf(table, "check: %s (without the scan of the data set)\n", r.Check)
	}
	return table.Flush()
}

func (s *StepReport) writeDetails(table io.Writer) {
	fmt.Fprintf(table, "at %.0f/s:\n", s.Rate)
	fmt.Fprintf(table, "  results\t%s\n", formatMap(s.StateCounts, "%d"))
	for _, state := range slices.Sorted(maps.Keys(s.Errors)) {
		fmt.Fprintf(table, "  example of %s\t%.300q\n", state, s.Errors[state])
	}
	fmt.Fprintf(table, "  longest stall\t%.1f ms\n", s.Longest)
	fmt.Fprintf(table, "  p99 of the worst 10 s\t%s\n", loadgen.FormatLatency(s.WorstP99))
	for index, class := range []*loadgen.LatencySummary{s.Small, s.Large, s.Burst} {
		if class != nil {
			fmt.Fprintf(table,
				"  %s transactions\t%d, p50 %s, p99 %s, longest %.1f ms, failed %d, at most %d attempts\n",
				[]string{"small", "large", "burst"}[index], class.TransactionCount, loadgen.FormatLatency(class.P50),
				loadgen.FormatLatency(class.P99), class.Longest, class.FailedCount, class.MaxAttempts)
		}
	}
	if flood := s.Flood; flood != nil {
		fmt.Fprintf(table, "  flood\t%.1f MB/s, %s\n", flood.GoodputMegabytes, formatMap(flood.StateCounts, "%d"))
		for _, state := range slices.Sorted(maps.Keys(flood.Errors)) {
			fmt.Fprintf(table, "  flood's example of %s\t%.300q\n", state, flood.Errors[state])
		}
	}
	fmt.Fprintf(table, "  generator lateness\tp50 %.3f ms, p99 %.3f ms\n", s.GeneratorLatenessP50,
		s.GeneratorLatenessP99)
	fmt.Fprintf(table, "  epoch changes\t%d\n", s.EpochChangeCount)
	fmt.Fprintf(table, "  fallback lookups\t%.0f\n", s.FallbackLookups)
	if usage := s.Usage; usage != nil && len(usage.Samples) > 0 {
		fmt.Fprintf(table, "  CPU µs per transaction\t%s\n", formatMap(usage.CPUMicroseconds, "%.1f"))
		fmt.Fprintf(table, "  per transaction\t%s\n", formatMap(usage.PerTransaction, "%.1f"))
		if usage.PerLogin != nil {
			fmt.Fprintf(table, "  per login\t%s\n", usage.PerLogin)
		}
		fmt.Fprintf(table, "  peak RSS in MB\t%s\n", formatMap(usage.PeakResidentMegabytes, "%.0f"))
		fmt.Fprintf(table, "  private RSS in MB\t%s\n", formatMap(usage.PrivateMegabytes, "%.0f"))
		fmt.Fprintf(table, "  store directories in MB\t%s\n",
			formatMap(usage.Samples[len(usage.Samples)-1].DirectoryMegabytes, "%.0f"))
	}
	fmt.Fprintln(table)
}

func (s *StepReport) writeEvents(table io.Writer) {
	if s.Steady == nil {
		return
	}
	fmt.Fprintln(table, "event\ttrials\tlongest first attempt\tlongest stall\tmedian stall\tover 100 ms\tworst p99\tfailed\trefused")
	fmt.Fprintf(table, "none\t-\t%.1f ms\t%.1f ms\t-\t%d\t%s\t%d\t%d\n", s.Steady.LongestFirstAttempt, s.Steady.Longest,
		s.Steady.SlowCount, loadgen.FormatLatency(s.Steady.P99), s.Steady.FailedCount, s.Steady.RefusedCount)
	for _, event := range s.Events {
		fmt.Fprintf(table, "%s\t%d\t%.1f ms\t%.1f ms\t%.1f ms\t%d\t%s\t%d\t%d\n",
			event.Name, len(event.Trials), event.LongestFirstAttempt, event.Longest, event.MedianStall, event.SlowCount,
			loadgen.FormatLatency(event.WorstP99), event.FailedCount, event.RefusedCount)
	}
	fmt.Fprintln(table)
}

func formatMap[V any](values map[string]V, valueFormat string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		parts = append(parts, name+" "+fmt.Sprintf(valueFormat, values[name]))
	}
	if parts == nil {
		return "-"
	}
	return strings.Join(parts, ", ")
}
