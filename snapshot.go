package seqkv

import (
	"context"
	"errors"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// snapshotRenewalInterval lets several renewals fail within the idle timeout.
const snapshotRenewalInterval = txn.SnapshotIdleTimeout / 5

// SnapshotID has the Version of a long snapshot. Its String is the SnapshotID of a read request.
type SnapshotID = txn.SnapshotID

// Snapshot is a read-only view of one version that lasts up to 24 hours. It is safe for concurrent use.
// Its reads return [ErrSnapshotExpired] once it is gone.
type Snapshot struct {
	db           *DB
	id           SnapshotID
	stopRenewals context.CancelFunc
}

// OpenSnapshot pins a snapshot that has every acknowledged commit, and renews it until Close. It
// returns [ErrIncompatible] on PostgreSQL, and [ErrOverloaded] if 16 are open.
// ctx limits only the opening.
func (db *DB) OpenSnapshot(ctx context.Context) (*Snapshot, error) {
	id, err := db.CreateSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	s := &Snapshot{db: db, id: id}
	ctx, s.stopRenewals = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		for wakeup.Sleep(ctx, snapshotRenewalInterval) && !db.isClosed.Load() {
			if _, err := s.Read(ctx, ReadRequest{}); errors.Is(err, ErrSnapshotExpired) {
				return
			}
		}
	}()
	return s, nil
}

// CreateSnapshot is [DB.OpenSnapshot] without the renewals, for a snapshot that several processes
// read. It expires after 5 minutes without a read.
func (db *DB) CreateSnapshot(ctx context.Context) (SnapshotID, error) {
	return db.backend.CreateSnapshot(ctx)
}

// ReleaseSnapshot ends a snapshot. It succeeds also if the snapshot is gone.
func (db *DB) ReleaseSnapshot(ctx context.Context, id SnapshotID) error {
	return db.backend.ReleaseSnapshot(ctx, id)
}

// GetID returns the ID of s, which has its Version.
func (s *Snapshot) GetID() SnapshotID { return s.id }

// Read reads keys from s.
func (s *Snapshot) Read(ctx context.Context, request ReadRequest) (*ReadResponse, error) {
	request.SnapshotID, request.ReadVersion, request.HasReadVersion = s.id.String(), s.id.Version, true
	return s.db.Read(ctx, request)
}

// Scan reads one page of a key range from s.
func (s *Snapshot) Scan(ctx context.Context, request ScanRequest) (*ScanResponse, error) {
	request.SnapshotID, request.ReadVersion, request.HasReadVersion = s.id.String(), s.id.Version, true
	return s.db.Scan(ctx, request)
}

// Close releases s, and returns within 5 s. After an error s expires by itself.
func (s *Snapshot) Close() error {
	s.stopRenewals()
	return s.db.ReleaseSnapshot(context.Background(), s.id)
}
