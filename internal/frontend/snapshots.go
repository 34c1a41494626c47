package frontend

import (
	"context"

	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

// CreateSnapshot implements Database. The token's prefixes apply to each read of the snapshot.
func (s *Session) CreateSnapshot(ctx context.Context) (txn.SnapshotID, error) {
	create := func(database Database, _ *security.Principal) (*txn.SnapshotID, error) {
		id, err := database.CreateSnapshot(ctx)
		return &id, err
	}
	id, err := runCall(s, MethodCreateSnapshot, false, create)
	if err != nil {
		return txn.SnapshotID{}, err
	}
	return *id, nil
}

// ReleaseSnapshot implements Database.
func (s *Session) ReleaseSnapshot(ctx context.Context, id txn.SnapshotID) error {
	_, err := runCall(s, MethodReleaseSnapshot, false,
		func(database Database, _ *security.Principal) (*struct{}, error) {
			return nil, database.ReleaseSnapshot(ctx, id)
		})
	return err
}
