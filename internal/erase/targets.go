package erase

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// eraser is an archive.Eraser or an archive.BackupEraser.
type eraser interface {
	GetClusterID() string
	GetLastVersion() uint64
	EraseRows(ctx context.Context, ranges []txn.Range, version uint64, progressOutput io.Writer) (int, error)
}

// target is an open archive or backup.
type target struct {
	eraser
	location string
	// isOld is set if it belongs to one of Config.OldClusterIDs.
	isOld bool
}

// getArchive returns nil unless t is an archive of the cluster with clusterID.
func (t target) getArchive(clusterID string) *archive.Eraser {
	if eraser, isArchive := t.eraser.(*archive.Eraser); isArchive && t.GetClusterID() == clusterID {
		return eraser
	}
	return nil
}

// applyErasure returns the number of rewritten objects. isPurged is set if the purge of erasure has succeeded.
func (t target) applyErasure(ctx context.Context, erasure store.Erasure, isPurged bool, config Config) (int, error) {
	// t was opened before the delete. If it had a later version, a forced recovery has used versions again.
	version := max(erasure.Version, t.GetLastVersion()+1)
	if t.isOld {
		version = math.MaxUint64
	}
	var fenceErr error
	if eraser, isArchive := t.eraser.(*archive.Eraser); isArchive {
		fenceErr = eraser.RecordErasure(ctx, erasure.Ranges, version)
	}
	if isPurged {
		fenceErr = cmp.Or(fenceErr, t.stopEarlierWrites(ctx, erasure.Version, config))
	}
	rewrittenCount, err := t.EraseRows(ctx, erasure.Ranges, version, config.Progress)
	return rewrittenCount, cmp.Or(err, fenceErr)
}

// stopEarlierWrites returns nil once no process can add rows from before version to t, if that is an archive.
func (t target) stopEarlierWrites(ctx context.Context, version uint64, config Config) error {
	eraser, isArchive := t.eraser.(*archive.Eraser)
	if !isArchive {
		return nil
	} else if t.isOld {
		// Its archivers must have stopped.
		version = math.MaxUint64
	} else if err := eraser.FenceArchivers(ctx, version); err != nil {
		return err
	}
	return eraser.WaitForWriters(ctx, version, config.Timeout, config.Progress)
}

func openTargets(ctx context.Context, clusterID string, now func() int64, config Config) (targets []target, err error) {
	for _, a := range config.Archives {
		opened, err := archive.OpenEraser(ctx, a.Objects)
		if err != nil {
			return nil, fmt.Errorf("archive %q: %w", a.Location, err)
		}
		opened.Now = now
		targets = append(targets, target{eraser: opened, location: a.Location})
	}
	for _, path := range config.BackupPaths {
		opened, err := archive.OpenBackupEraser(path, config.Timeout)
		if err != nil {
			return nil, fmt.Errorf("backup %q: %w", path, err)
		}
		targets = append(targets, target{eraser: opened, location: path})
	}
	for index, t := range targets {
		owner := t.GetClusterID()
		targets[index].isOld = owner != clusterID && (config.peerClusterID == "" || owner != config.peerClusterID)
		if targets[index].isOld && !slices.Contains(config.OldClusterIDs, owner) {
			return nil, txn.ErrInvalidArgument.Withf("%q belongs to cluster %.64q, and this is cluster %s; if this one has "+
				"replaced it, stop its archiver and pass its ID as --old-cluster-id", t.location, owner, clusterID)
		}
	}
	return targets, nil
}
