package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/seqkv/seqkv"
	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/activity"
)

func init() { registerCommand(newTopCommand) }

func newTopCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "top [PREFIX]",
		Short: "Show the busiest keys and the slowest stage",
		Long: `Show the keys and prefixes with the most reads, committed writes, bytes, conflicts and refusals in the
last 15 to 30 s, and the stages of transactions, slowest first. A key with refusals gets more
read-modify-write transactions than it can commit. A prefix ends with / or :. Rates are estimated from
samples, and under load a key with less than about 0.1% of the traffic is omitted.
It exits with 1 if a store did not answer.

Stages:
  read        a store reads keys or a range
  large_read  the same for a result above 32 KiB, with the wait for its lane and its transfer
  enqueue     a store makes a transaction durable in the queue
  queue       from the enqueue until the sequencer takes the transaction into a batch
  prefetch    the sequencer reads the keys of conditions and adds
  commit      the sequencer resolves the batch and makes it durable`,
		GroupID: groupOperate,
		Args:    cobra.MaximumNArgs(1),
	}
	clientFlags := app.addClientFlags(command)
	limit := command.Flags().Int("limit", activity.DefaultLimit, "keys and prefixes to show for each measure")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *limit < 1 || *limit > activity.MaxLimit {
			return newUsageError("--limit is %d, expected 1 to %d", *limit, activity.MaxLimit)
		}
		return clientFlags.runSession(command, func(ctx context.Context, s *session) error {
			top, err := s.db.GetTop(ctx, seqkv.TopRequest{Prefix: []byte(strings.Join(arguments, "")), Limit: *limit})
			if err == nil {
				err = printResult(s.stdout, s.isJSON, newTopJSON(top), formatTop(top))
			}
			for _, warning := range top.GetWarnings() {
				err = errors.Join(err, errors.New(formatBytes([]byte(warning))))
			}
			return err
		})
	}
	return command
}

func newTopJSON(top *seqkv.Top) jsonObject {
	newRows := func(field string, rows []*seqkvv1.Top_Usage) []jsonObject {
		return mapToJSON(rows, func(row *seqkvv1.Top_Usage) jsonObject {
			return jsonObject{
				"reads_per_second": row.ReadsPerSecond, "writes_per_second": row.WritesPerSecond,
				"bytes_per_second": row.BytesPerSecond, "conflicts_per_second": row.ConflictsPerSecond,
				"refusals_per_second": row.RefusalsPerSecond,
			}.setBytes(field, row.Key)
		})
	}
	object := jsonObject{
		"keys": newRows("key", top.Keys), "prefixes": newRows("prefix", top.Prefixes),
		"warnings": append([]string{}, top.Warnings...), "slowest_stage": nil,
		"stages": mapToJSON(top.Stages, func(stage *seqkvv1.Top_Stage) jsonObject {
			return jsonObject{
				"name": stage.Name, "process": stage.Process, "mean_seconds": stage.MeanSeconds,
				"p99_seconds": stage.P99Seconds,
			}
		}),
	}
	if len(top.Stages) > 0 {
		object["slowest_stage"] = top.Stages[0].Name
	}
	return object
}

func formatTop(top *seqkv.Top) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	writeUsageRows(table, "KEY", top.Keys)
	writeUsageRows(table, "PREFIX", top.Prefixes)
	fmt.Fprint(table, "STAGE\tP99 ms\tMEAN ms\tSLOWEST PROCESS\n")
	for _, stage := range top.Stages {
		fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%s\n", formatBytes([]byte(stage.Name)), stage.P99Seconds*1e3,
			stage.MeanSeconds*1e3, formatBytes([]byte(stage.Process)))
	}
	_ = table.Flush()
	return strings.TrimSuffix(text.String(), "\n")
}

func writeUsageRows(table io.Writer, heading string, rows []*seqkvv1.Top_Usage) {
	fmt.Fprintf(table, "READS/S\tWRITES/S\tKiB/S\tCONFLICTS/S\tREFUSALS/S\t%s\n", heading)
	for _, row := range rows {
		fmt.Fprintf(table, "%.2f\t%.2f\t%.1f\t%.2f\t%.2f\t%s\n", row.ReadsPerSecond, row.WritesPerSecond,
			row.BytesPerSecond/1024, row.ConflictsPerSecond, row.RefusalsPerSecond, formatBytes(row.Key))
	}
	fmt.Fprintln(table)
}
