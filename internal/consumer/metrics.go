package consumer

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// scrapeTimeout is how long a cluster that cannot answer delays the other metrics of a process.
const scrapeTimeout = 250 * time.Millisecond

var (
	consumerLabels = []string{"consumer"}
	lagSeconds     = prometheus.NewDesc("seqkv_consumer_lag_seconds",
		"Age of the position of a consumer. It is zero while all members wait for changes.", consumerLabels, nil)
	lagVersions = prometheus.NewDesc("seqkv_consumer_lag_versions",
		"Commits of the cluster after the position of a consumer. It is zero while all members wait for changes.", consumerLabels, nil)
	memberCount = prometheus.NewDesc("seqkv_consumer_members", "Members of a consumer whose lease has not ended.", consumerLabels, nil)

	processCollector collector
)

func init() { metrics.Registry.MustRegister(&processCollector) }

// ScanFunction reads one page.
type ScanFunction func(context.Context, txn.ScanRequest) (*txn.ScanResponse, error)

// ExportMetrics makes each scrape of this process read the positions with scan, until stop is called. So a consumer has
// metrics also while it has no member.
func ExportMetrics(scan ScanFunction) (stop func()) {
	processCollector.scan.Store(&scan)
	return func() { processCollector.scan.CompareAndSwap(&scan, nil) }
}

// NewLogScan returns the ScanFunction of a store process. It supports only Start, End and ReadVersion.
func NewLogScan(log store.Log) ScanFunction {
	return func(ctx context.Context, request txn.ScanRequest) (*txn.ScanResponse, error) {
		read := &pb.ReadRequest{Scan: &pb.ScanRange{Start: request.Start, End: request.End, Limit: txn.MaxScanRows}}
		if request.HasReadVersion {
			read.Version = &request.ReadVersion
		}
		result := log.Read(ctx, []*pb.ReadRequest{read})[0]
		page := &txn.ScanResponse{More: result.More}
		page.ReadVersion, page.TransactionID = result.Version, txn.NewID(log.Now())
		for _, row := range result.Rows {
			page.Entries = append(page.Entries, txn.Item{Key: row.Key, Value: row.Value, Version: row.Version, Exists: true})
			page.ContinueKey = slices.Concat(row.Key, []byte{0})
		}
		return page, wire.DecodeError(result.Error)
	}
}

type collector struct{ scan atomic.Pointer[ScanFunction] }

func (c *collector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{lagSeconds, lagVersions, memberCount} {
		descriptions <- description
	}
}

// Collect omits the consumers if it cannot read them, since an error would fail the whole scrape.
func (c *collector) Collect(samples chan<- prometheus.Metric) {
	scan := c.scan.Load()
	if scan == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	states, _, _ := loadStates(ctx, *scan, "")
	for _, s := range states {
		status := s.getStatus()
		samples <- prometheus.MustNewConstMetric(lagSeconds, prometheus.GaugeValue, status.Lag.Seconds(), s.name)
		samples <- prometheus.MustNewConstMetric(lagVersions, prometheus.GaugeValue, float64(status.LagVersions), s.name)
		samples <- prometheus.MustNewConstMetric(memberCount, prometheus.GaugeValue, float64(len(status.Members)), s.name)
	}
}
