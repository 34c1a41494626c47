package bundled

import (
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxQueueDepth and maxQueueBytes limit the entries that no batch has consumed, over all
	// partitions. They hold two seconds at 60,000 tx/s, which the sequencer drains in about one.
	maxQueueDepth = 120_000
	maxQueueBytes = 512 << 20
	// queryAllowance is the further depth that outcome queries may use.
	queryAllowance = 30_000
	// maxStorageLag is the lag of a majority of a shard's copies at which transactions are refused.
	maxStorageLag = 2 * time.Second
)

// decideAdmission sets queueDepth and the refusals from the reports.
func (r *routing) decideAdmission() {
	var queueBytes uint64
	for _, leader := range r.leaders {
		replica := findReplicaReport(r.reports[leader.name], leader.partition)
		r.queueDepth, queueBytes = r.queueDepth+replica.GetQueueDepth(), queueBytes+replica.GetQueueBytes()
	}
	if r.queueDepth >= maxQueueDepth || queueBytes >= maxQueueBytes {
		r.transactionRefusal = txn.ErrOverloaded.Withf("queue has %d entries of %d bytes, limits are %d and %d; the request was not enqueued",
			r.queueDepth, queueBytes, maxQueueDepth, maxQueueBytes)
		if r.queueDepth >= maxQueueDepth+queryAllowance {
			r.queryRefusal = r.transactionRefusal
		}
	}
	for _, shard := range r.topology.Shards {
		if lag := r.getMajorityLag(shard); lag > maxStorageLag {
			r.transactionRefusal = txn.ErrOverloaded.Withf("storage is %s behind the log, limit is %s; the request was not enqueued", lag, maxStorageLag)
		}
	}
	for _, placement := range append(getShardPlacements(r.topology), r.topology.Partitions[0].Placement) {
		full := slices.DeleteFunc(slices.Clone(placement.Members), func(name string) bool { return !r.reports[name].GetIsDiskFull() })
		if len(placement.Members)-len(full) < getQuorum(r.topology) {
			r.transactionRefusal = txn.ErrDiskFull.Withf("the disks of stores %q are full; the request was not enqueued", full)
		}
	}
}

// getMajorityLag returns the lag that a majority of the copies of shard achieves, or all of them if
// there are fewer. A copy that is replaying after a restart does not count.
func (r *routing) getMajorityLag(shard *clusterpb.Shard) time.Duration {
	lags := []int64{0}
	for _, report := range r.findCopies(getHolders(shard.Placement), shard.Extent) {
		if report.Lag != lagReplaying {
			lags = append(lags, report.Lag)
		}
	}
	slices.Sort(lags)
	return time.Duration(lags[min(getQuorum(r.topology), len(lags)-1)]) * time.Microsecond
}
