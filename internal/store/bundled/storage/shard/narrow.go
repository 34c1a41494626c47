package shard

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// findNarrowedExtent returns the leading part of extent up to the end of the shard that has position, or up to a
// shard of which name is no member. It returns nil if that is all or nothing of extent.
func findNarrowedExtent(
	shards []*clusterpb.Shard, name string, extent *clusterpb.Extent, position []byte,
) *clusterpb.Extent {
	var last *clusterpb.Extent
	for _, shard := range shards {
		if !topology.GetRange(shard.Extent).Overlaps(topology.GetRange(extent)) {
			continue
		}
		if !topology.IsMember(shard.Placement, name) || bytes.Compare(position, shard.Extent.Start) < 0 {
			break
		}
		last = shard.Extent
	}
	// After a merge, the slots of a shard need not lie within those of extent.
	if last == nil || compareEnds(last.End, extent.End) >= 0 ||
		last.SlotEnd < extent.SlotStart || last.SlotEnd > extent.SlotEnd {
		return nil
	}
	narrowed := extent.CloneVT()
	narrowed.End, narrowed.SlotEnd = last.End, last.SlotEnd
	return narrowed
}

// narrowExtent gives up the shards that were split off the end of the extent while its rows are imported. They are
// copies of their own, so one that is appended to does not keep the rest from completing.
func (j *importer) narrowExtent() error {
	if len(j.pending.Rows) != 1 || len(j.skipped.Rows) > 0 {
		return nil
	}
	rows := &j.pending.Rows[0]
	narrowed := findNarrowedExtent(j.config.Cluster.GetTopology().Shards, j.config.Name, j.extent, rows.Start)
	if narrowed == nil {
		return nil
	}
	rest := txn.Range{Start: narrowed.End, End: j.extent.End}
	j.extent, rows.End = narrowed, narrowed.End
	if !rows.Contains(rows.Start) {
		j.pending.Rows = nil
	}
	// The outcomes of the rest are no longer applied.
	j.prefetch.complete = slices.DeleteFunc(slices.Clone(j.prefetch.complete), func(extent *clusterpb.Extent) bool {
		return topology.GetRange(extent).Overlaps(rest)
	})
	// The record of the progress must not outlast the writes to the rest.
	served := j.copies.Load().served
	if err := j.engine.SetMetadata(encodeMetadata(served, j.loss.Load(), nil)); err != nil {
		return err
	}
	j.setCopySet(newCopySet(served, narrowed))
	if err := j.saveProgress(); err != nil {
		return err
	}
	return j.engine.DropRange(j.ctx, rest)
}
