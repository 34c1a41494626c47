package seqkv

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

// hookedBackend calls beforeCommit at the start of each commit.
type hookedBackend struct {
	backend
	beforeCommit func(*Transaction)
}

func (b hookedBackend) Commit(ctx context.Context, request *Transaction) (*Outcome, error) {
	b.beforeCommit(request)
	return b.backend.Commit(ctx, request)
}

func TestUseDuringCommitFailsAndLeavesRequestUnchanged(t *testing.T) {
	db, model := newModelDB()
	var ended *Txn
	key := []byte("seller")
	db.backend = hookedBackend{model, func(request *Transaction) {
		for index, write := range []func(){
			func() { ended.Put(key, nil) }, func() { ended.Delete(key) }, func() { ended.DeleteRange(nil, key) },
			func() { ended.Add(key, 50) }, func() { ended.RequireVersion(key, 1) }, func() { ended.RequireExists(key) },
			func() { ended.RequireAbsent(key) }, func() { ended.RequireValue(key, nil) }, func() { ended.Request() },
		} {
			require.Panics(t, write, "write %d", index)
		}
		_, err := ended.Get(t.Context(), key)
		require.ErrorIs(t, err, ErrInvalidArgument)
		_, err = ended.Scan(t.Context(), ScanRequest{})
		require.ErrorIs(t, err, ErrInvalidArgument)
		require.Len(t, request.Mutations, 1)
	}}
	_, err := db.RunTransaction(t.Context(), func(tx *Txn) error {
		tx.Add([]byte("buyer"), -50)
		ended = tx
		return nil
	})
	require.NoError(t, err)
	require.Len(t, model.committedIDs, 1)
}
