package shard

import (
	"log/slog"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// releaseQuarantine deletes the storage that was set aside once every assigned shard is durable.
func (d *Store) releaseQuarantine() {
	for wakeup.Sleep(d.ctx, membership.TickInterval) {
		durable := topology.ExtentSet(d.copies.Load().getDurableExtents(d.engine.GetDurable().Sequence))
		isIncomplete := slices.ContainsFunc(d.config.Cluster.GetTopology().Shards, func(shard *clusterpb.Shard) bool {
			return topology.IsMember(shard.Placement, d.config.Name) && topology.FindExtent(durable, shard.Extent) == nil
		})
		if isIncomplete || !d.hasCaughtUp.Load() {
			continue
		}
		if err := d.config.Directory.RemoveQuarantinedStorage(); err != nil {
			slog.Warn("cannot delete the storage that was set aside", "error", err)
		}
		return
	}
}
