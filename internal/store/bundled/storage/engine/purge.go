package engine

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/platform/dirsync"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// A purge does not infer from the history of compactions which files have erased rows. It reads the files, without
// regard to tombstones, and rewrites or awaits those that have one. See journal/erasure.md.

// maxConcurrentRewrites ranges share one compaction of level 0, which rewrites the whole level below. Pebble runs
// requested compactions in order, so more of them would delay one that a checkpoint waits for.
const maxConcurrentRewrites = 8

// CheckHistoryAfter returns nil if every readable snapshot and every export of a backup includes the batch with
// sequence. That remains so.
func (e *Engine) CheckHistoryAfter(sequence uint64) error {
	if e.base.Load().sequence < sequence {
		return txn.ErrUnavailable.Withf("snapshots from before the erasure have not expired yet")
	}
	e.history.mutex.Lock()
	defer e.history.mutex.Unlock()
	for export := range e.history.exportHorizons {
		if export.Position.Sequence < sequence {
			return store.ErrOldBackup
		}
	}
	return nil
}

// PurgeFiles returns nil if no file has a row of erasure, and otherwise makes progress toward that. CheckHistoryAfter
// must have succeeded, and no export may have such a row.
func (e *Engine) PurgeFiles(ctx context.Context, erasure store.Erasure) error {
	if err := e.addUser(); err != nil {
		return err
	}
	defer e.users.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(e.lifetime, cancel)()
	for ranges := range slices.Chunk(erasure.Ranges, maxConcurrentRewrites) {
		var rewrites errgroup.Group
		for _, keyRange := range ranges {
			rewrites.Go(func() error { return e.purgeTables(ctx, keyRange, erasure.Version) })
		}
		if err := rewrites.Wait(); err != nil {
			return err
		}
	}
	// From here on, no new file can get an erased row.
	if err := e.purgeSavedRows(ctx, erasure); err != nil {
		return err
	} else if err := e.repeatRemovals(); err != nil {
		return err
	} else if err := e.checkObsoleteTables(ctx, erasure); err != nil {
		return err
	}
	// Its bounds may be erased keys.
	e.SaveCacheList()
	return nil
}

// purgeTables returns nil if none of Pebble's current tables has a row in keyRange that precedes version.
func (e *Engine) purgeTables(ctx context.Context, keyRange txn.Range, version uint64) error {
	span, err := e.findErasedSpan(ctx, keyRange, version)
	if err != nil || span.end == nil {
		return err
	}
	if err := e.checkRowsDeleted(keyRange, version); err != nil {
		return err
	} else if err := e.rewriteSpan(ctx, span); err != nil {
		return e.reportError(err)
	}
	if span, err = e.findErasedSpan(ctx, keyRange, version); err == nil && span.end != nil {
		err = txn.ErrUnavailable.Withf("a table still has erased rows")
	}
	return err
}

// findErasedSpan returns a span whose rewrite replaces a table that has an erased row, or an empty span.
func (e *Engine) findErasedSpan(ctx context.Context, keyRange txn.Range, version uint64) (keySpan, error) {
	erased := getRowSpan(keyRange)
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(rowKeyspace.getBounds()))
	if err != nil {
		return keySpan{}, err
	}
	for _, table := range slices.Concat(levels...) {
		span := getTableSpan(table)
		// The file of a virtual table, which a repair leaves, also has rows outside of the table's span.
		if !table.Virtual && !span.overlaps(erased) {
			continue
		} else if !table.Virtual {
			span = erased
		}
		path := e.getTablePath(table.BackingSSTNum)
		if hasRow, err := e.hasErasedRow(ctx, path, []txn.Range{keyRange}, version); err != nil || hasRow {
			return span.intersect(getRowSpan(txn.Range{End: rowcache.MaxKey[:rowcache.MaxBoundBytes]})), err
		}
	}
	return keySpan{}, nil
}

func getRowSpan(keyRange txn.Range) keySpan {
	return keySpan{start: rowKeyspace.appendKey(nil, keyRange.Start), end: rowKeyspace.appendKey(nil, keyRange.End)}
}

// hasErasedRow reports whether the table file at path has a row in ranges that precedes version.
func (e *Engine) hasErasedRow(ctx context.Context, path string, ranges []txn.Range, version uint64) (hasRow bool, _ error) {
	// e.fs would report a file that has been deleted meanwhile as damage.
	file, err := openTable(e.options.FS, path)
	if err != nil {
		return false, err
	}
	err = readTableFile(ctx, file, func(reader *sstable.Reader) error {
		for _, keyRange := range ranges {
			span := getRowSpan(keyRange)
			iterator, err := reader.NewIter(sstable.NoTransforms, span.start, span.end, sstable.AssertNoBlobHandles)
			if err != nil {
				return err
			}
			for row := iterator.SeekGE(span.start, 0); row != nil && err == nil && !hasRow; row = iterator.Next() {
				if kind := row.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
					var stored []byte
					var rowVersion uint64
					if stored, _, err = row.Value(nil); err == nil {
						rowVersion, _, err = decodeStoredValue(stored)
					}
					hasRow = store.UnpackVersion(rowVersion) < version
				}
			}
			if err := errors.Join(err, iterator.Error(), iterator.Close()); err != nil || hasRow {
				return err
			}
		}
		return nil
	})
	return hasRow, err
}

// checkRowsDeleted returns an error if the base has a row in keyRange that precedes version. No compaction would drop
// it. The delete reaches only the shards that this process applies.
func (e *Engine) checkRowsDeleted(keyRange txn.Range, version uint64) error {
	reader, err := e.openBase(rowKeyspace)
	if err != nil {
		return err
	}
	defer reader.close()
	isDeleted := true
	err = reader.iterate(keyRange.Start, keyRange.End, false, func(_, _ []byte, rowVersion uint64) bool {
		isDeleted = store.UnpackVersion(rowVersion) >= version
		return isDeleted
	})
	if err == nil && !isDeleted {
		return txn.ErrUnavailable.Withf("an outdated copy of a shard has not been dropped yet")
	}
	return err
}

// rewriteSpan compacts span down to the last level. Pebble moves a table that overlaps nothing below it, and compacts
// only out of a higher level. So a new table above all others first gets a tombstone on either side of span.
func (e *Engine) rewriteSpan(ctx context.Context, span keySpan) error {
	start, end := getUnusedKeyBelow(span.start), getUnusedKey(keySpan{start: span.end})
	if err := e.ingestTable(func(files *runWriter) error {
		return errors.Join(files.delete(rowKeyspace, start[1:]), files.delete(rowKeyspace, end[1:]))
	}); err != nil {
		return err
	}
	forcedCompactionCounter.Inc()
	return e.db.Compact(ctx, start, end, false)
}

// getUnusedKeyBelow returns a Pebble key at or shortly before key that no row can have.
func getUnusedKeyBelow(key []byte) []byte {
	trimmed := bytes.TrimRight(key[:min(len(key), 1+txn.MaxKeyBytes)], "\x00")
	if len(trimmed) == 1 {
		return trimmed
	}
	unused := bytes.Repeat([]byte{0xff}, 1+txn.MaxKeyBytes+1)
	unused[copy(unused, trimmed)-1]--
	return unused
}

// purgeSavedRows discards the saved tables if one may have a row of erasure.
func (e *Engine) purgeSavedRows(ctx context.Context, erasure store.Erasure) error {
	e.savedRows.mutex.Lock()
	directory := e.savedRows.directory
	e.savedRows.mutex.Unlock()
	if directory == "" {
		return nil
	}
	names, err := e.fs.List(e.getSavedPath(directory, ""))
	if err != nil {
		return err
	}
	for _, name := range names {
		hasRow, err := e.hasErasedRow(ctx, e.getSavedPath(directory, name), erasure.Ranges, erasure.Version)
		if hasRow || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
			return e.discardSavedRows()
		}
	}
	return nil
}

// repeatRemovals removes e.undeletedTables, which would otherwise remain until the engine reopens.
func (e *Engine) repeatRemovals() error {
	for path := range e.undeletedTables.Range {
		if err := e.fs.Remove(path.(string)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	// A power loss must not bring a staged table back.
	return dirsync.Sync(e.options.FS, e.getStagingDirectory())
}

// checkObsoleteTables returns an error while a file that Pebble is about to delete has a row of erasure.
func (e *Engine) checkObsoleteTables(ctx context.Context, erasure store.Erasure) error {
	names, err := e.fs.List(e.options.Dir)
	if err != nil {
		return err
	}
	levels, err := e.db.SSTables()
	if err != nil {
		return err
	}
	isCurrent := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		isCurrent[e.getTablePath(table.BackingSSTNum)] = true
	}
	for _, name := range names {
		path := e.fs.PathJoin(e.options.Dir, name)
		if isCurrent[path] || !strings.HasSuffix(name, tableFileSuffix) {
			continue
		}
		// A file that cannot be read is deleted, or is the unfinished output of a compaction, whose inputs still exist.
		if hasRow, _ := e.hasErasedRow(ctx, path, erasure.Ranges, erasure.Version); hasRow {
			return txn.ErrUnavailable.Withf("old table files are not deleted yet")
		}
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	// A power loss must not bring a deleted file back.
	return errors.Join(dirsync.Sync(e.options.FS, e.options.Dir), dirsync.Sync(e.options.FS, e.getStagingDirectory()))
}
