package membership

import (
	"log/slog"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/health"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
)

// A store can pass the barrier, and so answer heartbeats, while its reads fail. That is its own fault only if its
// peers do better. See journal/bugs/store-that-cannot-read.md.

const (
	// Table reads are slow above slowTableFactor times the latency of the peers, plus slowTableMargin.
	slowTableFactor = 4
	slowTableMargin = 50 * time.Millisecond
)

// readFaults compares the reads of this process with those of its peers.
type readFaults struct {
	// shardCutOff runs while a ready peer reaches more shards.
	shardCutOff cutOffTimer
	// partitionCutOff runs while a ready peer reaches a queue partition that this process does not.
	partitionCutOff cutOffTimer
	// areTablesHung says that a slow table read does not return.
	areTablesHung bool
	// The backoffs keep the lease and the reads away, because a process may look healthy without them.
	leaseBackoff, tableBackoff health.Backoff
}

// update sets the fields of report that follow from view and from report.TableReadLatency.
func (f *readFaults) update(view *View, report *clusterpb.Report, now time.Time) {
	var unreachableCount uint32
	// A store without nodes has not tried the links to most copies.
	if !view.IsStorageOnly() {
		unreachableCount = view.countUnreachableShards()
		report.UnreachableShardCount = &unreachableCount
	}
	// A replica of a dedicated log that is cut off from storage hears only the other replicas.
	hasBetterPeer, isLogOnly := false, view.plan.getProcess(report.Name).GetIsLogOnly()
	var peerLatencies []time.Duration
	for name, peer := range view.Reports {
		isPeerLogOnly := view.plan.getProcess(name).GetIsLogOnly()
		if name == report.Name || !IsReady(peer) || (isPeerLogOnly && !isLogOnly) {
			continue
		}
		hasBetterPeer = hasBetterPeer || ReachesMoreShards(peer, report)
		// A peer without a latency has not read or probed its disk, which may have the same stall.
		if !isPeerLogOnly && !peer.HasSlowTables && peer.TableReadLatency > 0 {
			peerLatencies = append(peerLatencies, time.Duration(peer.TableReadLatency)*time.Microsecond)
		}
	}
	f.shardCutOff.update(now, hasBetterPeer)
	f.partitionCutOff.update(now, view.isCutOffFromPartition())
	if f.shardCutOff.hasExpired() || f.partitionCutOff.hasExpired() {
		f.leaseBackoff.Start(now)
	}
	f.updateTables(report, peerLatencies, now)
}

// ReachesMoreShards reports whether the sender of report reaches a copy of more shards than that of other. Either may be
// nil.
func ReachesMoreShards(report, other *clusterpb.Report) bool {
	return report != nil && report.UnreachableShardCount != nil && report.TopologyVersion == other.GetTopologyVersion() &&
		*report.UnreachableShardCount < other.GetUnreachableShardCount()
}

// isCutOffFromPartition reports whether a ready peer reaches a replica of an open queue partition of which this process
// reaches none. A sequencer in this process could not drain that partition.
func (v *View) isCutOffFromPartition() bool {
	if v.plan == nil || v.IsStorageOnly() || v.AreAllLive() {
		return false
	}
	for _, partition := range v.Topology.Partitions {
		holders := topology.GetHolders(partition.Placement)
		if !partition.IsCreated || partition.IsClosed || slices.ContainsFunc(holders, v.IsLive) {
			continue
		}
		for _, peer := range v.Reports {
			isReached := func(name string) bool { return !slices.Contains(peer.UnreachableNames, name) }
			// A report without UnreachableShardCount is of a store without nodes, or of a release that may list no names.
			if peer != v.Local && IsReady(peer) && peer.TopologyVersion == v.Topology.Version &&
				peer.UnreachableShardCount != nil && slices.ContainsFunc(holders, isReached) {
				return true
			}
		}
	}
	return false
}

func (v *View) countUnreachableShards() (count uint32) {
	if v.plan != nil && v.AreAllLive() {
		return 0
	}
	for _, shard := range v.Topology.GetShards() {
		if !slices.ContainsFunc(shard.Placement.Members, v.IsLive) && !slices.ContainsFunc(shard.Placement.Leaving, v.IsLive) {
			count++
		}
	}
	return count
}

// HasPeerWithSlowReads reports whether another process needs the table read latency of this one for a comparison.
func (v *View) HasPeerWithSlowReads() bool {
	for name, peer := range v.Reports {
		if name != v.Local.GetName() && peer.TableReadLatency > slowTableMargin.Microseconds() {
			return true
		}
	}
	return false
}

func (f *readFaults) updateTables(report *clusterpb.Report, peerLatencies []time.Duration, now time.Time) {
	// A goroutine waits for a CPU after each read.
	latency, isSlow := time.Duration(report.TableReadLatency-2*report.CpuDelay)*time.Microsecond, false
	if len(peerLatencies) > 0 {
		slices.Sort(peerLatencies)
		usual := peerLatencies[len(peerLatencies)/2]
		if isSlow = latency > slowTableFactor*usual+slowTableMargin; isSlow {
			if !f.tableBackoff.IsActive(now) {
				slog.Warn("table reads are slow; reading from other copies", "latency", latency, "peer_latency", usual)
			}
			f.tableBackoff.Start(now)
		} else if usual > slowTableMargin {
			// The peers are slow too now that they have the reads, so the load is the cause.
			f.tableBackoff = health.Backoff{}
		}
	}
	f.areTablesHung, report.HasSlowTables = isSlow && latency >= timing.AttemptTimeout, f.tableBackoff.IsActive(now)
}

// describeProblem returns the reason why nodes must read through another process, or "".
func (f *readFaults) describeProblem() string {
	switch {
	case f.shardCutOff.hasExpired():
		return "reaches no copy of a shard that other stores reach"
	case f.areTablesHung:
		return "reads of its table files do not return"
	default:
		return ""
	}
}

// IsLeaseAvoided reports whether a sequencer in this process has recently been unable to read a shard or a queue
// partition that other processes reach.
func (t *Tracker) IsLeaseAvoided() bool { return t.isLeaseAvoided.Load() }
