package txn

import (
	"fmt"
	"time"
)

// Limits of long snapshots.
const (
	// MaxSnapshots is the number that can be open in a cluster at a time.
	MaxSnapshots = 16
	// SnapshotIdleTimeout is the time without a read for which a snapshot lasts at least.
	SnapshotIdleTimeout = 5 * time.Minute
	// MaxSnapshotLifetime ends a snapshot that is still being read.
	MaxSnapshotLifetime = 24 * time.Hour
)

const snapshotIDFormat = "%d-%016x"

// SnapshotID names a long snapshot.
type SnapshotID struct {
	// Version is the last commit in the snapshot.
	Version uint64
	// Nonce is random and not zero, so only the creator can release the snapshot.
	Nonce uint64
}

func (id SnapshotID) String() string { return fmt.Sprintf(snapshotIDFormat, id.Version, id.Nonce) }

// ParseSnapshotID is the inverse of SnapshotID.String.
func ParseSnapshotID(text string) (id SnapshotID, err error) {
	_, err = fmt.Sscanf(text, snapshotIDFormat, &id.Version, &id.Nonce)
	if err != nil || id.Nonce == 0 || id.String() != text {
		return SnapshotID{}, ErrInvalidArgument.Withf("snapshot_id is %.64q, expected one from CreateSnapshot", text)
	}
	return id, nil
}
