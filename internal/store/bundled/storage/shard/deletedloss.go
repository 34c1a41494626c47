package shard

import (
	"slices"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/topology"
	"github.com/seqkv/seqkv/internal/txn"
)

// After a range delete, the log has supplied every row of that range, so a copy no longer lacks anything there.
// See journal/bugs/lost-block-affects-other-work.md.

// recordDeletedLoss adds to d.deletedLoss the part of each lost range in each served extent that one of writes has
// deleted entirely. The engine has applied writes. It requires d.applyMutex.
func (d *Store) recordDeletedLoss(writes []store.Write) {
	copies, loss := d.loadCopies()
	for _, lost := range loss.GetRows() {
		for _, extent := range copies.served.FindOverlapping(getRange(lost)) {
			part := topology.IntersectRanges(getRange(lost), topology.GetRange(extent))
			if !d.isLossDeleted(part) && slices.ContainsFunc(writes, func(write store.Write) bool {
				return write.Kind == txn.MutationDeleteRange &&
					topology.ContainsRange(txn.Range{Start: write.Key, End: write.Value}, part)
			}) {
				d.deletedLoss = append(d.deletedLoss, part)
			}
		}
	}
}

// isLossDeleted requires d.applyMutex.
func (d *Store) isLossDeleted(lost txn.Range) bool {
	return slices.ContainsFunc(d.deletedLoss, func(deleted txn.Range) bool { return topology.ContainsRange(deleted, lost) })
}

// omitDeletedLoss removes from lostRows the ranges that are in d.deletedLoss.
func (d *Store) omitDeletedLoss(lostRows []txn.Range) []txn.Range {
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	return slices.DeleteFunc(lostRows, d.isLossDeleted)
}

// forgetDeletedLoss precedes a new copy of keyRange, which may have missed writes since its deletion.
func (d *Store) forgetDeletedLoss(keyRange txn.Range) {
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	d.deletedLoss = slices.DeleteFunc(d.deletedLoss, keyRange.Overlaps)
}
