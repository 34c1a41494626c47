package partition

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// MaxQueueDepth and maxQueueBytes limit the entries that no batch has consumed, over all
	// partitions. They hold two seconds at 60,000 tx/s, which the sequencer drains in about one.
	MaxQueueDepth = 120_000
	maxQueueBytes = 512 << 20
	// queryAllowance is the further depth that outcome queries may use.
	queryAllowance = 30_000
	// maxStorageLag is the lag of a majority of a shard's copies at which transactions are refused.
	maxStorageLag = 2 * time.Second
)

// Admission is an immutable decision on which entries the queue accepts.
type Admission struct {
	// QueueDepth is the number of entries in all partitions that no batch has consumed.
	QueueDepth uint64
	// delays has the resources that are the same for every store.
	delays flow.Delays
	// If not nil, the answers to enqueues. deleteRefusal is for the transactions that only delete.
	TransactionRefusal, deleteRefusal, queryRefusal error

	// view is that of the decision, and storePart the part of it that does not depend on the queue.
	view      *membership.View
	storePart *Admission
}

// updateAdmission derives the decision from the reports in view. It examines the shards only if they may have changed
// since previous.
func updateAdmission(previous *Admission, view *membership.View) *Admission {
	if view.Topology == nil {
		return &Admission{}
	}
	var storePart *Admission
	if view.HasSameRevision(previous.view) {
		storePart = previous.storePart
	} else {
		storePart = examineStores(view)
	}
	a := *storePart
	a.view, a.storePart = view, storePart
	var queueBytes uint64
	for _, leader := range view.Leaders {
		replica := topology.FindReplicaReport(view.Reports[leader.Name], leader.Partition)
		a.QueueDepth, queueBytes = a.QueueDepth+replica.GetQueueDepth(), queueBytes+replica.GetQueueBytes()
	}
	if a.QueueDepth >= MaxQueueDepth || queueBytes >= maxQueueBytes {
		var refusal error = txn.ErrOverloaded.Withf(
			"queue has %d entries of %d bytes, limits are %d and %d; the request was not enqueued",
			a.QueueDepth, queueBytes, MaxQueueDepth, maxQueueBytes)
		a.TransactionRefusal, a.deleteRefusal = cmp.Or(a.TransactionRefusal, refusal), cmp.Or(a.deleteRefusal, refusal)
		if a.QueueDepth >= MaxQueueDepth+queryAllowance {
			a.queryRefusal = refusal
		}
	}
	return &a
}

// examineStores returns the decision for an empty queue.
func examineStores(view *membership.View) *Admission {
	a := &Admission{}
	a.delays[flow.Misses] = getMedianDelay(view, (*clusterpb.Report).GetMissDelay)
	a.delays[flow.ClusterCPU] = getMedianDelay(view, (*clusterpb.Report).GetCpuDelay)
	streamDelay := topology.GetStreamAllowance(view.Topology)
	for _, shard := range view.Topology.Shards {
		bestLag, lag := getLags(view, shard)
		a.delays[flow.Apply] = max(a.delays[flow.Apply], bestLag-streamDelay)
		if lag > maxStorageLag {
			a.TransactionRefusal = txn.ErrOverloaded.Withf(
				"storage is %s behind the log, limit is %s; the request was not enqueued",
				lag,
				maxStorageLag,
			)
		}
	}
	for _, placement := range topology.GetPartitionPlacements(view.Topology) {
		if full := findBlockingMembers(view, placement, (*clusterpb.Report).GetIsLogIndexFull); full != nil {
			a.TransactionRefusal = txn.ErrOverloaded.Withf(
				"the logs of stores %q cannot be truncated until a majority "+
					"of every shard's copies has made a checkpoint, and --memory cannot index more; the request was "+
					"not enqueued", full)
		}
	}
	a.deleteRefusal = a.TransactionRefusal
	if !hasFullDisk(view) {
		return a
	}
	for _, placement := range append(topology.GetShardPlacements(view.Topology),
		view.Topology.Partitions[0].Placement) {
		if full := findBlockingMembers(view, placement, (*clusterpb.Report).GetIsDiskFull); full != nil {
			a.TransactionRefusal = txn.ErrDiskFull.Withf(
				"the disks of stores %q are full and accept only deletes; the request was not enqueued", full)
		}
	}
	for _, placement := range topology.GetPlacements(view.Topology) {
		if full := findBlockingMembers(view, placement, (*clusterpb.Report).GetIsDiskExhausted); full != nil {
			a.deleteRefusal = txn.ErrDiskFull.Withf(
				"the disks of stores %q are full, even for deletes; the request was not enqueued", full)
		}
	}
	if errors.Is(a.TransactionRefusal, txn.ErrDiskFull) && errors.Is(a.deleteRefusal, txn.ErrDiskFull) {
		a.TransactionRefusal = a.deleteRefusal
	}
	return a
}

func hasFullDisk(view *membership.View) bool {
	for _, report := range view.Reports {
		if report.GetIsDiskFull() || report.GetIsDiskExhausted() {
			return true
		}
	}
	return false
}

// findBlockingMembers returns the members of placement whose reports satisfy isBlocked, or nil if the
// others are a majority.
func findBlockingMembers(
	view *membership.View,
	placement *clusterpb.Placement,
	isBlocked func(*clusterpb.Report) bool,
) []string {
	var blocked []string
	for _, name := range placement.Members {
		if isBlocked(view.Reports[name]) {
			blocked = append(blocked, name)
		}
	}
	if len(placement.Members)-len(blocked) >= topology.GetQuorum(view.Topology) {
		return nil
	}
	return blocked
}

// getMedianDelay returns the median over the stores with shards.
func getMedianDelay(view *membership.View, getMicroseconds func(*clusterpb.Report) int64) time.Duration {
	var delays []time.Duration
	for _, report := range view.Reports {
		if len(report.GetExtents()) > 0 {
			delays = append(delays, time.Duration(getMicroseconds(report))*time.Microsecond)
		}
	}
	return flow.GetMedian(delays)
}

// getLags returns the lag of the best copy of shard, and that which a majority achieves, or all of them if
// there are fewer. A copy that is replaying after a restart does not count.
func getLags(view *membership.View, shard *clusterpb.Shard) (best, majority time.Duration) {
	lags := []int64{0}
	for _, report := range view.FindCopies(topology.GetHolders(shard.Placement), shard.Extent) {
		if report.Lag != membership.LagReplaying {
			lags = append(lags, report.Lag)
		}
	}
	slices.Sort(lags)
	return time.Duration(lags[min(1, len(lags)-1)]) * time.Microsecond,
		time.Duration(lags[min(topology.GetQuorum(view.Topology), len(lags)-1)]) * time.Microsecond
}
