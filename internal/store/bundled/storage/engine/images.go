package engine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// An image (savedrows.go) is a table with all rows of some key ranges, and a page of a cache list that has those ranges.

// mayWriteImage reports whether the cache has the rows in use, and nothing waits for the running checkpoint.
func (e *Engine) mayWriteImage() bool {
	return !e.IsWarming() &&
		(e.options.hasAllImages || (e.checkpointDeadline.Load() != nil && !e.isUsageAbove(urgentPercent)))
}

// writeImages saves the rows in use of s from start on, until the images have maxBytes or the keyspace ends.
func (e *Engine) writeImages(directory string, start []byte, s *snapshot, maxBytes uint64) ([]savedTable, error) {
	var images []savedTable
	files := &runWriter{engine: e, isSequential: true}
	defer files.removeFiles()
	for rowcache.IsBelow(start, rowcache.MaxKey) && files.byteCount < maxBytes && e.mayWriteImage() {
		end, err := e.writeImage(files, start, s, maxBytes-files.byteCount)
		if err != nil {
			return nil, err
		}
		image := savedTable{name: createSavedName(), isImage: true, span: keySpan{
			start: rowKeyspace.appendKey(nil, start), end: rowKeyspace.appendEnd(nil, end),
		}}
		if err := e.options.FS.Rename(files.paths[len(images)], e.getSavedPath(directory, image.name)); err != nil {
			return nil, err
		}
		images, start = append(images, image), end
	}
	return images, nil
}

// writeImage writes one table of about maxBytes at most, and returns the end of the keys that it covers.
func (e *Engine) writeImage(files *runWriter, start []byte, s *snapshot, maxBytes uint64) (end []byte, err error) {
	var saved cachePageWriter
	var value []byte
	rows := new(scanner).configure(e.rows, s.stamp, maxCachedScanRows, warmWindowBytes)
	saveRange := func(cached *rowcache.CachedRange) error {
		rows.Reset()
		if _, isComplete := rows.ScanCached(cached.Start, cached.End); !isComplete || rows.HasMore {
			return nil
		}
		saved.addRange(cached)
		for index := range rows.Result.GetRowCount() {
			value = appendStoredValue(value[:0], rows.Result.GetVersion(index), rows.Result.GetValue(index))
			if err := files.set(rowKeyspace, rows.Result.GetKey(index), value); err != nil {
				return err
			}
		}
		return nil
	}
	maxBytes = min(maxBytes, e.options.getTableBytes())
	var listed cachePageWriter
	for rowcache.IsBelow(start, rowcache.MaxKey) && saved.rowCount < maxImageRows && files.getFileBytes() < maxBytes {
		listed = cachePageWriter{page: listed.page[:0]}
		start = e.rows.ListCachedRanges(start, rowcache.MaxKey, func(cached *rowcache.CachedRange) {
			// Eviction clears the bits of online players too.
			if cached.IsAccessed || cached.IsShortRun() {
				listed.addRange(cached)
			}
		})
		if err := cmp.Or(e.lifetime.Err(), visitCachePage(listed.page, saveRange)); err != nil {
			return nil, err
		}
	}
	return start, cmp.Or(files.set(imagePageKeyspace, nil, saved.page), files.finishFile())
}

// borrowedFile is a file that its opener closes. NewExternalIter would close only some of its files after an error.
type borrowedFile struct{ sstable.ReadableFile }

func (borrowedFile) Close() error { return nil }

// loadImage caches the ranges of the image at index of c, which is the catalog of the checkpoint base.
func (e *Engine) loadImage(c catalog, index int, base *baseSnapshot) error {
	var newestFirst []sstable.ReadableFile
	for offset, table := range slices.Backward(c.tables[index:]) {
		if offset == 0 || (!table.isImage && table.span.overlaps(c.tables[index].span)) {
			// e.fs would report damage as that of the engine.
			file, err := openTable(e.options.FS, e.getSavedPath(c.directory, table.name))
			if err != nil {
				return err
			}
			defer file.Close()
			newestFirst = append(newestFirst, borrowedFile{file})
		}
	}
	iterator, err := pebble.NewExternalIter(e.pebbleOptions, nil, [][]sstable.ReadableFile{newestFirst})
	if err != nil {
		return err
	}
	if !iterator.SeekGE(imagePageKeyspace.appendKey(nil, nil)) {
		return errors.Join(txn.ErrMalformed.Withf("image %s has no ranges", c.tables[index].name), iterator.Close())
	}
	w := e.newWarmer(e.lifetime, evictionStopPercent)
	w.reader = &storedReader{keyspace: rowKeyspace, iterator: iterator, base: base}
	return w.loadPage(bytes.Clone(iterator.Value()), func(cached *rowcache.CachedRange) bool {
		return cached.IsAccessed || !e.isUsageAbove(warmPercent)
	})
}
