package workload

import (
	"context"
	"errors"
	"time"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/wakeup"
	"github.com/seqkv/seqkv/test/history"
)

const (
	// maxLongSnapshotAge is several times the age at which an ordinary snapshot expires.
	maxLongSnapshotAge = 15 * time.Second
	longSnapshotPause  = 100 * time.Millisecond
)

// runLongSnapshots creates one long snapshot after another until ctx ends, and reads each through all clients.
// Faults may end a snapshot or prevent its creation, so only the calls that succeed are recorded.
func (w *worker) runLongSnapshots(ctx context.Context) {
	for wakeup.Sleep(ctx, longSnapshotPause) {
		id, err := w.home.createSnapshot(ctx)
		if err != nil {
			continue
		}
		end := time.Now().Add(time.Duration(w.Int64N(int64(maxLongSnapshotAge))))
		for time.Now().Before(end) && !errors.Is(err, seqkv.ErrSnapshotExpired) &&
			wakeup.Sleep(ctx, longSnapshotPause) {
			scan := history.Scan{Range: w.pickRange(), Limit: 1 + w.IntN(finalScanPageRows), Reverse: w.hasChance(50)}
			err = pickOne(w.generator, w.clients...).scanSnapshot(ctx, id, scan)
		}
		// A snapshot that is not released expires by itself.
		_ = w.home.execute(func(db *seqkv.DB) error { return db.ReleaseSnapshot(ctx, id) })
	}
}

// createSnapshot records a fresh read of no keys at the version of the snapshot.
func (c *Client) createSnapshot(ctx context.Context) (id seqkv.SnapshotID, err error) {
	operation := history.Operation{Method: history.MethodRead, Start: c.recorder.Now()}
	err = c.execute(func(db *seqkv.DB) (err error) {
		id, err = db.CreateSnapshot(ctx)
		return err
	})
	if err == nil {
		operation.Snapshot = &history.Snapshot{Version: id.Version}
		c.finishOperation(&operation, nil)
	}
	return id, err
}

func (c *Client) scanSnapshot(ctx context.Context, id seqkv.SnapshotID, scan history.Scan) error {
	request := encodeScan(scan)
	request.SnapshotID = id.String()
	operation := history.Operation{
		Method: history.MethodScan, Scan: &scan, AtVersion: &id.Version, Start: c.recorder.Now(),
	}
	err := c.execute(func(db *seqkv.DB) error {
		page, err := db.Scan(ctx, request)
		if err == nil {
			operation.Snapshot = decodePage(page)
		}
		return err
	})
	if err == nil {
		c.finishOperation(&operation, nil)
	}
	return err
}
