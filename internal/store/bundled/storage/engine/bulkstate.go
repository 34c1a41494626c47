package engine

import (
	"encoding/binary"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// The runs of a bulk load are ingested at their final keys (bulkrun.go), and each snapshot says what its reads may see
// of them. While the load is staging, its range reads as empty. Its activation writes nothing: it ends that, and marks
// as missing whatever the base lacks. Nothing is cached from the base in a hidden or a missing range.
// See journal/bulk-loads.md.

// errMissingRows is not an ErrCorrupt, because the files are intact.
var errMissingRows = txn.ErrUnavailable.Withf("the copy lacks rows of a bulk load until it has imported them")

// BulkState is what bulk loads have done to one snapshot. It is immutable, and nil before the first load.
type BulkState struct {
	// Load is the last step.
	Load *pb.BulkLoad
	// Staged is the part of a staging load whose rows Pebble has.
	Staged txn.RangeSet
	// Missing is the parts of activated loads that the engine may lack. Reads of them fail.
	Missing txn.RangeSet
}

// GetLoad returns nil for a nil state.
func (b *BulkState) GetLoad() *pb.BulkLoad {
	if b == nil {
		return nil
	}
	return b.Load
}

// GetMissing returns nil for a nil state.
func (b *BulkState) GetMissing() txn.RangeSet {
	if b == nil {
		return nil
	}
	return b.Missing
}

// GetStaged returns nil unless the load with number is staging.
func (b *BulkState) GetStaged(number uint64) txn.RangeSet {
	if !b.IsStaging(number) {
		return nil
	}
	return b.Staged
}

// IsStaging reports whether the load with number takes runs.
func (b *BulkState) IsStaging(number uint64) bool {
	return b.hasHiddenRange() && b.Load.Number == number
}

func (b *BulkState) hasHiddenRange() bool { return b.GetLoad().GetPhase() == pb.BulkLoad_PHASE_STAGING }

func (b *BulkState) isHidden(key []byte) bool {
	return b.hasHiddenRange() && store.GetBulkRange(b.Load).Contains(key)
}

// isIncomplete reports whether [start, end] has a key that is hidden or missing.
func (b *BulkState) isIncomplete(start, end []byte) bool {
	if !b.hasHiddenRange() && len(b.GetMissing()) == 0 {
		return false
	}
	keyRange := txn.Range{Start: start, End: rowcache.GetSuccessor(end)}
	return b.Missing.Overlaps(keyRange) || (b.hasHiddenRange() && store.GetBulkRange(b.Load).Overlaps(keyRange))
}

// listVisibleRanges returns the parts of keyRange that are not hidden, in the order of a scan.
func (b *BulkState) listVisibleRanges(keyRange txn.Range, isReverse bool) []txn.Range {
	if !b.hasHiddenRange() {
		return []txn.Range{keyRange}
	}
	parts := txn.NewRangeSet(keyRange).Subtract(txn.RangeSet{store.GetBulkRange(b.Load)})
	if isReverse {
		slices.Reverse(parts)
	}
	return parts
}

func (b *BulkState) checkRange(keyRange txn.Range) error {
	if b.GetMissing().Overlaps(keyRange) {
		return errMissingRows
	}
	return nil
}

// checkRead returns errMissingRows if result, the answer to request, depends on a missing row.
func (b *BulkState) checkRead(request *pb.ReadRequest, result *pb.ReadResult) error {
	switch {
	case len(b.GetMissing()) == 0:
		return nil
	case slices.ContainsFunc(request.Keys, b.Missing.Contains):
		return errMissingRows
	case request.ExpiryScan != nil:
		return b.checkRange(txn.Range{Start: request.ExpiryScan.KeyStart, End: request.ExpiryScan.KeyEnd})
	case request.Scan != nil:
		return b.checkRange(GetScannedRange(request.Scan, result))
	}
	return nil
}

// GetScannedRange returns the part of scan on which result depends.
func GetScannedRange(scan *pb.ScanRange, result *pb.ReadResult) txn.Range {
	scanned := txn.Range{Start: scan.Start, End: scan.End}
	if last := len(result.Rows) - 1; result.More && last >= 0 && scan.Reverse {
		scanned.Start = result.Rows[last].Key
	} else if result.More && last >= 0 {
		scanned.End = rowcache.GetSuccessor(result.Rows[last].Key)
	}
	return scanned
}

// removeStaged returns the state after the loss of the rows in ranges.
func (b *BulkState) removeStaged(ranges ...txn.Range) *BulkState {
	if b == nil {
		return nil
	}
	return &BulkState{Load: b.Load, Staged: b.Staged.Subtract(txn.NewRangeSet(ranges...)), Missing: b.Missing}
}

// removeMissing returns the state in which ranges may be read again.
func (b *BulkState) removeMissing(ranges ...txn.Range) *BulkState {
	if b == nil {
		return nil
	}
	return &BulkState{Load: b.Load, Staged: b.Staged, Missing: b.Missing.Subtract(txn.NewRangeSet(ranges...))}
}

// GetReadyRanges returns the part of the load with number that is durable, and that its activation would make readable.
func (e *Engine) GetReadyRanges(number uint64) txn.RangeSet {
	return e.findReadyRanges(e.GetApplied().Bulk, number)
}

func (e *Engine) findReadyRanges(latest *BulkState, number uint64) txn.RangeSet {
	return e.base.Load().bulk.GetStaged(number).Intersect(latest.GetStaged(number))
}

// enterBulkPhase moves s, which is not published, past the step in changes. It returns the changes to apply instead,
// which delete the runs of an abandoned load.
func (e *Engine) enterBulkPhase(s *snapshot, changes *store.Changes) *store.Changes {
	step, previous := changes.Batch.BulkLoad, s.Bulk
	s.Bulk = &BulkState{Load: step.CloneVT(), Missing: previous.GetMissing()}
	loaded := txn.RangeSet{store.GetBulkRange(s.Bulk.Load)}
	switch {
	case step.Phase == pb.BulkLoad_PHASE_ACTIVE:
		s.Bulk.Missing = s.Bulk.Missing.Add(loaded.Subtract(e.findReadyRanges(previous, step.Number))...)
	case step.Phase == pb.BulkLoad_PHASE_ABANDONED && previous.IsStaging(step.Number):
		deletion := store.Write{Kind: txn.MutationDeleteRange, Key: step.Start, Value: step.End, Version: s.Version}
		return &store.Changes{Batch: changes.Batch, Writes: []store.Write{deletion}}
	}
	return changes
}

// ClearMissing lets ranges be read again, unless a load has been activated since observed, an earlier state. They must
// have been imported since then, or not be served.
func (e *Engine) ClearMissing(observed *BulkState, ranges txn.RangeSet) error {
	return e.write(writeOptions{}, func(position *Position) error {
		if position.Bulk.GetLoad().GetActivationSequence() == observed.GetLoad().GetActivationSequence() {
			position.Bulk = position.Bulk.removeMissing(ranges...)
		}
		return nil
	})
}

func (b *BulkState) appendTo(buffer []byte) []byte {
	// Marshalling fails only for proto2 required fields.
	load, _ := b.Load.MarshalVT()
	buffer = txn.AppendBytes(buffer, load)
	for _, set := range []txn.RangeSet{b.Staged, b.Missing} {
		buffer = binary.AppendUvarint(buffer, uint64(len(set)))
		for _, keyRange := range set {
			buffer = txn.AppendBytes(txn.AppendBytes(buffer, keyRange.Start), keyRange.End)
		}
	}
	return buffer
}

// readBulkState is the inverse of appendTo.
func readBulkState(reader *txn.Reader) (*BulkState, error) {
	b := &BulkState{Load: &pb.BulkLoad{}}
	err := b.Load.UnmarshalVT(reader.ReadBytes())
	for _, set := range []*txn.RangeSet{&b.Staged, &b.Missing} {
		for count := reader.ReadUvarint(); count > 0 && !reader.Failed(); count-- {
			*set = append(*set, txn.Range{Start: reader.ReadBytes(), End: reader.ReadBytes()})
		}
	}
	return b, err
}
