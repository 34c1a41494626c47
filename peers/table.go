package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/seqkv/seqkv/internal/bench/loadgen"
)

const (
	tableFileName = "peers.tsv"
	tableHeader   = "system\toffered_per_s\tcommitted_per_s\tp50_ms\tp99_ms\tfailed\tsustained"
)

// row is one offered rate of one system.
type row struct {
	system             string
	offered, committed float64
	p50, p99           float64
	failedCount        int64
	isSustained        bool
}

// newRows returns the rows of results in order of rate.
func newRows(system string, results []loadgen.Result) (rows []row) {
	for _, result := range results {
		rows = append(rows, row{
			system: system, offered: result.Rate, committed: result.CommittedPerSecond,
			p50: result.P50, p99: result.P99, failedCount: result.FailedCount, isSustained: result.IsSustained,
		})
	}
	slices.SortFunc(rows, func(a, b row) int { return cmp.Compare(a.offered, b.offered) })
	return rows
}

func writeRows(path string, rows []row) error {
	content := []byte(tableHeader + "\n")
	for _, r := range rows {
		content = fmt.Appendf(content, "%s\t%.0f\t%.0f\t%.2f\t%.2f\t%d\t%t\n", r.system, r.offered, r.committed, r.p50,
			r.p99, r.failedCount, r.isSustained)
	}
	return os.WriteFile(path, content, 0o644)
}

// readRows returns no rows if the file does not exist.
func readRows(path string) (rows []row, err error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for index, line := range strings.Split(string(content), "\n") {
		if index == 0 || strings.TrimSpace(line) == "" {
			continue
		}
		var r row
		if _, err := fmt.Sscan(line, &r.system, &r.offered, &r.committed, &r.p50, &r.p99, &r.failedCount,
			&r.isSustained); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, index+1, err)
		}
		if !(r.offered > 0 && r.p99 > 0) {
			return nil, fmt.Errorf("%s, line %d: offered_per_s is %g and p99_ms %g, expected positive numbers", path,
				index+1, r.offered, r.p99)
		}
		rows = append(rows, r)
	}
	return rows, nil
}

// groupBySystem returns the rows of each system, in order of first appearance.
func groupBySystem(rows []row) (groups [][]row) {
	for _, r := range rows {
		index := slices.IndexFunc(groups, func(group []row) bool { return group[0].system == r.system })
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], r)
	}
	return groups
}

func printSummary(output io.Writer, rows []row) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "system\tsustained/s\thighest committed/s\tlowest rate\tits p50")
	for _, group := range groupBySystem(rows) {
		var sustained, committed float64
		for _, r := range group {
			committed = max(committed, r.committed)
			if r.isSustained {
				sustained = max(sustained, r.offered)
			}
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.0f\t%s\n", group[0].system, sustained, committed, group[0].offered,
			loadgen.FormatLatency(group[0].p50))
	}
	return table.Flush()
}
