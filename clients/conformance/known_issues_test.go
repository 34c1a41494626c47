//go:build unix

package conformance

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/seqkvtest"
)

// lostSnapshotDatabase creates the first snapshot, but answers with txn.ErrUnavailable.
type lostSnapshotDatabase struct {
	*seqkv.DB
	lostID atomic.Pointer[txn.SnapshotID]
}

func (d *lostSnapshotDatabase) CreateSnapshot(ctx context.Context) (txn.SnapshotID, error) {
	id, err := d.DB.CreateSnapshot(ctx)
	if err == nil && d.lostID.CompareAndSwap(nil, &id) {
		return txn.SnapshotID{}, txn.ErrUnavailable
	}
	return id, err
}

func TestKnownIssueLostReplyLeaksSnapshot(t *testing.T) {
	t.Parallel()
	forEachLibrary(t, func(t *testing.T, tested library) {
		database := &lostSnapshotDatabase{DB: seqkvtest.StartCluster(t).DB}
		run := tested.start(t, clientConfig{endpoints: []string{serve(t, tested, security.Policy{}, database)}})
		finished := run(newSnapshotPlan(false))
		require.Empty(t, finished.Reason, finished.Message)
		var symptom error
		if _, err := database.Read(t.Context(), txn.ReadRequest{SnapshotID: database.lostID.Load().String()}); err == nil {
			symptom = errors.New("the snapshot of the first attempt is still open")
		} else {
			require.ErrorIs(t, err, txn.ErrSnapshotExpired)
		}
		knownissue.ExpectFailure(t, "go_dial_leaks_snapshots", symptom)
	})
}
