package membership

import (
	"fmt"
	"math"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// LagReplaying is Report.Lag until storage has caught up for the first time.
const LagReplaying = math.MaxInt64

// unreachableDescription is the health of a process without a recent report.
const unreachableDescription = "unreachable"

// IsReady reports whether the sender of report, which may be nil, can serve nodes.
func IsReady(report *clusterpb.Report) bool {
	return report.GetReadiness() == clusterpb.Readiness_READINESS_READY
}

// IsWarming reports whether the sender of report, which may be nil, is current but would miss its cache.
func IsWarming(report *clusterpb.Report) bool {
	return report.GetReadiness() == clusterpb.Readiness_READINESS_WARMING
}

// ErrNotInitialized is the answer of a process that knows no topology.
var ErrNotInitialized = txn.ErrUnavailable.Withf("not initialized: run 'seqkv init', or start a store named in --peers")

// AddHealthToReport sets report.Readiness and report.Health from the other fields. logProblem is the reason
// why a local replica is not ready, or "". isWarming reports that storage is loading its cache.
func (t *Tracker) AddHealthToReport(
	report *clusterpb.Report,
	layout *clusterpb.Topology,
	logProblem string,
	isWarming bool,
) {
	switch problem := t.describeProblem(report, layout, logProblem); {
	case problem != "":
		report.Readiness, report.Health = clusterpb.Readiness_READINESS_UNREADY, problem
	case isWarming:
		report.Readiness, report.Health = clusterpb.Readiness_READINESS_WARMING, "storage is loading its cache"
	default:
		report.Readiness, report.Health = clusterpb.Readiness_READINESS_READY, "ready"
	}
}

// describeProblem returns the reason why this process cannot serve, or "". It must not contain a key, because
// /readyz needs no token.
func (t *Tracker) describeProblem(report *clusterpb.Report, layout *clusterpb.Topology, logProblem string) string {
	process := topology.FindProcess(layout, t.name)
	switch {
	case report.IsStopping:
		return "shutting down"
	case layout == nil:
		return ErrNotInitialized.Message
	case process == nil:
		return "not a member of the cluster: run 'seqkv cluster add'"
	case process.Address != t.config.Address:
		return fmt.Sprintf("advertises %s, but the cluster knows it as %s", t.config.Address, process.Address)
	case report.IsDiskFull:
		// Recovery and storage both wait for space.
		return "disk is full"
	case logProblem != "":
		return logProblem
	case t.GetState() == nil || !t.config.Clock.IsRunning() || t.GetView().GetLeader(0).Name == "":
		return "the commit log has no reachable leader"
	case t.GetView().IsUnableToReceive(t.name):
		return "large messages of its peers do not arrive"
	case t.readFaults.describeProblem() != "":
		return t.readFaults.describeProblem()
	case report.Lag == LagReplaying:
		return fmt.Sprintf("storage is replaying batch %d of %d", report.AppliedSequence, t.GetState().Sequence)
	}
	for _, replica := range report.Replicas {
		if t.GetView().replicaLags[replicaKey{partition: replica.Partition, name: t.name}] > timing.WarningDelay {
			return fmt.Sprintf("partition %d is more than %s behind its peers", replica.Partition, timing.WarningDelay)
		}
	}
	for index, shard := range layout.Shards {
		// A process that takes over a shard from another serves its nodes as before.
		if topology.IsMember(shard.Placement, t.name) && len(shard.Placement.Leaving) == 0 &&
			topology.FindExtent(report.Extents, shard.Extent) == nil {
			return fmt.Sprintf("storage is copying shard %d (%d MiB so far)", index, report.Import.GetCopiedBytes()>>20)
		}
	}
	switch {
	case len(report.Loss.GetRows()) > 0:
		return fmt.Sprintf("storage lost %d key ranges to disk damage or missed them in a bulk load, and imports them from its peers",
			len(report.Loss.Rows))
	case report.Loss != nil:
		return "storage lost outcomes to disk damage, and imports them from its peers"
	case report.Lag > timing.WarningDelay.Microseconds():
		return fmt.Sprintf("storage is more than %s behind the log", timing.WarningDelay)
	default:
		return ""
	}
}
