// Package erase deletes key prefixes, and then removes their earlier values from the stores and from archives. It
// keeps no state, so an interrupted erasure is completed by another. See journal/erasure.md.
package erase

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/archive/objectstore"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
)

// Defaults of Config.
const (
	// DefaultWatchDelay is twice the longest stall of a failover.
	DefaultWatchDelay = 10 * time.Second
	// DefaultTimeout outlasts the wait for an archiver that has stopped or was killed.
	DefaultTimeout = max(store.DefaultFeedRetention, archive.MaxWriterWait) + 4*time.Minute
)

// Archive is an archive and its location, for messages.
type Archive struct {
	Location string
	Objects  objectstore.Store
}

// Config describes one erasure.
type Config struct {
	// Ranges is a result of ConvertPrefixes.
	Ranges []txn.Range
	// DeleteRanges commits the delete of ranges, and returns its version.
	DeleteRanges func(ctx context.Context, ranges []txn.Range) (version uint64, err error)
	Archives     []Archive
	// BackupPaths are files of 'seqkv backup'.
	BackupPaths []string
	// OldClusterIDs are the other clusters to which archives and backups may belong. All of their versions are erased.
	OldClusterIDs []string
	// WatchDelay is how far a watch may be behind without being truncated.
	WatchDelay time.Duration
	// Timeout limits the wait for another erasure, that for the stores, and that for the writers of each archive or backup.
	Timeout time.Duration
	// Progress gets lines for the operator.
	Progress io.Writer

	// peerClusterID is that of the standby, if there is one. It has the same versions, so its archives are not old.
	peerClusterID string
}

// Summary describes a complete erasure.
type Summary struct {
	// Version is that of the delete.
	Version                          uint64
	StoreCount, RewrittenObjectCount int
}

// ConvertPrefixes returns sorted, disjoint and bounded ranges that have the keys with any of prefixes.
func ConvertPrefixes(prefixes [][]byte) (ranges []txn.Range, err error) {
	if len(prefixes) > store.MaxErasureRanges {
		return nil, txn.ErrInvalidArgument.Withf("got %d prefixes, limit is %d", len(prefixes), store.MaxErasureRanges)
	}
	for _, prefix := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		keyRange := txn.PrefixRange(prefix)
		if len(keyRange.End) == 0 || len(prefix) > txn.MaxKeyBytes {
			return nil, txn.ErrInvalidArgument.Withf("prefix is %.64q, expected 1 to %d bytes that are not all 0xff",
				prefix, txn.MaxKeyBytes)
		} else if len(ranges) == 0 || !ranges[len(ranges)-1].Contains(prefix) {
			ranges = append(ranges, keyRange)
		}
	}
	return ranges, nil
}

// Run erases config.Ranges from the cluster to which stores is connected. It checks the arguments and the
// caller's role before it changes anything.
func Run(ctx context.Context, stores *client.Client, config Config) (summary Summary, err error) {
	status, err := stores.GetStatus(ctx)
	if err != nil {
		return summary, err
	}
	config.peerClusterID = status.GetState().GetReplication().GetPeer().GetClusterId()
	targets, err := openTargets(ctx, status.ClusterId, stores.Now, config)
	if err != nil {
		return summary, err
	}
	lock, err := acquireLock(ctx, stores, status.Members, len(targets) > 0, config)
	defer lock.release()
	if err != nil {
		return summary, err
	}
	if summary.Version, err = config.DeleteRanges(ctx, config.Ranges); err != nil {
		return summary, err
	}
	head, err := stores.Read(ctx, &pb.ReadRequest{})
	if err != nil {
		return summary, err
	}
	erasure := store.Erasure{Ranges: config.Ranges, Version: summary.Version, Sequence: head.Sequence}
	fmt.Fprintf(config.Progress, "deleted at version %d\n", erasure.Version)
	p := &purge{stores: stores, config: config, clusterID: status.ClusterId, erasure: erasure, targets: targets}
	summary.StoreCount, err = p.run(ctx)
	isPurged, isStandbyPurged := err == nil, false
	if isPurged {
		var standbyStoreCount int
		standbyStoreCount, err = p.purgeOtherCluster(ctx)
		summary.StoreCount, isStandbyPurged = summary.StoreCount+standbyStoreCount, err == nil
	}
	lockContext, cancel := lock.deriveContext(ctx)
	defer cancel()
	// The archives come last, because an archiver may copy from the log until that is purged.
	for _, t := range targets {
		isSourcePurged := isStandbyPurged || (isPurged && t.GetClusterID() != config.peerClusterID)
		count, archiveErr := t.applyErasure(lockContext, erasure, isSourcePurged, config)
		if summary.RewrittenObjectCount += count; archiveErr != nil {
			err = errors.Join(err, fmt.Errorf("%q: %w", t.location, archiveErr))
		}
	}
	if len(targets) > 0 && ctx.Err() == nil {
		// The lost lock is the cause of the other errors.
		err = cmp.Or(lock.checkHeld(), err)
	}
	if err != nil {
		err = fmt.Errorf("the keys are deleted, but the erasure is incomplete; run it again: %w", err)
	}
	return summary, err
}
