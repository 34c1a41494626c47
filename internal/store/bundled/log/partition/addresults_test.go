package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

func TestOnlyConsecutiveEntriesOfOneTermAreAddFree(t *testing.T) {
	r := &Replica{}
	appendEntry := func(term uint64, kind txn.MutationKind) {
		entry := txn.EncodeEntry(&txn.Transaction{Mutations: []txn.Mutation{{Kind: kind, Key: []byte("key")}}}, 1)
		data := newRecord(recordEntries, 0).appendElement(entry)
		propose := func([]byte) (uint64, uint64, error) { return uint64(len(r.proposed)) + 1, term, nil }
		logIndex, _, err := r.trackAdds(data, propose)(data)
		require.NoError(t, err)
		r.proposed = append(r.proposed, proposedRecord{logIndex: logIndex, term: term, data: data})
		r.publishEarlyEnd()
	}
	isAddFree := func(term, start uint64, count uint32) bool {
		return r.isAddFree(&pb.Span{Start: start, Count: count}, &pb.Guard{Term: term})
	}
	for _, kind := range []txn.MutationKind{txn.MutationPut, txn.MutationAdd, txn.MutationPut, txn.MutationDelete} {
		appendEntry(1, kind)
	}
	require.True(t, isAddFree(1, 2, 2))
	require.False(t, isAddFree(1, 1, 2), "an add")
	require.False(t, isAddFree(1, 2, 3), "an entry that does not exist")
	require.False(t, isAddFree(2, 2, 2), "another term")

	appendEntry(2, txn.MutationPut)
	require.False(t, isAddFree(2, 4, 1), "an entry behind those of an earlier term")
}
