package partition

import "github.com/seqkv/seqkv/internal/timing"

// Head is the last batch of a snapshot.
type Head struct {
	Sequence, Version uint64
}

// Excludes reports whether the batch with sequence that ended at version cannot be in the history of h, which is the
// case if a forced recovery has discarded it.
func (h Head) Excludes(sequence, version uint64) bool {
	return sequence >= h.Sequence && version < h.Version
}

// NotifyHead calls done with the last batch at or below logIndex, once that index is applied. After a wait it does so on a
// new goroutine, because every commit would wait for work on that of Apply.
func (r *Replica) NotifyHead(logIndex uint64, done func(Head, error)) {
	finish := func(err error) {
		if err == nil {
			err = r.checkVerified(r.appliedTerm.Load())
		}
		done(r.GetHead(logIndex), err)
	}
	if r.applied.GetValue() >= logIndex {
		finish(nil)
		return
	}
	r.applied.NotifyAt(logIndex, timing.AttemptTimeout, func(err error) { go finish(err) })
}

// GetHead returns the last batch at or below logIndex, or a later one if that was truncated.
func (r *Replica) GetHead(logIndex uint64) Head {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count := r.batches.countThrough(logIndex); count > 0 {
		return Head{Sequence: r.batches.refs[count-1].end, Version: r.batches.refs[count-1].version}
	}
	return Head{Sequence: r.state.GetSequence(), Version: r.state.GetVersion()}
}

// GetAppliedTerm returns the term of the last applied entry.
func (r *Replica) GetAppliedTerm() uint64 { return r.appliedTerm.Load() }
