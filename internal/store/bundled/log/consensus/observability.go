package consensus

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/metrics"
	"github.com/seqkv/seqkv/internal/timing"
)

var (
	foreignGroupLog = rate.Sometimes{Interval: timing.LogInterval}
	spareFailureLog = rate.Sometimes{Interval: timing.LogInterval}

	syncSeconds = metrics.Factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "seqkv_log_sync_seconds", Help: "Time to write and sync one group commit.",
		Buckets: metrics.LatencyBuckets,
	}, []string{"group"})
	leaderChanges = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_log_leader_changes_total", Help: "Leaders that this replica has observed.",
	}, []string{"group"})
	backlogWaits = metrics.Factory.NewCounterVec(prometheus.CounterOpts{
		Name: "seqkv_log_backlog_waits_total", Help: "Answers that the leader delayed because its disk was behind.",
	}, []string{"group"})
	blockHits = metrics.NewCounter("seqkv_log_block_hits_total",
		"Entries that this follower had from their relay when the leader's reference arrived.")
	blockFetches = metrics.NewCounter("seqkv_log_block_fetches_total",
		"Entries that this follower has asked the leader for, because it had only the reference.")
	blockWaitDuration = metrics.NewDurationHistogram("seqkv_log_block_wait_seconds",
		"Time for which this follower has held an append, because it or an earlier one lacked a block.")
	referencedBytes = metrics.NewCounter("seqkv_log_referenced_bytes_total",
		"Bytes of entries that this leader has replaced by references, over all followers.")
	appendedBytes = metrics.NewCounter("seqkv_log_sent_entry_bytes_total",
		"Bytes of entries that this leader has sent in appends and after fetches of blocks, over all followers.")
	replicaLag = newGauge("seqkv_log_replica_lag_entries",
		"Entries that a member has not synced. Reported by the leader.", "member")
	applyLag       = newGauge("seqkv_log_apply_lag_entries", "Committed entries that this replica has not applied.")
	diskBytes      = newGauge("seqkv_log_disk_bytes", "Size of the segments that the log needs.")
	diskFullFlag   = newGauge("seqkv_log_disk_full", "1 while free space is below the reserve or writes are refused.")
	recoveringFlag = newGauge("seqkv_log_recovering", "1 while this replica recovers from its peers.")
	leaderFlag     = newGauge("seqkv_log_leader", "1 while this replica is the leader.")
)

func newGauge(name, help string, labels ...string) *prometheus.GaugeVec {
	return metrics.Factory.NewGaugeVec(prometheus.GaugeOpts{Name: name, Help: help},
		append([]string{"group"}, labels...))
}

type groupMetrics struct {
	group         string
	syncSeconds   prometheus.Observer
	leaderChanges prometheus.Counter
	backlogWaits  prometheus.Counter
}

func newGroupMetrics(group uint32) *groupMetrics {
	label := strconv.FormatUint(uint64(group), 10)
	return &groupMetrics{
		group: label, syncSeconds: syncSeconds.WithLabelValues(label),
		leaderChanges: leaderChanges.WithLabelValues(label), backlogWaits: backlogWaits.WithLabelValues(label),
	}
}

func (m *groupMetrics) setGauges(status Status) {
	applyLag.WithLabelValues(m.group).Set(float64(status.CommitIndex - status.AppliedIndex))
	diskBytes.WithLabelValues(m.group).Set(float64(status.DiskBytes))
	m.setFlag(diskFullFlag, status.IsDiskFull)
	m.setFlag(recoveringFlag, status.Role == RoleRecovering)
	m.setFlag(leaderFlag, status.Role == RoleLeader)
	replicaLag.DeletePartialMatch(prometheus.Labels{"group": m.group})
	if status.Role == RoleLeader {
		for _, member := range status.Members {
			replicaLag.WithLabelValues(m.group, member.Name).Set(float64(status.LastIndex - member.MatchIndex))
		}
	}
}

func (m *groupMetrics) setFlag(gauge *prometheus.GaugeVec, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	gauge.WithLabelValues(m.group).Set(value)
}

// raftLogger passes the Raft library's messages to slog. Its informational messages, several for
// each pre-vote, become debug messages.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logf(level slog.Level, format string, arguments ...any) {
	if ctx := context.Background(); l.logger.Enabled(ctx, level) {
		l.logger.Log(ctx, level, "raft", "detail", fmt.Sprintf(format, arguments...))
	}
}

func (l raftLogger) Debug(...any)                          {}
func (l raftLogger) Debugf(string, ...any)                 {}
func (l raftLogger) Info(values ...any)                    { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Infof(format string, values ...any)    { l.logf(slog.LevelDebug, format, values...) }
func (l raftLogger) Warning(values ...any)                 { l.Warningf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, values ...any) { l.logf(slog.LevelWarn, format, values...) }
func (l raftLogger) Error(values ...any)                   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, values ...any)   { l.logf(slog.LevelError, format, values...) }
func (l raftLogger) Fatal(values ...any)                   { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, values ...any)   { l.Panicf(format, values...) }
func (l raftLogger) Panic(values ...any)                   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panicf(format string, values ...any)   { panic(fmt.Sprintf(format, values...)) }
