package simulation

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/seqkv/seqkv/internal/archive"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/history"
)

// maxUndoneTransactions limits the history that checkPastChanges reads.
const maxUndoneTransactions = 300

// checkPastChanges requires that the archive's scan at version has the rows that were restored from it, and that
// undoing the history before it, by the previous values, gives the archive's earlier scan.
func (c *Cluster) checkPastChanges(ctx context.Context, version uint64, restored []history.Item) {
	reader, clusterID, err := archive.OpenReader(ctx, c.objects)
	if err != nil {
		c.failf("archive: %v", err)
	}
	scanAt := func(version uint64) (map[string]history.Item, error) {
		rows := map[string]history.Item{}
		for request := (txn.ScanAsOfRequest{Version: version, HasVersion: true}); ; {
			page, err := reader.ScanAsOf(ctx, clusterID, request)
			if err != nil {
				return nil, err
			}
			for _, item := range page.Entries {
				rows[string(item.Key)] = history.Item{
					Key: string(item.Key), Value: string(item.Value), Version: item.Version, Exists: true, ExpireTime: item.ExpireTime,
				}
			}
			if request.ContinueKey = page.ContinueKey; page.ContinueKey == nil {
				return rows, nil
			}
		}
	}
	rows, err := scanAt(version)
	if errors.Is(err, txn.ErrHistoryTruncated) {
		// An archiver was killed between a base and its index, or during its retention.
		return
	} else if err != nil {
		c.failf("archive: scan as of version %d: %v", version, err)
	}
	remaining := maps.Clone(rows)
	for _, item := range restored {
		if delete(remaining, item.Key); rows[item.Key] != item {
			c.failf("archive: scan as of version %d has %+v, but the restore has %+v", version, rows[item.Key], item)
		}
	}
	for _, item := range remaining {
		if item.ExpireTime == 0 {
			c.failf("archive: scan as of version %d has %+v, which the restore lacks", version, item)
		}
	}
	page, err := reader.ReadHistory(ctx, clusterID, txn.HistoryRequest{MaxVersion: version, Limit: maxUndoneTransactions})
	if err != nil {
		c.failf("archive: history through version %d: %v", version, err)
	}
	for _, entry := range page.Entries {
		if !undoChanges(rows, entry.Changes) {
			return
		}
		version = entry.Version - 1
	}
	if expected, err := scanAt(version); err == nil && !maps.Equal(rows, expected) {
		c.failf("archive: the previous values lead to %v at version %d, but its scan has %v", rows, version, expected)
	}
}

// undoChanges reports whether all previous values are known.
func undoChanges(rows map[string]history.Item, changes []txn.Change) bool {
	for _, change := range slices.Backward(changes) {
		switch key, previous := string(change.Key), change.Previous; {
		case previous == nil:
			return false
		case previous.Exists:
			rows[key] = history.Item{
				Key: key, Value: string(previous.Value), Version: previous.Version, Exists: true, ExpireTime: previous.ExpireTime,
			}
		case change.Kind != txn.MutationDeleteRange:
			delete(rows, key)
		}
	}
	return true
}
