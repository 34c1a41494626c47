package sequencer

import (
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
)

// VerdictHolder sends verdicts ahead to relays, which hold them until their batch is committed. verdict.Publisher
// implements it.
type VerdictHolder interface {
	// TagRelays may modify batch. It returns false if Config.Publish should get verdicts instead.
	TagRelays(batch *pb.Batch, verdicts []store.Verdict) bool
	Hold(position store.CommitPosition, verdicts []store.Verdict)
	// Release follows Hold if the batch commits. It may modify verdicts.
	Release(position store.CommitPosition, verdicts []store.Verdict)
}

// HoldVerdicts implements machine.Holder.
func (d *driver) HoldVerdicts(state *pb.State, batch *pb.Batch, verdicts []store.Verdict) (release func()) {
	holder := d.config.Holder
	if holder == nil || !holder.TagRelays(batch, verdicts) {
		return nil
	}
	position := store.NewCommitPosition(state, batch)
	verdicts = cloneVerdicts(verdicts)
	d.publications <- func() { holder.Hold(position, verdicts) }
	return func() { d.publications <- func() { holder.Release(position, verdicts) } }
}
