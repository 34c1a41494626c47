package erase

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/txn"
)

// eraser is an archive.Eraser or an archive.BackupEraser.
type eraser interface {
	GetClusterID() string
	EraseRows(ctx context.Context, ranges []txn.Range, version uint64, progressOutput io.Writer) (int, error)
}

// target is an open archive or backup.
type target struct {
	eraser
	location string
	// isOld is set if it belongs to one of Config.OldClusterIDs.
	isOld bool
}

func openTargets(ctx context.Context, clusterID string, config Config) (targets []target, err error) {
	for _, a := range config.Archives {
		opened, err := archive.OpenEraser(ctx, a.Objects)
		if err != nil {
			return nil, fmt.Errorf("archive %q: %w", a.Location, err)
		}
		targets = append(targets, target{eraser: opened, location: a.Location})
	}
	for _, path := range config.BackupPaths {
		opened, err := archive.OpenBackupEraser(path)
		if err != nil {
			return nil, fmt.Errorf("backup %q: %w", path, err)
		}
		targets = append(targets, target{eraser: opened, location: path})
	}
	for index, t := range targets {
		owner := t.GetClusterID()
		if targets[index].isOld = owner != clusterID; owner != clusterID && !slices.Contains(config.OldClusterIDs, owner) {
			return nil, txn.ErrInvalidArgument.Withf("%q belongs to cluster %.64q, and this is cluster %s; if this one has "+
				"replaced it, stop its archiver and pass its ID as --old-cluster-id", t.location, owner, clusterID)
		}
	}
	return targets, nil
}
