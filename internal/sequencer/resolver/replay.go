package resolver

import (
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Replay applies write, a batch that another sequencer committed, at the monotonic time now. b has
// the entries of its spans, and is consumed. No batch may be prepared. After an error r must be
// closed.
func (r *Resolver) Replay(b *Batch, write *pb.Batch, now time.Duration) error {
	defer r.releaseBatch(b)
	if write.Sequence != r.sequence+1 || write.FirstVersion != r.window.version+1 || write.Restore != nil ||
		uint64(b.Len()) >= r.window.maxVersions {
		return txn.ErrBatchGap.Withf(
			"batch %d with %d entries from version %d cannot be replayed after batch %d at version %d",
			write.Sequence, b.Len(), write.FirstVersion, r.sequence, r.window.version)
	}
	if b.MalformedCount > 0 {
		return txn.ErrMalformed.Withf("batch %d has %d entries that cannot be decoded",
			write.Sequence, b.MalformedCount)
	}
	clear(r.deferredIDs)
	r.loadIDBuckets(b)
	r.applyBulkStep(write)
	for _, key := range write.ExpiredKeys {
		r.window.appendExpiry(hashKey(key), key)
	}
	if len(write.ExpiredKeys) > 0 {
		r.window.finishVersion(txn.ID{})
	}
	results, addExpiries := txn.NewReader(write.Results), store.AddExpiries(write.AddExpiries)
	for index, it := range b.items {
		if index%loadGroupEntries == 0 {
			r.loadKeyBuckets(b, index)
		}
		isNew := r.ids.insert(it.transaction.ID, it.idHash)
		for _, keyRange := range it.transaction.ReadRanges {
			r.window.prefixes.observeRange(keyRange, r.window.end, r.window.end)
		}
		status, detail, scriptWrites := store.ReadScriptResult(&results)
		if status == store.StatusSkipped {
			r.rememberSkip(it, now)
		} else if !isNew {
			r.replayedSkips.forgetSkip(it)
		}
		if status == txn.StatusConflict {
			r.reservations.ReplayLoss(&it.attempt, now)
		}
		if status != txn.StatusCommitted {
			continue
		}
		if !r.readAddResults(&it.transaction, detail) {
			return txn.ErrMalformed.Withf("add results of transaction %s do not match its mutations", it.transaction.ID)
		}
		if err := r.replayScript(b, it, scriptWrites); err != nil {
			return err
		}
		r.window.commit(it, r.outcome.AddResults, write, &addExpiries)
	}
	if results.Failed() || results.Len() > 0 || r.window.version != write.LastVersion {
		return txn.ErrMalformed.Withf("results of batch %d do not match %d entries and last version %d",
			write.Sequence, b.Len(), write.LastVersion)
	}
	r.sequence, r.horizon, r.now = write.Sequence, max(r.horizon, write.Horizon), now
	q := &r.deadlines
	q.expiredThrough = max(q.expiredThrough, write.ExpiredThrough)
	q.maxExpireTime = max(q.maxExpireTime, write.MaxExpireTime)
	q.restart(q.expiredThrough+1, r.sequence)
	r.window.expire(now)
	return nil
}

// readAddResults decodes detail into r.outcome and reports whether it matches the adds of t.
func (r *Resolver) readAddResults(t *txn.Transaction, detail []byte) bool {
	reader := txn.NewAddResultReader(detail)
	r.outcome.AddResults = r.outcome.AddResults[:0]
	for index := range t.Mutations {
		if t.Mutations[index].Kind == txn.MutationAdd {
			r.outcome.AddResults = append(r.outcome.AddResults, reader.ReadAddResult())
		}
	}
	return !reader.Failed() && reader.Len() == 0
}
