package resolver

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// A small entry can repeat the ID of an outcome of 4 MiB. So a batch stops reading earlier outcomes, and
// stops answering with them, once they have store.MaxOutcomeBytes. It defers the remaining entries.

// listUnknownIDs sets b.unknownIDs and b.unreadableIDs.
func (r *Resolver) listUnknownIDs(b *Batch) {
	if len(b.earlierOutcomes) == 0 {
		return
	}
	for _, earlier := range r.unacknowledged {
		b.copyOutcomes(earlier)
	}
	var ids [][]byte
	for _, it := range b.items {
		id := it.transaction.ID
		if it.entry == nil || it.isNew || b.earlierOutcomes[id] != nil || id.Time() < r.horizon {
			continue
		}
		if record := r.takeoverOutcomes.byID[id]; record != nil {
			b.earlierOutcomes[id] = record
		} else if _, isDeferred := r.deferredIDs[id]; !isDeferred {
			ids = append(ids, bytes.Clone(id[:]))
		}
	}
	slices.SortFunc(ids, bytes.Compare)
	for _, id := range slices.CompactFunc(ids, bytes.Equal) {
		if r.unreadable.origins[txn.ID(id)] != nil {
			b.unreadableIDs = append(b.unreadableIDs, id)
		} else {
			b.unknownIDs = append(b.unknownIDs, id)
		}
	}
}

// copyOutcomes copies the outcomes that b needs from the resolved batch earlier.
func (b *Batch) copyOutcomes(earlier *Batch) {
	if len(b.earlierOutcomes) == 0 {
		return
	}
	for _, record := range earlier.outcomes {
		b.rememberOutcome(record)
	}
}

func (b *Batch) rememberOutcome(record txn.Record) {
	if existing, isNeeded := b.earlierOutcomes[record.ID()]; isNeeded && existing == nil {
		b.earlierOutcomes[record.ID()] = bytes.Clone(record)
	}
}

func (b *Batch) needsOutcomeRead() bool { return len(b.unknownIDs) > 0 && !b.isOutcomeReadFinished }

func (b *Batch) planOutcomeRead() {
	if b.needsOutcomeRead() {
		b.requests = append(b.requests, &pb.ReadRequest{OutcomeIds: b.unknownIDs, MaxBytes: store.MaxOutcomeBytes})
	}
}

// abandonOutcomeRead follows a failure of the outcome read of b. It does nothing if no node would resend on request.
func (r *Resolver) abandonOutcomeRead(b *Batch) {
	if b.needsOutcomeRead() {
		b.unreadableIDs, b.unknownIDs = slices.Concat(b.unreadableIDs, b.unknownIDs), nil
		slices.SortFunc(b.unreadableIDs, bytes.Compare)
	}
}

// supplyOutcomes takes the outcomes of the first of b.unknownIDs.
func (b *Batch) supplyOutcomes(outcomes [][]byte) error {
	if len(outcomes) == 0 || len(outcomes) > len(b.unknownIDs) {
		return txn.ErrMalformed.Withf("prefetch result has %d outcomes, expected 1 to %d", len(outcomes),
			len(b.unknownIDs))
	}
	for index, outcome := range outcomes {
		if len(outcome) == 0 {
			continue
		}
		if id := txn.ID(b.unknownIDs[index]); len(outcome) < txn.RecordHeaderBytes || txn.Record(outcome).ID() != id {
			return txn.ErrMalformed.Withf("prefetched outcome %d is not a record of transaction %s", index, id)
		}
		b.rememberOutcome(outcome)
	}
	b.unknownIDs, b.isOutcomeReadFinished = b.unknownIDs[len(outcomes):], true
	return nil
}

func containsID(sortedIDs [][]byte, it *item) bool { return hasID(sortedIDs, it.transaction.ID) }

func hasID(sortedIDs [][]byte, id txn.ID) bool {
	_, isFound := slices.BinarySearchFunc(sortedIDs, id[:], bytes.Compare)
	return isFound
}

// withholdResendRequest reports whether it, which is deferred, is to be resent only after a probe of its outcome.
func (r *Resolver) withholdResendRequest(b *Batch, it *item) bool {
	return containsID(b.unreadableIDs, it) && r.unreadable.add(it.transaction.ID, it.entry.Origin())
}

// findEarlierOutcome returns the record that answers it without an execution, or nil. That is a request to
// resend if the outcome is unknown or exceeds the limit of b.
func (r *Resolver) findEarlierOutcome(b *Batch, it *item) txn.Record {
	id := it.transaction.ID
	if it.isNew {
		return store.SelectOutcome(id, nil, r.horizon, r.restoreTime)
	}
	delete(r.deferredIDs, id)
	record := b.earlierOutcomes[id]
	isUnknown := containsID(b.unknownIDs, it) || containsID(b.unreadableIDs, it)
	if (record == nil && isUnknown) || (record != nil && b.repeatedOutcomeBytes >= store.MaxOutcomeBytes) {
		return txn.NewDeferredRecord(id)
	}
	b.repeatedOutcomeBytes += len(record)
	return store.SelectOutcome(id, record, r.horizon, r.restoreTime)
}
