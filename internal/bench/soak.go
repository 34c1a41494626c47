package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/bench/loadgen"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// The soak client stands for a distant game server, whose IDs reach the cluster out of order.
	soakInterval = 20 * time.Millisecond
	soakIDAge    = 500 * time.Millisecond
	soakKey      = "bench/soak"

	maxTrendLength       = 12
	compactionDebtMetric = "seqkv_storage_compaction_debt_bytes"
)

// runSoakClient commits from start until ctx ends. The auditor checks its commits, which are not timed.
func (r *runner) runSoakClient(ctx context.Context, start loadgen.Time) {
	// Until start, another part may not have read the first version of the run.
	wakeup.Sleep(ctx, start.Sub(loadgen.Now()))
	ticker := time.NewTicker(soakInterval)
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		id := txn.NewID(r.db.NewID().Time() - soakIDAge.Microseconds())
		put := seqkv.Mutation{Kind: seqkv.MutationPut, Key: []byte(soakKey), Value: id[:]}
		transaction := &seqkv.Transaction{ID: id, Mutations: []seqkv.Mutation{put}}
		outcome, err := r.db.Commit(context.WithoutCancel(ctx), transaction)
		if err != nil {
			record := &loadgen.Record{ID: id}
			record.State = classifyFailure(record, err)
			r.auditor.observe(record)
		} else if outcome.Status == seqkv.StatusCommitted {
			r.auditor.observe(&loadgen.Record{State: loadgen.StateCommitted, Version: outcome.Version})
		}
	}
}

// TrendPoint describes the period that ends at Second. Sizes are the highest samples of the period.
type TrendPoint struct {
	Second int `json:"second"`
	loadgen.LatencySummary
	// StoreResidentMegabytes and CompactionDebtMegabytes are those of the largest store.
	StoreResidentMegabytes  float64 `json:"store_rss_mb"`
	NodeResidentMegabytes   float64 `json:"node_rss_mb"`
	DirectoryMegabytes      float64 `json:"directory_mb"`
	CompactionDebtMegabytes float64 `json:"compaction_debt_mb"`
}

// getTrend divides the step into up to maxTrendLength periods of equal sample counts.
func (s *Step) getTrend() (trend []TrendPoint) {
	if s.Usage == nil {
		return nil
	}
	samples, startSecond := s.Usage.Samples, 0
	length := min(len(samples), maxTrendLength)
	for index := range length {
		var point TrendPoint
		for _, sample := range samples[index*len(samples)/length : (index+1)*len(samples)/length] {
			var directoryMegabytes float64
			for _, size := range sample.DirectoryMegabytes {
				directoryMegabytes += size
			}
			point.Second = sample.Second
			point.StoreResidentMegabytes = max(point.StoreResidentMegabytes, sample.ResidentMegabytes[roleStores])
			point.NodeResidentMegabytes = max(point.NodeResidentMegabytes, sample.ResidentMegabytes[roleNodes])
			point.DirectoryMegabytes = max(point.DirectoryMegabytes, roundToTenths(directoryMegabytes))
			point.CompactionDebtMegabytes = max(point.CompactionDebtMegabytes, sample.CompactionDebtMegabytes)
		}
		point.LatencySummary = s.Measurement.SummarizeIntervals(startSecond, point.Second)
		trend, startSecond = append(trend, point), point.Second
	}
	return trend
}

func (s *StepReport) writeTrend(table io.Writer) {
	if s.Trend == nil {
		return
	}
	fmt.Fprintln(table, "until\tp50\tp99\tlongest\tfailed\tstore RSS\tnode RSS\tdisk\tcompaction debt")
	for _, point := range s.Trend {
		fmt.Fprintf(table, "%s\t%s\t%s\t%.1f ms\t%d\t%.0f MB\t%.0f MB\t%.0f MB\t%.0f MB\n",
			time.Duration(point.Second)*time.Second, loadgen.FormatLatency(point.P50), loadgen.FormatLatency(point.P99),
			point.Longest, point.FailedCount, point.StoreResidentMegabytes, point.NodeResidentMegabytes,
			point.DirectoryMegabytes, point.CompactionDebtMegabytes)
	}
	fmt.Fprintln(table)
}
