package partition

import (
	"errors"
	"slices"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/txn"
)

// Only deletes can free a disk that keys have filled, so they may use its reserve. See journal/full-disk.md.

// addsRows reports whether entry is malformed or has a script or a mutation other than a delete.
func addsRows(entry txn.Entry) bool {
	var decoder txn.Decoder
	var transaction txn.Transaction
	return decoder.Decode(entry, &transaction) != nil || transaction.Script != nil ||
		slices.ContainsFunc(transaction.Mutations, func(mutation txn.Mutation) bool {
			return mutation.Kind != txn.MutationDelete && mutation.Kind != txn.MutationDeleteRange
		})
}

// newEntryProposer returns the function that appends expanded, or its compressed form or first fragment. That
// function requires r.mutex.
func (r *Replica) newEntryProposer(expanded record) proposeFunc {
	return r.newBlockProposer(expanded, nil)
}

// newBlockProposer is newEntryProposer for a record with copies, which may be nil.
func (r *Replica) newBlockProposer(expanded record, copies *consensus.Copies) proposeFunc {
	return func(data []byte) (uint64, uint64, error) {
		logIndex, term, err := r.Log.ProposeBlock(data, copies, r.canDefer(expanded))
		if !errors.Is(err, txn.ErrDiskFull) || expanded.getKind() != recordEntries || r.config.Directory.IsExhausted() {
			return logIndex, term, err
		}
		elements := expanded.getElements()
		for range expanded.getCount() {
			if addsRows(elements.ReadBytes()) {
				return 0, 0, err
			}
		}
		return r.Log.ProposeControl(data)
	}
}
