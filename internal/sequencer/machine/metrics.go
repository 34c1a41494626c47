package machine

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/sequencer/resolver"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

var (
	// StageSeconds has the durations of batches by stage.
	StageSeconds = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "seqkv_sequencer_stage_seconds",
		Help: "Time of a batch in each stage: queue (its oldest entry, from enqueue to cut), prefetch, and commit " +
			"(including resolve).",
		Buckets: metrics.LatencyBuckets,
	}, []string{"stage"})
	queueSeconds    = StageSeconds.WithLabelValues("queue")
	prefetchSeconds = StageSeconds.WithLabelValues("prefetch")
	commitSeconds   = StageSeconds.WithLabelValues("commit")

	// CommitLatencies has, for each committed transaction, the time from the oldest enqueue of its batch until that is durable.
	CommitLatencies metrics.Distribution

	batchEntries = metrics.Factory.NewHistogram(prometheus.HistogramOpts{
		Name: "seqkv_sequencer_batch_entries", Help: "Queue entries per batch.",
		Buckets: prometheus.ExponentialBuckets(1, 2, 12),
	})
	queueDepth = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "seqkv_sequencer_queue_depth",
		Help: "Entries that the lease holder has drained and not yet put into a batch.",
	})
	windowBytes = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "seqkv_sequencer_window_bytes", Help: "Size of the lease holder's conflict window.",
	})
	expiryLag = metrics.Factory.NewGauge(prometheus.GaugeOpts{
		Name: "seqkv_sequencer_expiry_lag_seconds",
		Help: "Age of the oldest deadline whose key may not be deleted yet.",
	})
	expiredKeys = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_sequencer_expired_keys_total", Help: "Keys that were deleted because their deadline had passed.",
	})
	expiryCheckedBatches = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_sequencer_expiry_checked_batches_total",
		Help: "Batches that read all their keys and ranges from the store, because expiry was behind.",
	})
	phaseChanges = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_sequencer_phase_changes_total",
		Help: "Entries of this node into each phase of the lease life cycle.",
	}, []string{"phase"})
	prefetchFailures = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_sequencer_prefetch_failures_total", Help: "Prefetches that failed and were repeated.",
	})
	prefetchTimeouts = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_sequencer_prefetch_timeouts_total",
		Help: "Batches whose reads timed out. Their entries with missing reads were aborted or deferred.",
	})
	malformedEntries = metrics.Factory.NewCounter(prometheus.CounterOpts{
		Name: "seqkv_sequencer_malformed_entries_total",
		Help: "Queue entries that could not be decoded and had no effect.",
	})
	entries = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_sequencer_entries_total",
		Help: "Queue entries in durable batches, by result. Skipped entries are resends, expired IDs and " +
			"deferred or refused entries.",
	}, []string{"result"})
	entriesByStatus = [...]prometheus.Counter{
		store.StatusSkipped:       entries.WithLabelValues("skipped"),
		txn.StatusCommitted:       entries.WithLabelValues("committed"),
		txn.StatusConflict:        entries.WithLabelValues("conflict"),
		txn.StatusConditionFailed: entries.WithLabelValues("condition_failed"),
		txn.StatusDuplicate:       entries.WithLabelValues("duplicate"),
		txn.StatusAborted:         entries.WithLabelValues("aborted"),
	}
	reservationEvents = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_sequencer_reservation_events_total",
		Help: "Conflict verdicts withheld, entries deferred or refused, and reservations that a retry used or that expired.",
	}, []string{"event"})
	withheldVerdicts    = reservationEvents.WithLabelValues("withheld")
	deferredEntries     = reservationEvents.WithLabelValues("deferred")
	refusedEntries      = reservationEvents.WithLabelValues("refused")
	usedReservations    = reservationEvents.WithLabelValues("used")
	expiredReservations = reservationEvents.WithLabelValues("expired")
)

func countEntries(b *resolver.Batch) {
	for status, count := range b.Counts {
		entriesByStatus[status].Add(float64(count))
	}
	countScripts(&b.ScriptCounts)
	if len(b.ExpiredKeys) > 0 {
		expiredKeys.Add(float64(len(b.ExpiredKeys)))
	}
	if b.HasExpiryChecks {
		expiryCheckedBatches.Inc()
	}
	withheldVerdicts.Add(float64(b.ReservationCounts.Withheld))
	deferredEntries.Add(float64(b.ReservationCounts.Deferred))
	refusedEntries.Add(float64(b.ReservationCounts.Refused))
	usedReservations.Add(float64(b.ReservationCounts.Used))
	expiredReservations.Add(float64(b.ReservationCounts.Expired))
}
