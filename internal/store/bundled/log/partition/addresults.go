package partition

import (
	"fmt"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// addFreeRange is the positions [start, end) of consecutive entries without adds that this replica has appended in term.
// Every commit waits for checkAddResults, which need not read those again.
type addFreeRange struct{ term, start, end uint64 }

// trackAdds returns propose for the entries of expanded, and lets that extend r.addFree.
func (r *Replica) trackAdds(expanded record, propose proposeFunc) proposeFunc {
	if r.partition != 0 || mayHaveAdds(expanded) {
		return propose
	}
	return func(data []byte) (uint64, uint64, error) {
		logIndex, term, err := propose(data)
		early, start := r.getEarlyRecords(), r.earlyEnd.GetValue()
		// Otherwise the position of the entries is unknown.
		if err == nil && logIndex == r.lastApplied+1+uint64(len(early)) && (len(early) == 0 || early[0].term == term) {
			if r.addFree.term != term || r.addFree.end != start {
				r.addFree = addFreeRange{term: term, start: start}
			}
			r.addFree.end = start + uint64(expanded.getCount())
		}
		return logIndex, term, err
	}
}

func mayHaveAdds(expanded record) bool {
	v, elements := entryValidators.Get().(*entryValidator), expanded.getElements()
	defer entryValidators.Put(v)
	for range expanded.getCount() {
		v.decoder.Reset()
		if v.decoder.DecodeWithoutKeys(elements.ReadBytes(), &v.transaction) != nil {
			return true
		}
		for index := range v.transaction.Mutations {
			if v.transaction.Mutations[index].Kind == txn.MutationAdd {
				return true
			}
		}
	}
	return false
}

// isAddFree reports whether r.addFree has span, which was drained with guard. guard may be nil.
func (r *Replica) isAddFree(span *pb.Span, guard *pb.Guard) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return span.Partition == 0 && guard != nil && guard.Term == r.addFree.term &&
		r.addFree.start <= span.Start && span.Start+uint64(span.Count) <= r.addFree.end
}

// checkAddResults refuses a batch, which has passed store.ValidateBatch, whose add results do not match its
// entries of partition 0. Every copy of storage would stop at it. Entries that this replica lacks are not checked.
func (r *Replica) checkAddResults(batch *pb.Batch) error {
	if guard := batch.Guard; guard != nil && !r.Log.HasEntry(guard.Index, guard.Term) {
		// The batch has decided other entries, and the log refuses it as fenced.
		return nil
	}
	var decoder txn.Decoder
	var transaction txn.Transaction
	results := txn.NewReader(batch.Results)
	for _, span := range batch.Spans {
		var entries [][]byte
		isAddFree := r.isAddFree(span, batch.Guard)
		isLocal := span.Partition == 0 && !isAddFree
		for position := span.Start; position < span.Start+uint64(span.Count); position++ {
			if isLocal && len(entries) == 0 {
				entries = r.readDrainedEntries(position, batch.Guard)
				isLocal = len(entries) > 0
			}
			status, detail := store.ReadResult(&results)
			if isAddFree && status == txn.StatusCommitted && len(detail) > 0 {
				if err := store.ValidateAddResults(&txn.Transaction{}, detail); err != nil {
					return fmt.Errorf("position %d: %w", position, err)
				}
			}
			if !isLocal {
				continue
			}
			entry := entries[0]
			entries = entries[1:]
			if status != txn.StatusCommitted {
				continue
			}
			decoder.Reset()
			if err := decoder.DecodeWithoutKeys(entry, &transaction); err != nil {
				return err
			}
			if err := store.ValidateAddResults(&transaction, detail); err != nil {
				return err
			}
		}
	}
	return nil
}

// readDrainedEntries returns entries from position on that a batch with guard, which may be nil, has drained. It
// returns none if this replica cannot tell.
func (r *Replica) readDrainedEntries(position uint64, guard *pb.Guard) [][]byte {
	// An entry moves from the proposed records to the applied ones, so this order cannot miss it.
	if guard != nil {
		if chunk := r.readEarlyChunk(position, guard); chunk != nil {
			return chunk.Entries
		}
	}
	chunk, _ := r.readChunk(&r.entries, position)
	return chunk.GetEntries()
}
