package shard

import (
	"context"
	"log/slog"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// setAside calls quarantine, which sets storage aside, while no Store is open.
func (m *Manager) setAside(quarantine func() error) error {
	m.quarantineMutex.Lock()
	defer m.quarantineMutex.Unlock()
	m.mayHaveQuarantine = true
	return quarantine()
}

// runQuarantineRelease deletes the storage that was set aside once its replacement is durable. A disk
// may be too small for both, so on a full disk the copies of the peers count as the replacement.
func (m *Manager) runQuarantineRelease(ctx context.Context) {
	for wakeup.SleepUntilTick(ctx, timing.MaintenanceInterval) {
		m.quarantineMutex.Lock()
		m.releaseFallback()
		if layout := m.config.Cluster.GetView().Topology; m.mayHaveQuarantine && layout != nil &&
			!m.config.mayBeOutdated(layout) && (m.isReplaced() || (m.config.Directory.IsFull() && m.arePeersIntact())) {
			err := m.config.Directory.RemoveQuarantinedStorage()
			if err != nil {
				slog.Warn("cannot delete the storage that was set aside", "error", err)
			}
			m.mayHaveQuarantine = err != nil
		}
		m.quarantineMutex.Unlock()
	}
}

// isReplaced reports whether every shard of this process is complete and durable. That includes a shard
// that is leaving it, whose new members may not have a copy yet.
func (m *Manager) isReplaced() bool {
	d := m.data.Load()
	if d == nil || !d.hasCaughtUp.Load() {
		return false
	}
	durable := topology.ExtentSet(d.copies.Load().getDurableExtents(d.engine.GetDurable().Sequence))
	isMissing := func(shard *clusterpb.Shard) bool {
		return topology.IsHolder(shard.Placement, m.config.Name) && topology.FindExtent(durable, shard.Extent) == nil
	}
	return !slices.ContainsFunc(m.config.Cluster.GetTopology().Shards, isMissing) && d.loss.Load() == nil
}

// arePeersIntact reports whether a majority of the copies of every shard of this process is on other
// processes, current and without loss.
func (m *Manager) arePeersIntact() bool { return m.hasIntactCopies(topology.GetQuorum) }

// canImportAll reports whether every shard of this process has a current copy without loss on another process.
func (m *Manager) canImportAll() bool {
	return m.hasIntactCopies(func(*clusterpb.Topology) int { return 1 })
}

func (m *Manager) hasIntactCopies(getMinCount func(*clusterpb.Topology) int) bool {
	view := m.config.Cluster.GetView()
	if view.Topology == nil {
		return false
	}
	return !slices.ContainsFunc(view.Topology.Shards, func(shard *clusterpb.Shard) bool {
		intact := slices.DeleteFunc(m.config.findSources(shard.Extent), func(source importSource) bool {
			return source.loss != nil
		})
		return topology.IsHolder(shard.Placement, m.config.Name) && len(intact) < getMinCount(view.Topology)
	})
}
