package membership

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/timing"
)

// A failure shows in the reports only after a delay. A stop is therefore approved only once every failure that
// preceded its request would show.

const (
	// linkDetectionDelay is the time after which a report lists a peer whose machine or link has failed.
	linkDetectionDelay = timing.StallTimeout + timing.HeartbeatInterval
	// MaxDetectionDelay exceeds the 2 s after which a leader lists a voter whose disk has stalled as unusable.
	MaxDetectionDelay = timing.CallTimeout
)

// MayHideFailure reports whether a voter may have failed before requestTime, a cluster time, although a still counts
// it. The local report and those of processes without a running clock have no time. Nor has a forwarded one, which
// is as recent as the reports of the log replicas.
func (a Availability) MayHideFailure(requestTime int64) bool {
	for name, report := range a.Reports {
		isUndecided := func(replica *clusterpb.ReplicaReport) bool {
			return replica.IsDiskStalled && a.isVoterCurrent(name, replica.Partition)
		}
		if (report.Time != 0 && report.Time < requestTime+(linkDetectionDelay+a.getPacingDelay()).Microseconds()) ||
			slices.ContainsFunc(report.Replicas, isUndecided) {
			return true
		}
	}
	return false
}

// EstimateTime returns the cluster time at which a was current, from the times of its reports.
func (a Availability) EstimateTime() (latest int64) {
	for _, report := range a.Reports {
		latest = max(latest, report.Time)
	}
	return latest + (timing.HeartbeatInterval + a.getPacingDelay()).Microseconds()
}

// getPacingDelay returns by how much a report may be older than in a mesh.
func (a Availability) getPacingDelay() time.Duration {
	return getReportInterval(a.Topology.GetUsesDigests()) - timing.HeartbeatInterval
}
