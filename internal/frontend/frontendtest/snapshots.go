package frontendtest

import (
	"context"

	"github.com/seqkv/seqkv/internal/txn"
)

// CreateSnapshot implements frontend.Database, like a cluster that has no long snapshots.
func (d *Database) CreateSnapshot(context.Context) (txn.SnapshotID, error) {
	return txn.SnapshotID{}, txn.ErrIncompatible
}

// ReleaseSnapshot implements frontend.Database.
func (d *Database) ReleaseSnapshot(context.Context, txn.SnapshotID) error { return nil }
