package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/bench/workload"
)

// oneClientDuration is the time for which the hot-key workload measures one client.
const oneClientDuration = time.Second

// runAudited runs a transaction of the coordinator. function returns its hot counter, or -1.
func (a *auditor) runAudited(
	ctx context.Context, db *seqkv.DB, function func(*seqkv.Txn) (counter int, err error),
) (loadgen.State, error) {
	record := &loadgen.Record{State: loadgen.StateCommitted}
	outcome, err := db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		counter, err := function(tx)
		record.ID, record.Tag = tx.ID(), uint32(counter+1)
		return err
	}, seqkv.WithRetryTimeout(workload.RetryTimeout))
	if err != nil {
		record.State = classifyFailure(record, err)
	} else {
		record.Version = outcome.Version
	}
	a.observe(record)
	return record.State, err
}

// measureOneClient finds the commit rate of the hot-key workload without contention, through the transport of the
// workers.
func (r *runner) measureOneClient(ctx context.Context) error {
	if r.options.Workload.Name != workload.SingleKey || r.options.Part != Whole {
		return nil
	}
	connection := r.options.Connection
	connection.ExcludeFromLease, connection.RelayAddress = true, r.getRelayAddress(0)
	db, err := connection.open(ctx, "one-client", nil)
	if err != nil {
		return err
	}
	defer db.Close()
	start, commitCount := time.Now(), 0
	for ; time.Since(start) < oneClientDuration; commitCount++ {
		increment := func(tx *seqkv.Txn) (int, error) { return workload.IncrementSingleKey(ctx, tx) }
		if _, err := r.auditor.runAudited(ctx, db, increment); err != nil {
			return fmt.Errorf("measure one client: %w", err)
		}
	}
	r.recording.OneClientRate = float64(commitCount) / time.Since(start).Seconds()
	return nil
}

func (f *floodRun) sendMail(ctx context.Context, db *seqkv.DB, _ int) (loadgen.State, error) {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	return f.auditor.runAudited(ctx, db, func(tx *seqkv.Txn) (int, error) {
		workload.SendMail(tx, f.playerCount, random)
		return -1, nil
	})
}

// checkState is workload.CheckState after the last transaction. It records a violation as a wrong answer.
func (a *auditor) checkState(ctx context.Context, workloadName string) error {
	err := workload.CheckState(workloadName, func(prefix string, visit func(seqkv.Item) error) error {
		return a.scanRange(ctx, seqkv.PrefixRange([]byte(prefix)), func(page *seqkv.ScanResponse) error {
			for _, item := range page.Entries {
				if err := visit(item); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if !errors.Is(err, workload.ErrWrongAnswer) {
		return err
	}
	a.observe(&loadgen.Record{State: loadgen.StateWrongAnswer})
	a.describeWrongAnswer(err.Error())
	return nil
}

// writeStressDetails adds the rows that only some workloads have.
func (r *Report) writeStressDetails(table io.Writer) {
	if r.OneClientRate > 0 {
		fmt.Fprintf(table, "one client without contention: %.0f/s\n\n", r.OneClientRate)
	}
	if r.Unrelated == nil {
		return
	}
	fmt.Fprintln(table, "offered/s\ttransactions\tcommitted/s\tp50\tp99\tfailed")
	for _, step := range r.GetSteps() {
		for index, class := range []*loadgen.LatencySummary{step.Related, step.Unrelated} {
			if class != nil {
				fmt.Fprintf(table, "%.0f\t%s\t%.0f\t%s\t%s\t%d\n", step.Rate, []string{r.Workload, "unrelated"}[index],
					float64(class.TransactionCount-class.FailedCount)/step.DurationSeconds,
					loadgen.FormatLatency(class.P50), loadgen.FormatLatency(class.P99), class.FailedCount)
			}
		}
	}
	fmt.Fprintln(table)
}
