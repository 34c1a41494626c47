package shard

import (
	"math"

	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/membership"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/engine"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// A copy records its progress in the storage metadata. A checkpoint that has the record also has the rows before it,
// and a restart applies the log to the partial copy as to a complete one. So the import continues where the last
// checkpoint left it. See journal/shard-copies.md.

// getMaxVersion returns the version above which all rows of an extent that is being applied come from the log, or nil
// if there is none: the batches of a restore write rows without raising the version.
func (d *Store) getMaxVersion() *uint64 {
	d.applyMutex.Lock()
	defer d.applyMutex.Unlock()
	if d.completeSequence.Load() == math.MaxUint64 {
		return nil
	}
	return new(d.engine.GetApplied().Version)
}

// saveProgress takes effect with the next checkpoint.
func (j *importer) saveProgress() error {
	return j.engine.SetMetadata(encodeMetadata(j.copies.Load().served, j.loss.Load(), &clusterpb.PartialCopy{
		Extent: j.extent, Pending: addLoss(nil, j.pending), Skipped: addLoss(nil, j.skipped),
		Sequence: j.sequence, CopiedBytes: j.copiedBytes, MaxVersion: j.maxVersion,
	}))
}

// resumeCopy continues the copy that was running at the last checkpoint, if there was one.
func (d *Store) resumeCopy() error {
	partial := d.partialCopy
	if partial == nil {
		return nil
	}
	for !d.hasCaughtUp.Load() && wakeup.Sleep(d.ctx, membership.TickInterval) {
	}
	resumedCopies.Inc()
	getRanges := func(loss *clusterpb.Loss) engine.Loss {
		return engine.Loss{
			Rows: rangeSet(loss.GetRows()).getRanges(), Outcomes: rangeSet(loss.GetOutcomes()).getRanges(),
		}
	}
	job := &importer{
		Store: d, extent: partial.Extent, pending: getRanges(partial.Pending), skipped: getRanges(partial.Skipped),
		sequence: partial.Sequence, copiedBytes: partial.CopiedBytes, maxVersion: partial.MaxVersion,
	}
	return job.runCopy(nil)
}
