package admin

import (
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// version5MaxShards is the number of shards above which a release with cluster version 5 refuses every change.
const version5MaxShards = 1024

// getShardLimit returns the number of shards that every release which can still run accepts.
func (c *Controller) getShardLimit() int {
	if c.config.Cluster.GetState().GetClusterVersion() < wire.ClusterVersion6 {
		return version5MaxShards
	}
	return topology.MaxShards
}

// checkShardLimit returns an error if next, which follows offered, adds shards beyond getShardLimit.
func (c *Controller) checkShardLimit(offered, next *clusterpb.Topology) error {
	if limit := c.getShardLimit(); len(next.Shards) > max(limit, len(offered.Shards)) {
		return txn.ErrInvalidArgument.Withf("the cluster would have %d shards, limit is %d before 'seqkv upgrade finalize'",
			len(next.Shards), limit)
	}
	return nil
}

// requiresMesh reports whether a process may expect the reports of all others, and send nodes to all of them.
func (c *Controller) requiresMesh() bool {
	return c.config.Cluster.GetState().GetClusterVersion() < wire.ClusterVersion6
}
