package shard

import (
	"context"
	"log/slog"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The tables of a dropped shard are deleted after the next checkpoint, which a full disk has no space for. So the
// process then opens its engine again, and makes a checkpoint of the drops alone before it replays the log.

var errDropsNeedSpace = txn.ErrDiskFull.Withf("storage is reopened to delete the shards that have moved away")

// isSpaceLow reports whether the disk counts as full for storage or for the log.
func (c *Config) isSpaceLow() bool { return c.Cluster.GetView().Local.GetIsDiskFull() }

// waitForBlockedDrops returns errDropsNeedSpace once checkpoints fail for lack of space, and the last one has a shard
// that has moved away.
func (m *Manager) waitForBlockedDrops(d *Store) error {
	for wakeup.Sleep(d.ctx, timing.PersistentRetryDelay) {
		if !d.engine.IsDiskFull() || time.Since(m.lastReopenTime) < timing.Cooldown {
			continue
		}
		stored, _, _, err := decodeMetadata(d.engine.GetDurable().Metadata)
		if err != nil {
			return err
		}
		if _, dropped := d.findMovedShards(stored); len(dropped) > 0 {
			m.lastReopenTime = time.Now()
			return errDropsNeedSpace
		}
	}
	return context.Cause(d.ctx)
}

// findMovedShards divides served by whether the topology still assigns it. It returns nothing if that is outdated.
func (d *Store) findMovedShards(served topology.ExtentSet) (kept, dropped topology.ExtentSet) {
	if layout := d.config.Cluster.GetTopology(); !d.config.mayBeOutdated(layout) {
		plan := planCopies(d.config.Name, layout, d.config.Cluster.GetView().Reports, served, nil)
		return plan.kept, plan.dropped
	}
	return nil, nil
}

// dropMovedShards must run before the first batch is applied. A partial copy starts again if anything is dropped.
func (d *Store) dropMovedShards() error {
	kept, dropped := d.findMovedShards(d.copies.Load().served)
	if len(dropped) == 0 {
		return nil
	}
	slog.Info("deleting the shards that have moved away, to free disk space", "shard_count", len(dropped))
	if d.partialCopy != nil {
		dropped, d.partialCopy = append(dropped, d.partialCopy.Extent), nil
	}
	if err := d.dropCopies(kept, dropped); err != nil {
		return err
	}
	if _, err := d.engine.Checkpoint(d.ctx); !isDiskFull(err) && !isReadFailure(err) {
		return err
	}
	return nil
}
