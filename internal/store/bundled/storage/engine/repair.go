package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"

	tableblock "github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/rowblk"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/txn"
)

// Repair restores a damaged table file from its parity (parity.go). If that is impossible, it replaces the key span of
// the file, in all levels, with what can still be read there. The result is an intact database that lacks the keys around
// each damaged block. See journal/storage-repair.md.

// errSpanExtended means that damage was found in a table that reaches beyond the span.
var errSpanExtended = errors.New("the span of the repair was extended")

// ErrDamageNotFound means that a repair has verified every table file and changed nothing.
var ErrDamageNotFound = errors.New("the damage is not in a table file")

// Loss is what a repair could not read. An empty End is unbounded.
type Loss struct {
	Rows []txn.Range
	// Outcomes are ranges of transaction IDs. A bound can have any length.
	Outcomes []txn.Range
}

// LossRecorder returns the Position.Metadata that replaces metadata, atomically with the loss.
type LossRecorder func(metadata []byte, loss Loss) ([]byte, error)

// Repair removes from the closed engine in options.Dir the damage that cause reports, and that of
// missing and truncated table files. The position stays the same. Lost keys then read as absent, so the
// caller must not serve them until it has imported them. Repair deletes the damaged files, and returns
// ErrCorrupt if the damage is not in a table file or the position is lost.
func Repair(ctx context.Context, options Options, cause error, recordLoss LossRecorder) error {
	options.FS, options.Logger = cmp.Or(options.FS, vfs.Default), cmp.Or(options.Logger, slog.Default())
	e := &Engine{options: options, cache: rowcache.New(true, nil), restoredTables: map[string]bool{}}
	e.readFailures.isRepairing = errors.Is(cause, ErrUnreadable)
	e.lifetime, e.endLifetime = context.WithCancel(ctx)
	defer e.endLifetime()
	defer e.cache.Close()
	if err := e.createMissingTables(); err != nil {
		return classifyError(err)
	}
	for {
		if err := e.openDatabase(e.configureRepair); err != nil {
			return classifyError(err)
		}
		err := e.clearStagingDirectory("")
		if err == nil {
			err = e.repairTables(cause, recordLoss)
		}
		if closeErr := e.db.Close(); closeErr != nil || !errors.Is(err, errTableRestored) {
			return errors.Join(classifyError(err), closeErr)
		}
	}
}

func (e *Engine) repairTables(cause error, recordLoss LossRecorder) error {
	var damagedPaths []string
	if path := findDamagedPath(cause); path != "" && !e.restoredTables[path] {
		damagedPaths = append(damagedPaths, path)
	}
	for path, isIntact := range e.restoredTables {
		if !isIntact {
			damagedPaths = append(damagedPaths, path)
		}
	}
	// Opening Pebble has replaced an incomplete manifest.
	for isRepaired := len(e.restoredTables) > 0 || errors.Is(cause, ErrIncompleteManifest); ; isRepaired = true {
		tables, err := e.listTables()
		if err != nil {
			return err
		}
		span, err := e.findDamagedSpan(tables, damagedPaths)
		if err == nil && span.end == nil && !isRepaired && len(damagedPaths) == 0 {
			span, err = e.searchDamagedSpan(tables, cause)
		}
		if err != nil || span.end == nil {
			return err
		}
		// Each attempt extends the span by another table.
		for err = errSpanExtended; errors.Is(err, errSpanExtended); {
			rewrite := &spanRewrite{engine: e, tables: tables, span: span, files: runWriter{engine: e}}
			rewrite.visitKey = rewrite.copyKey
			err = rewrite.run(recordLoss)
			span, damagedPaths = rewrite.span, append(damagedPaths, rewrite.damagedPaths...)
		}
		if err != nil {
			return err
		}
	}
}

// configureRepair keeps Pebble from reading tables by itself, and from refusing missing ones.
func (e *Engine) configureRepair(options *pebble.Options) {
	options.ErrorIfNotExists, options.DisableConsistencyCheck = true, true
	// A repair reads each block once.
	options.CacheSize = 1
	options.DisableAutomaticCompactions, options.DisableTableStats = true, true
	options.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) { e.abortExcise(info.Details) }
}

// abortExcise abandons the directory (manifest.go) if a read fails while a span is removed. Pebble reads each table that
// crosses a bound of the span. Version 2.1 ignores an error there, and would drop the rest of the table.
func (e *Engine) abortExcise(cause error) {
	if e.isExcising.Load() {
		e.isAbandoned.Store(true)
		e.options.Logger.Warn("abandoning a repair after a failed read", "error", cause)
	}
}

// createMissingTables creates an empty file for each missing one. Pebble reports an empty file as a
// damaged table, but does not name the table if the file was missing when it opened.
func (e *Engine) createMissingTables() error {
	if err := e.openDatabase(e.configureRepair); err != nil {
		return err
	}
	// pebble.DB.SSTables fails if a file is missing. Nothing changes the version during a repair.
	var err error
	for _, level := range e.db.DebugCurrentVersion().Levels {
		for info := range level.All() {
			path := e.getTablePath(info.TableBacking.DiskFileNum)
			if _, statErr := e.fs.Stat(path); errors.Is(statErr, fs.ErrNotExist) && err == nil {
				// e.fs would replace the parity file.
				var file vfs.File
				if file, err = e.options.FS.Create(path, vfs.WriteCategoryUnspecified); err == nil {
					err = file.Close()
				}
			}
		}
	}
	return errors.Join(err, e.db.Close())
}

// findDamagedSpan returns the span of a table in damagedPaths or of an incomplete one, if there is any.
func (e *Engine) findDamagedSpan(tables map[string]storedTable, damagedPaths []string) (keySpan, error) {
	for path, stored := range tables {
		info, err := e.fs.Stat(path)
		if err != nil {
			return keySpan{}, err
		}
		if slices.Contains(damagedPaths, path) || info.Size() < max(stored.size, 1) ||
			(stored.size != 0 && info.Size() > stored.size) {
			return stored.span, e.restoreTable(path)
		}
	}
	return keySpan{}, nil
}

// searchDamagedSpan returns the span of a damaged table for a cause that names none. Such a cause usually comes from a
// size estimate, which reads only index blocks, so those of all tables are verified before any data block.
func (e *Engine) searchDamagedSpan(tables map[string]storedTable, cause error) (keySpan, error) {
	for _, verify := range []func(*sstable.Reader) error{
		func(reader *sstable.Reader) error { _, err := reader.Layout(); return err },
		(*sstable.Reader).ValidateBlockChecksums,
	} {
		for path, stored := range tables {
			if err := e.readTable(e.lifetime, path, rate.NewLimiter(rate.Inf, 0), verify); pebble.IsCorruptionError(err) {
				return stored.span, e.restoreTable(path)
			} else if err != nil {
				return keySpan{}, err
			}
		}
	}
	return keySpan{}, ErrCorrupt.Withf("%w: %v", ErrDamageNotFound, cause)
}

// spanRewrite is one attempt to replace a span.
type spanRewrite struct {
	engine *Engine
	tables map[string]storedTable
	span   keySpan
	files  runWriter
	// lost is in key order.
	lost []keySpan
	// visitKey gets each readable Pebble key and its value.
	visitKey func(key, value []byte) error
	// unindexedRows were unreadable when the expiry index was rebuilt.
	unindexedRows []txn.Range
	// damagedPaths are the tables in which damage was found, which may lie outside span.
	damagedPaths []string
}

func (r *spanRewrite) run(recordLoss LossRecorder) error {
	e := r.engine
	defer r.files.removeFiles()
	position, _, err := e.readPosition()
	if err != nil {
		return cmp.Or(e.restoreTable(findDamagedPath(err)), err)
	}
	if err := r.verifyAdjacentTables(); err != nil {
		return err
	}
	// The position gets a file of its own, which no other may overlap.
	for _, part := range []keySpan{
		r.span.intersect(keySpan{end: []byte{byte(positionKeyspace)}}),
		r.span.intersect(keySpan{start: []byte{byte(positionKeyspace) + 1}, end: r.span.end}),
	} {
		if err := cmp.Or(r.copyAroundDamage(part), r.files.finishFile()); err != nil {
			return err
		}
	}
	loss := Loss{Rows: r.getLostRanges(rowKeyspace), Outcomes: r.getLostRanges(outcomeKeyspace)}
	loss.Rows = append(loss.Rows, r.unindexedRows...)
	position.Bulk = position.Bulk.removeStaged(loss.Rows...)
	if position.Metadata, err = recordLoss(position.Metadata, loss); err != nil {
		return err
	}
	if err := cmp.Or(r.files.setPosition(position), r.files.finishFile()); err != nil {
		return err
	}
	span := pebble.KeyRange{Start: r.span.start, End: r.span.end}
	e.isExcising.Store(true)
	_, err = e.db.IngestAndExcise(e.lifetime, r.files.paths, nil, nil, span)
	e.isExcising.Store(false)
	if e.isAbandoned.Load() {
		// The caller repeats a repair that fails with EIO.
		return txn.ErrUnavailable.Withf("a table that was just verified cannot be read during a repair: %w", syscall.EIO)
	} else if err != nil {
		return err
	}
	e.options.Logger.Warn("repaired storage", "directory", e.options.Dir,
		"lost_row_ranges", fmt.Sprintf("%.64q", loss.Rows[:min(len(loss.Rows), maxLoggedRanges)]),
		"lost_row_range_count", len(loss.Rows), "lost_outcome_range_count", len(loss.Outcomes))
	return nil
}

// maxLoggedRanges limits the lost ranges in one line of the log.
const maxLoggedRanges = 8

func (s keySpan) intersect(other keySpan) keySpan {
	return keySpan{
		start: slices.MaxFunc([][]byte{s.start, other.start}, bytes.Compare),
		end:   slices.MinFunc([][]byte{s.end, other.end}, bytes.Compare),
	}
}

// verifyAdjacentTables extends the span by a damaged table among those that the ingestion reads: the
// ones that cross a bound of the span or contain the position.
func (r *spanRewrite) verifyAdjacentTables() error {
	positionKey := positionKeyspace.appendKey(nil, nil)
	for path, stored := range r.tables {
		overlap := stored.span.intersect(r.span)
		hasPosition := !rowcache.IsBelow(positionKey, stored.span.start) &&
			rowcache.IsBelow(positionKey, stored.span.end)
		if r.span.contains(stored.span) || (!rowcache.IsBelow(overlap.start, overlap.end) && !hasPosition) {
			continue
		}
		if err := r.engine.verifyTable(r.engine.lifetime, path, rate.NewLimiter(rate.Inf, 0)); err != nil {
			return cmp.Or(r.extendSpan(err), err)
		}
	}
	return nil
}

func (s keySpan) contains(other keySpan) bool {
	return !rowcache.IsBelow(other.start, s.start) && !rowcache.IsBelow(s.end, other.end)
}

// extendSpan returns errTableRestored if cause reports a table that can be restored, and otherwise errSpanExtended if
// that was not within r.span.
func (r *spanRewrite) extendSpan(cause error) error {
	if err := r.engine.restoreTable(findDamagedPath(cause)); err != nil {
		return err
	}
	stored, isFound := r.tables[findDamagedPath(cause)]
	if !isFound || r.span.contains(stored.span) {
		return nil
	}
	r.span = r.span.extend(stored.span)
	return errSpanExtended
}

// copyAroundDamage copies the readable keys of span, and adds the others to r.lost.
func (r *spanRewrite) copyAroundDamage(span keySpan) error {
	// skipCount doubles while nothing is readable, because each read of a damaged block is slow.
	for skipCount := 1; rowcache.IsBelow(span.start, span.end); {
		next, err := r.copyUntilError(span)
		path := findDamagedPath(err)
		damaged, isFound := r.tables[path]
		if !isFound {
			return err
		}
		if err := r.extendSpan(err); err != nil {
			return err
		}
		if rowcache.IsBelow(span.start, next) {
			span.start, skipCount = next, 1
		}
		if rowcache.IsBelow(span.start, damaged.span.start) {
			// An iterator reads the first block of the next table in each level ahead of time.
			if !rowcache.IsBelow(damaged.span.start, span.end) {
				return err
			}
			if err := r.copyAroundDamage(keySpan{start: span.start, end: damaged.span.start}); err != nil {
				return err
			}
			span.start = damaged.span.start
			continue
		}
		lost := span.intersect(damaged.span)
		if end, err := r.findBlockEnd(path, span.start, skipCount); err != nil {
			return err
		} else if end != nil && rowcache.IsBelow(end, lost.end) {
			lost.end = end
		}
		if !rowcache.IsBelow(lost.start, lost.end) {
			return err
		}
		if last := len(r.lost) - 1; last >= 0 && bytes.Equal(r.lost[last].end, lost.start) {
			r.lost[last].end, skipCount = lost.end, 2*skipCount
		} else {
			r.lost = append(r.lost, lost)
		}
		if !slices.Contains(r.damagedPaths, path) {
			r.damagedPaths = append(r.damagedPaths, path)
		}
		if err := r.rebuildDeadlines(lost); err != nil {
			return err
		}
		span.start = lost.end
	}
	return nil
}

// copyUntilError returns the first key of span that it has not passed.
func (r *spanRewrite) copyUntilError(span keySpan) (next []byte, err error) {
	iterator, err := r.engine.db.NewIter(&pebble.IterOptions{LowerBound: span.start, UpperBound: span.end})
	if err != nil {
		return span.start, err
	}
	next = bytes.Clone(span.start)
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		key := iterator.Key()
		next = append(append(next[:0], key...), 0)
		err = cmp.Or(r.visitKey(key, iterator.Value()), r.engine.lifetime.Err())
	}
	return next, cmp.Or(err, iterator.Close())
}

func (r *spanRewrite) copyKey(key, value []byte) error {
	if err := r.files.set(keyspace(key[0]), key[1:], value); err != nil {
		return err
	}
	return r.files.finishFullFile()
}

// findBlockEnd returns the first key after blockCount data blocks of the table at path, counted from
// the one that would have key. It returns nil if the table ends before that or its index is damaged.
func (r *spanRewrite) findBlockEnd(path string, key []byte, blockCount int) (end []byte, err error) {
	ctx := r.engine.lifetime
	err = r.engine.readTable(ctx, path, rate.NewLimiter(rate.Inf, 0), func(reader *sstable.Reader) error {
		layout, err := reader.Layout()
		if err != nil || layout.Format.BlockColumnar() {
			return err
		}
		for _, handle := range layout.Index {
			ignoreMetadata := func(*tableblock.Metadata, []byte) error { return nil }
			buffer, err := reader.BlockReader().Read(
				ctx, tableblock.NoReadEnv, nil, handle, blockkind.SSTableIndex, ignoreMetadata)
			if err != nil {
				return err
			}
			var index rowblk.IndexIter
			err = index.InitHandle(reader.Comparer, buffer, tableblock.NoTransforms)
			for isValid := err == nil && index.SeekGE(key); isValid && end == nil; isValid = index.Next() {
				blockCount--
				if blockCount == 0 {
					end = rowcache.GetSuccessor(index.Separator())
				}
			}
			if err := cmp.Or(err, index.Close()); err != nil || end != nil {
				return err
			}
		}
		return nil
	})
	if pebble.IsCorruptionError(err) {
		return nil, nil
	}
	return end, err
}

// getLostRanges returns the parts of r.lost in space, without its prefix.
func (r *spanRewrite) getLostRanges(space keyspace) (ranges []txn.Range) {
	for _, lost := range r.lost {
		part := lost.intersect(keySpan{start: []byte{byte(space)}, end: []byte{byte(space) + 1}})
		if rowcache.IsBelow(part.start, part.end) {
			// The end of the keyspace becomes the empty end.
			ranges = append(ranges, txn.Range{Start: limitBound(part.start[1:]), End: limitBound(part.end[1:])})
		}
	}
	return ranges
}

// limitBound returns a valid range bound that divides the valid keys as bound does.
func limitBound(bound []byte) []byte {
	return bytes.Clone(bound[:min(len(bound), rowcache.MaxBoundBytes)])
}
