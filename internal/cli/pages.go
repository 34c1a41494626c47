package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/seqkv/seqkv"
)

// scanPages passes visit the pages of one snapshot, with up to limit rows in all, or every row for 0.
// request has Start and End, and no Prefix. A scan of several pages uses a long snapshot if the cluster has them.
func (s *session) scanPages(
	ctx context.Context, request seqkv.ScanRequest, limit int, visit func(page *seqkv.ScanResponse) error,
) error {
	mayOpenSnapshot := true
	for rowCount := 0; ; {
		if limit > 0 {
			request.Limit = min(limit-rowCount, seqkv.MaxScanRows)
		}
		page, err := s.db.Scan(ctx, request)
		if errors.Is(err, seqkv.ErrSnapshotExpired) {
			return fmt.Errorf("%w after %d rows; continue at a newer snapshot with %s",
				err, rowCount, formatScanFlags(request, limit-rowCount))
		}
		if err != nil {
			return err
		}
		isLast := !page.More || rowCount+len(page.Entries) == limit
		// A long snapshot costs each store a checkpoint, which is more than reading the first page twice.
		if !isLast && mayOpenSnapshot {
			mayOpenSnapshot = false
			if snapshot := s.openSnapshot(ctx); snapshot != nil {
				defer snapshot.Close()
				request.SnapshotID = snapshot.GetID().String()
				request.ReadVersion, request.HasReadVersion = snapshot.GetID().Version, true
			}
			continue
		}
		if err := visit(page); err != nil || isLast {
			return err
		}
		rowCount += len(page.Entries)
		request.ReadVersion, request.HasReadVersion = page.ReadVersion, true
		if request.Reverse {
			request.End = page.ContinueKey
		} else {
			request.Start = page.ContinueKey
		}
	}
}

// openSnapshot returns nil if the cluster provides no long snapshot.
func (s *session) openSnapshot(ctx context.Context) *seqkv.Snapshot {
	// A canceled call would leave a snapshot whose ID nobody has. The call ends within 5 s by itself.
	snapshot, err := s.db.OpenSnapshot(context.WithoutCancel(ctx))
	if err != nil && !errors.Is(err, seqkv.ErrIncompatible) {
		slog.Warn("cannot open a long snapshot, so the snapshot lasts only 5 s under load", "error", err)
	}
	return snapshot
}
