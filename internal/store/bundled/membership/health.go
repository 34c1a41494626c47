package membership

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// LagReplaying is Report.Lag until storage has caught up for the first time.
	LagReplaying = math.MaxInt64
	// maxReadyLag is the storage lag above which the process is not ready.
	maxReadyLag = time.Second
)

// Health is the part of a process's condition on which other processes act.
type Health uint8

// Values of health.
const (
	// healthUnready is the health of a process that is unreachable or whose report names a problem.
	healthUnready Health = iota
	// HealthWarming is the health of a process that is current, but whose reads would miss its cache.
	HealthWarming
	// HealthReady is the health of a process that can serve nodes.
	HealthReady
)

// healthEncodings are the values of Report.Health, which are part of the protocol. Any other value
// is a message for the operator and means healthUnready.
var healthEncodings = [...]string{
	healthUnready: "unreachable",
	HealthWarming: "storage is loading its cache",
	HealthReady:   "ready",
}

// String returns the value of Report.Health that encodes h.
func (h Health) String() string { return healthEncodings[h] }

// GetHealth decodes the health of report, which may be nil.
func GetHealth(report *clusterpb.Report) Health {
	return Health(max(slices.Index(healthEncodings[:], report.GetHealth()), 0))
}

// ErrNotInitialized is the answer of a process that knows no topology.
var ErrNotInitialized = txn.ErrUnavailable.Withf("not initialized: run 'seqkv init', or start a store named in --peers")

// DescribeHealth returns the value of report.Health. logProblem is the reason why a local replica is
// not ready, or "". isWarming reports that storage is loading its cache.
func (t *Tracker) DescribeHealth(
	report *clusterpb.Report,
	layout *clusterpb.Topology,
	logProblem string,
	isWarming bool,
) string {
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
	case report.Lag == LagReplaying:
		return fmt.Sprintf("storage is replaying batch %d of %d", report.AppliedSequence, t.GetState().Sequence)
	}
	for _, shard := range layout.Shards {
		// A process that takes over a shard from another serves its nodes as before.
		if topology.IsMember(shard.Placement, t.name) && len(shard.Placement.Leaving) == 0 &&
			topology.FindExtent(report.Extents, shard.Extent) == nil {
			return fmt.Sprintf(
				"storage is copying shard %.64q (%d MiB so far)",
				shard.Extent.Start,
				report.Import.GetCopiedBytes()>>20,
			)
		}
	}
	switch {
	case len(report.Loss.GetRows()) > 0:
		return fmt.Sprintf("storage lost %d key ranges to disk damage, the first from %.64q, and imports them from its peers",
			len(report.Loss.Rows), report.Loss.Rows[0].Start)
	case report.Loss != nil:
		return "storage lost outcomes to disk damage, and imports them from its peers"
	case report.Lag > maxReadyLag.Microseconds():
		return fmt.Sprintf("storage is more than %s behind the log", maxReadyLag)
	case isWarming:
		return HealthWarming.String()
	default:
		return HealthReady.String()
	}
}
