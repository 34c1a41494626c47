package topology

import (
	"math"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// A majority of the copies of each shard is durable through the start of the log. Both the truncation of the log and
// the deletion of leaving copies keep that true. See journal/bugs/fewer-replicas-kept-stale-copies.md.

// minDurableCopies keeps every commit on two disks.
const minDurableCopies = 2

// ComputeDurableSequences returns the last batch that every process with a shard has made durable,
// and the last that a majority of the copies of every shard has. reports may be old: a sequence
// that was durable stays so, unless the disk is lost.
func ComputeDurableSequences(
	topology *clusterpb.Topology,
	reports map[string]*clusterpb.Report,
) (all, majority uint64) {
	all, majority = math.MaxUint64, math.MaxUint64
	for _, shard := range topology.Shards {
		names := GetHolders(shard.Placement)
		for _, name := range names {
			all = min(all, reports[name].GetDurableSequence())
		}
		if areMembersComplete(shard, reports) {
			// The leaving copies can now be deleted.
			names = shard.Placement.Members
		}
		majority = min(majority, computeMajoritySequence(topology, shard, names, reports))
	}
	return min(all, majority), majority
}

// computeMajoritySequence returns the last batch that is durable in a majority of the copies of shard on the
// processes with names. The members that a higher replica count has added enlarge that majority once they have a copy.
func computeMajoritySequence(
	topology *clusterpb.Topology, shard *clusterpb.Shard, names []string, reports map[string]*clusterpb.Report,
) uint64 {
	var sequences []uint64
	for _, name := range names {
		if mayHaveCopy(reports[name], shard) {
			sequences = append(sequences, computeCopySequence(shard, reports[name], reports))
		}
	}
	quorum := min(GetQuorum(topology), max(len(sequences)/2+1, minDurableCopies))
	if len(sequences) < quorum {
		return 0
	}
	slices.Sort(sequences)
	return sequences[len(sequences)-quorum]
}

// mayHaveCopy reports whether the sender of report has a copy of shard, or whether that is unknown because report is
// nil or the sender has not opened its storage.
func mayHaveCopy(report *clusterpb.Report, shard *clusterpb.Shard) bool {
	return report.GetDurableSequence() == 0 || FindExtent(report.Extents, shard.Extent) != nil
}

// computeCopySequence returns the last batch that the copy of shard in report does not need. A damaged copy needs the
// log of each holder that may have what it lost, because only a current copy can be its source.
func computeCopySequence(
	shard *clusterpb.Shard, report *clusterpb.Report, reports map[string]*clusterpb.Report,
) uint64 {
	sequence := report.GetDurableSequence()
	if report.GetLoss() == nil {
		return sequence
	}
	for _, name := range GetHolders(shard.Placement) {
		if other := reports[name]; mayHaveCopy(other, shard) && exceedsLoss(report.Loss, other.GetLoss(), shard.Extent) {
			sequence = min(sequence, other.GetDurableSequence())
		}
	}
	return sequence
}

// exceedsLoss reports whether loss has rows or outcomes of extent that other, which may be nil, does not have.
func exceedsLoss(loss, other *clusterpb.Loss, extent *clusterpb.Extent) bool {
	return exceedsRanges(loss.Rows, other.GetRows(), GetRange(extent)) ||
		(extent.SlotStart < extent.SlotEnd && exceedsRanges(loss.Outcomes, other.GetOutcomes(), txn.Range{}))
}

// exceedsRanges reports whether ranges have a key within bounds that others do not have. No two of others are adjacent.
func exceedsRanges(ranges, others []*clusterpb.KeyRange, bounds txn.Range) bool {
	return slices.ContainsFunc(ranges, func(element *clusterpb.KeyRange) bool {
		keyRange := txn.Range{Start: element.Start, End: element.End}
		return keyRange.Overlaps(bounds) && !slices.ContainsFunc(others, func(other *clusterpb.KeyRange) bool {
			return ContainsRange(txn.Range{Start: other.Start, End: other.End}, IntersectRanges(keyRange, bounds))
		})
	})
}

// canReplaceLeavingCopies reports whether the process with name has a copy of shard that has lost nothing, or that has
// lost only what every leaving copy has lost too.
func canReplaceLeavingCopies(shard *clusterpb.Shard, name string, reports map[string]*clusterpb.Report) bool {
	hasCopy := func(holder string) bool { return FindExtent(reports[holder].GetExtents(), shard.Extent) != nil }
	loss, leaving := reports[name].GetLoss(), shard.Placement.Leaving
	isIntact := loss == nil || !exceedsLoss(loss, nil, shard.Extent)
	return hasCopy(name) && (isIntact || !slices.ContainsFunc(leaving, func(other string) bool {
		return !hasCopy(other) || exceedsLoss(loss, reports[other].Loss, shard.Extent)
	}))
}

func areMembersComplete(shard *clusterpb.Shard, reports map[string]*clusterpb.Report) bool {
	return !slices.ContainsFunc(shard.Placement.Members, func(name string) bool {
		return !canReplaceLeavingCopies(shard, name, reports)
	})
}

// computeAwaitedSequence returns the batch that a majority of the members of shard has yet to make durable before the
// leaving copies are deleted, or zero. Those copies may have let the log be truncated through it.
func computeAwaitedSequence(
	topology *clusterpb.Topology, shard *clusterpb.Shard, reports map[string]*clusterpb.Report,
) uint64 {
	sequence := computeMajoritySequence(topology, shard, GetHolders(shard.Placement), reports)
	if computeMajoritySequence(topology, shard, shard.Placement.Members, reports) >= sequence {
		return 0
	}
	return sequence
}

// IsCheckpointAwaited reports whether a move whose imports are complete waits for a batch that the process with name
// has applied, but has not made durable.
func IsCheckpointAwaited(
	topology *clusterpb.Topology, reports map[string]*clusterpb.Report,
	name string, durableSequence, appliedSequence uint64,
) bool {
	return slices.ContainsFunc(topology.GetShards(), func(shard *clusterpb.Shard) bool {
		if len(shard.Placement.Leaving) == 0 || !IsMember(shard.Placement, name) || !areMembersComplete(shard, reports) {
			return false
		}
		sequence := computeAwaitedSequence(topology, shard, reports)
		return durableSequence < sequence && sequence <= appliedSequence
	})
}
