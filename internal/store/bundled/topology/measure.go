package topology

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
)

// measuredShard is a shard with the combined measurements of its copies.
type measuredShard struct {
	*clusterpb.Shard
	// weight is that of one copy, and outcomeBytes a part of it.
	weight       weight
	outcomeBytes float64
	// writeLoad is the part of the load that is writes.
	writeLoad float64
	// growthBytes is the bytes that are appended per second, and overwrittenBytes those that are written otherwise.
	growthBytes, overwrittenBytes float64
	isAppending                   bool
	sizeSplitKey, loadSplitKey    []byte
	// incoming are the members that have measured no copy, and importers those of them that are busy importing.
	incoming, importers []string
	// formerMembers are the leaving processes that have a copy.
	formerMembers []string
	// isDegraded reports that fewer copies than replicas were measured.
	isDegraded bool

	// share is weight as a part of the mean process's, at most 1. isBusy excludes the shard from further changes in
	// this round.
	share  weight
	isBusy bool
}

// measureShards also reports whether all members are live and all shards were measured.
func measureShards(
	topology *clusterpb.Topology, reports map[string]*clusterpb.Report, usages map[string]*clusterpb.Usage,
) (shards []*measuredShard, isHealthy bool) {
	var outcomeBytes uint64
	for _, usage := range usages {
		outcomeBytes += usage.OutcomeBytes
	}
	isHealthy = true
	for _, shard := range topology.Shards {
		m := &measuredShard{Shard: shard}
		var copies []*clusterpb.ShardUsage
		for _, name := range GetHolders(shard.Placement) {
			report, usage := reports[name], findUsage(usages[name], shard.Extent)
			if usage != nil {
				copies = append(copies, usage)
			}
			if !IsMember(shard.Placement, name) {
				if usage != nil {
					m.formerMembers = append(m.formerMembers, name)
				}
				continue
			}
			isHealthy = isHealthy && report != nil && !report.IsStopping && report.Loss == nil
			if usage == nil {
				m.incoming = append(m.incoming, name)
			}
			if usage == nil && report.GetImport() != nil && FindExtent(report.Extents, shard.Extent) == nil {
				m.importers = append(m.importers, name)
			}
		}
		isHealthy, m.isDegraded = isHealthy && len(copies) > 0, len(copies) < int(topology.ReplicaCount)
		m.weight[dimensionSlots] = float64(shard.Extent.SlotEnd-shard.Extent.SlotStart) / slotCount
		m.outcomeBytes = m.weight[dimensionSlots] * float64(outcomeBytes) / float64(topology.ReplicaCount)
		m.combineCopies(copies, float64(topology.ReplicaCount))
		shards = append(shards, m)
	}
	return shards, isHealthy
}

// findUsage returns nil unless usage, which may be nil, has an element for exactly the keys of extent.
func findUsage(usage *clusterpb.Usage, extent *clusterpb.Extent) *clusterpb.ShardUsage {
	shards := usage.GetShards()
	index, isFound := slices.BinarySearchFunc(shards, extent.Start, func(shard *clusterpb.ShardUsage, key []byte) int {
		return bytes.Compare(shard.Range.GetStart(), key)
	})
	if !isFound || !bytes.Equal(shards[index].Range.GetEnd(), extent.End) {
		return nil
	}
	return shards[index]
}

// combineCopies spreads the reads evenly over the copies, so that the weight does not depend on where reads go now.
// Every copy gets all writes, but a new one has measured only some.
func (m *measuredShard) combineCopies(copies []*clusterpb.ShardUsage, replicaCount float64) {
	var readLoad, writeLoad float64
	var meanRowBytes, minRowBytes float64
	for index, usage := range copies {
		meanRowBytes += float64(usage.RowBytes) / float64(len(copies))
		if index == 0 || float64(usage.RowBytes) < minRowBytes {
			minRowBytes = float64(usage.RowBytes)
		}
		readLoad += float64(usage.ReadLoad)
		if float64(usage.WriteLoad) > writeLoad {
			writeLoad, m.isAppending = float64(usage.WriteLoad), usage.IsAppending
		}
		if len(m.sizeSplitKey) == 0 {
			m.sizeSplitKey = usage.SizeSplitKey
		}
		if len(m.loadSplitKey) == 0 {
			m.loadSplitKey = usage.LoadSplitKey
		}
	}
	m.weight[dimensionLoad], m.writeLoad = writeLoad+readLoad/replicaCount, writeLoad
	if writtenBytes := writeLoad * BytesPerKey / 2; m.isAppending {
		m.growthBytes, m.weight[dimensionBytes] = writtenBytes, m.outcomeBytes+meanRowBytes
	} else {
		// The copies differ by the overwritten rows that they have not compacted yet.
		m.overwrittenBytes, m.weight[dimensionBytes] = writtenBytes, m.outcomeBytes+minRowBytes
	}
}
