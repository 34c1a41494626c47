package shard

import (
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// Outcomes are stored in time order, so a source reads all of its outcomes to find those of one shard.
// A copy therefore also requests the outcomes of the other missing shards that its source has. The
// batches of those shards are applied from then on, and their own copies need only the rows.

// maxPrefetchedExtents limits the size of an export request.
const maxPrefetchedExtents = 256

// outcomePrefetch is the missing shards whose batches are applied before their copy has begun. It belongs
// to reconcileCopies.
type outcomePrefetch struct {
	applied topology.ExtentSet
	// complete is the part of applied that has all of its outcomes.
	complete topology.ExtentSet
}

// includePrefetched returns c with the extents of prefetched that it does not apply yet.
func (c *copySet) includePrefetched(prefetched topology.ExtentSet) *copySet {
	extended := *c
	extended.applied = c.applied.Merge(slices.DeleteFunc(slices.Clone(prefetched), func(extent *clusterpb.Extent) bool {
		return len(c.applied.FindOverlapping(topology.GetRange(extent))) > 0
	})...)
	return &extended
}

func (d *Store) setPrefetchedExtents(applied topology.ExtentSet, copies *copySet) {
	d.prefetch.applied = applied
	d.setCopySet(copies)
}

// prunePrefetch keeps the complete prefetches of the missing shards. It returns the other shards outside
// kept to which a prefetch may have added rows.
func (d *Store) prunePrefetch(
	shards []*clusterpb.Shard,
	kept, missing topology.ExtentSet,
) (orphaned topology.ExtentSet) {
	complete := slices.DeleteFunc(slices.Clone(missing), func(extent *clusterpb.Extent) bool {
		return topology.FindExtent(d.prefetch.complete, extent) == nil
	})
	d.prefetch.complete = complete
	if slices.EqualFunc(complete, d.prefetch.applied, (*clusterpb.Extent).EqualVT) {
		return nil
	}
	for _, shard := range shards {
		if extent := shard.Extent; len(d.prefetch.applied.FindOverlapping(topology.GetRange(extent))) > 0 &&
			topology.FindExtent(kept, extent) == nil && topology.FindExtent(complete, extent) == nil {
			orphaned = append(orphaned, extent)
		}
	}
	d.setPrefetchedExtents(complete, newCopySet(d.copies.Load().served))
	return orphaned
}

// startPrefetch chooses the elements of missing whose outcomes the job imports too: as many as one of
// its sources has. The job must not have requested any outcome yet.
func (j *importer) startPrefetch(missing topology.ExtentSet) {
	for _, source := range j.config.findSources(j.extent) {
		held := slices.DeleteFunc(slices.Clone(missing), func(extent *clusterpb.Extent) bool {
			return topology.GetRange(extent).Overlaps(topology.GetRange(j.extent)) ||
				topology.FindExtent(j.prefetch.applied, extent) != nil ||
				topology.FindExtent(source.extents, extent) == nil
		})
		if len(held) > len(j.prefetched) {
			j.prefetched = held[:min(len(held), maxPrefetchedExtents)]
		}
	}
	if len(j.prefetched) > 0 {
		j.setPrefetchedExtents(j.prefetch.applied.Merge(j.prefetched...), newCopySet(j.copies.Load().served, j.extent))
		// The log supplies their outcomes only from now on.
		j.pending.Outcomes = []txn.Range{j.findDecidedIDs()}
	}
}

// selectPrefetchSources returns the elements of sources that have all prefetched extents. If there is
// none, it gives up the prefetch.
func (j *importer) selectPrefetchSources(sources []importSource) []importSource {
	selected := slices.DeleteFunc(slices.Clone(sources), func(source importSource) bool {
		// Another source may have what this one has lost.
		return len(source.loss.GetOutcomes()) > 0 || !containsExtents(source.extents, j.prefetched)
	})
	if len(j.prefetched) == 0 || len(selected) == 0 {
		j.prefetched = nil
		return sources
	}
	return selected
}

func containsExtents(outer, inner topology.ExtentSet) bool {
	return !slices.ContainsFunc(
		inner,
		func(extent *clusterpb.Extent) bool { return topology.FindExtent(outer, extent) == nil },
	)
}
