package shard

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxLostRanges limits the ranges of rows, and of outcomes, in a clusterpb.Loss, which every report has.
const maxLostRanges = 64

var errLost = engine.ErrCorrupt.Withf("the copy lost a part of the requested range to disk damage")

// rangeSet is disjoint ranges in key order.
type rangeSet []*clusterpb.KeyRange

func getRange(keyRange *clusterpb.KeyRange) txn.Range {
	return txn.Range{Start: keyRange.Start, End: keyRange.End}
}

// compareEnds compares exclusive ends, of which the empty one is unbounded.
func compareEnds(first, second []byte) int {
	if len(first) == 0 || len(second) == 0 {
		return min(len(second), 1) - min(len(first), 1)
	}
	return bytes.Compare(first, second)
}

func (s rangeSet) getRanges() (ranges []txn.Range) {
	for _, keyRange := range s {
		ranges = append(ranges, getRange(keyRange))
	}
	return ranges
}

// findOverlap returns the first range that has a key in common with keyRange, or nil.
func (s rangeSet) findOverlap(keyRange txn.Range) *clusterpb.KeyRange {
	for _, candidate := range s {
		if getRange(candidate).Overlaps(keyRange) {
			return candidate
		}
	}
	return nil
}

func (s rangeSet) containsKey(key []byte) bool {
	return slices.ContainsFunc(s, func(candidate *clusterpb.KeyRange) bool { return getRange(candidate).Contains(key) })
}

// add returns at most maxLostRanges ranges that cover s and ranges.
func (s rangeSet) add(ranges []txn.Range) rangeSet {
	ranges = append(s.getRanges(), ranges...)
	slices.SortFunc(ranges, func(a, b txn.Range) int { return bytes.Compare(a.Start, b.Start) })
	var merged rangeSet
	for _, next := range ranges {
		last := len(merged) - 1
		if last < 0 || (len(merged[last].End) > 0 && bytes.Compare(merged[last].End, next.Start) < 0) {
			merged = append(merged, &clusterpb.KeyRange{Start: next.Start, End: next.End})
		} else if compareEnds(merged[last].End, next.End) < 0 {
			merged[last].End = next.End
		}
	}
	var limited rangeSet
	for group := range slices.Chunk(merged, max((len(merged)+maxLostRanges-1)/maxLostRanges, 1)) {
		limited = append(limited, &clusterpb.KeyRange{Start: group[0].Start, End: group[len(group)-1].End})
	}
	return limited
}

// addLoss returns the union of known, which may be nil, and added. It returns nil if both are empty.
func addLoss(known *clusterpb.Loss, added engine.Loss) *clusterpb.Loss {
	var outcomes []txn.Range
	for _, keyRange := range added.Outcomes {
		start, end := roundUpToID(keyRange.Start), roundUpToID(keyRange.End)
		if len(keyRange.End) == 0 {
			end = nil
		}
		if start != nil && !bytes.Equal(start, end) {
			outcomes = append(outcomes, txn.Range{Start: start, End: end})
		}
	}
	loss := &clusterpb.Loss{
		Rows: rangeSet(known.GetRows()).add(added.Rows), Outcomes: rangeSet(known.GetOutcomes()).add(outcomes),
	}
	if len(loss.Rows)+len(loss.Outcomes) == 0 {
		return nil
	}
	return loss
}

// mergeLosses returns the union of first and second, which may be nil.
func mergeLosses(first, second *clusterpb.Loss) *clusterpb.Loss {
	return addLoss(first, engine.Loss{
		Rows: rangeSet(second.GetRows()).getRanges(), Outcomes: rangeSet(second.GetOutcomes()).getRanges(),
	})
}

// roundUpToID returns the lowest transaction ID that is not below bound, or nil if there is none.
func roundUpToID(bound []byte) []byte {
	id := make([]byte, len(txn.ID{}))
	if copy(id, bound) == len(bound) {
		return id
	}
	for index := len(id) - 1; index >= 0; index-- {
		id[index]++
		if id[index] != 0 {
			return id
		}
	}
	return nil
}

// getPreviousID returns the transaction ID before id, or nil for the zero ID, which is not valid.
func getPreviousID(id []byte) []byte {
	previous := bytes.Clone(id)
	for index := len(previous) - 1; index >= 0; index-- {
		previous[index]--
		if previous[index] != 0xff {
			return previous
		}
	}
	return nil
}

// isAffected reports whether result, the engine's answer to request, depends on a key in loss.
func isAffected(loss *clusterpb.Loss, request *pb.ReadRequest, result *pb.ReadResult) bool {
	if loss == nil || result.Error != nil {
		return false
	}
	rows := rangeSet(loss.Rows)
	if slices.ContainsFunc(request.Keys, rows.containsKey) ||
		slices.ContainsFunc(request.OutcomeIds, rangeSet(loss.Outcomes).containsKey) {
		return true
	}
	if scan := request.ExpiryScan; scan != nil {
		return rows.findOverlap(txn.Range{Start: scan.KeyStart, End: scan.KeyEnd}) != nil
	}
	return request.Scan != nil && rows.findOverlap(engine.GetScannedRange(request.Scan, result)) != nil
}

// encodeMetadata returns the storage metadata of the copies in served, which lack loss, and of partial.
func encodeMetadata(served []*clusterpb.Extent, loss *clusterpb.Loss, partial *clusterpb.PartialCopy) []byte {
	if loss != nil {
		return codec.Encode(&clusterpb.Holdings{DamagedExtents: served, Loss: loss, PartialCopy: partial})
	}
	return codec.Encode(&clusterpb.Holdings{Extents: served, PartialCopy: partial})
}

// decodeMetadata is the inverse of encodeMetadata. It accepts nil.
func decodeMetadata(metadata []byte) (
	served []*clusterpb.Extent, loss *clusterpb.Loss, partial *clusterpb.PartialCopy, err error,
) {
	var stored clusterpb.Holdings
	if metadata != nil {
		err = codec.Decode("storage metadata", metadata, &stored)
	}
	return append(stored.Extents, stored.DamagedExtents...), stored.Loss, stored.PartialCopy, err
}
