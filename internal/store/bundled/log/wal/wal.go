// Package wal stores one Raft log in a chain of recycled segment files.
//
// A batch of writes is atomic: after a crash, Open returns the log as of the end of some batch, and
// at least of the last one for which WriteBatch returned nil. Damage yields an earlier log or none.
package wal

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

// MaxEntryBytes limits the data of one entry.
const MaxEntryBytes = 32 << 20

// Write is one change to the log: an entry, which replaces those from its index onward, or a snapshot.
type Write struct {
	Entry    *raftpb.Entry
	Snapshot *logpb.Snapshot
	// IsReset means that Snapshot replaces all entries, not only those through its index.
	IsReset bool
	// Location is set by WriteBatch to where it has put Entry.
	Location Location
}

// State ends a batch. LastIndex reveals entries that were lost with an earlier segment.
type State struct {
	Term, Vote, Commit, LastIndex uint64
}

// StoredEntry describes one entry of a loaded log.
type StoredEntry struct {
	Term     uint64
	Size     int
	Location Location
	// IsMembership marks a configuration change. Only those have Data.
	IsMembership bool
	Data         []byte
}

// Contents is a loaded log. Entries follow the index of Snapshot, and State.Commit lies within them.
type Contents struct {
	Snapshot *logpb.Snapshot
	Entries  []StoredEntry
	State    State
}

// Open locks the directory at path and returns the newest intact log in it, which may be old, or
// nil if there is none. Intact data of an unknown format is an error.
func Open(fs vfs.FS, path string, logger *slog.Logger) (*WAL, *Contents, error) {
	pool, err := openFilePool(fs, path)
	if err != nil {
		return nil, nil, err
	}
	w := &WAL{pool: pool}
	contents, err := w.loadSegments(logger)
	if err = errors.Join(err, pool.loadLossMarker(contents)); err != nil {
		return nil, nil, errors.Join(err, w.Close())
	}
	return w, contents, nil
}

// GetLiveBytes returns the size of the segments that the log needs.
func (w *WAL) GetLiveBytes() int64 { return w.liveBytes.Load() }

// IsDiskFull reports whether the free space is below the reserve.
func (w *WAL) IsDiskFull() bool { return w.pool.isDiskFull() }

// MaintainSpares repeats failed deletions. It then deletes one surplus file, or prepares a spare one if there is none.
func (w *WAL) MaintainSpares(ctx context.Context, isDiskFull bool) error {
	return errors.Join(w.pool.repeatDeletions(), w.pool.maintainSpares(ctx, isDiskFull))
}
