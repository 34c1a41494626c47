package partition

import (
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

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
		isLocal := span.Partition == 0
		for position := span.Start; position < span.Start+uint64(span.Count); position++ {
			if isLocal && len(entries) == 0 {
				entries = r.readDrainedEntries(position, batch.Guard)
				isLocal = len(entries) > 0
			}
			status, detail := store.ReadResult(&results)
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
