package engine

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// The cache list names the key ranges that are in memory. An engine saves it for its next start, and gives parts of
// it to new copies. It has no rows, which are always read from the engine's own tables. So a list that is old,
// damaged or foreign costs only time. See journal/warm-starts.md.
//
// A list is a sequence of pages. Each range of a page is a uvarint of twice its row count plus its reference bit, and
// then its two bounds. A bound is the length that it shares with the previous one, and its suffix. The file is an S2
// stream, which has checksums, of the pages with their lengths.

const (
	cacheListName = "cache-list-1"
	// A page ends with the segment in which it reaches maxPageRows or maxCachePageBytes. A range without rows counts as one.
	maxPageRows       = 32 << 10
	maxCachePageBytes = 1 << 20
	// maxCacheListBytes limits what is read of the file.
	maxCacheListBytes = 1 << 30
	// cacheListPauseFactor keeps the saves of a large cache at 2% of one CPU.
	cacheListPauseFactor = 50
)

// cachePageWriter encodes ascending ranges.
type cachePageWriter struct {
	page, previousBound []byte
	rowCount            int
}

func (w *cachePageWriter) addRange(cached *rowcache.CachedRange) {
	header := uint64(cached.RowCount) << 1
	if cached.IsAccessed {
		header |= 1
	}
	w.page, w.rowCount = binary.AppendUvarint(w.page, header), w.rowCount+max(cached.RowCount, 1)
	for _, bound := range [2][]byte{cached.Start, cached.End} {
		commonLength := rowcache.GetCommonPrefixLength(w.previousBound, bound)
		w.page = txn.AppendBytes(binary.AppendUvarint(w.page, uint64(commonLength)), bound[commonLength:])
		w.previousBound = append(w.previousBound[:0], bound...)
	}
}

// visitCachePage calls visit with each range of page, which may be malformed, until it returns an error.
// visit must not retain the range.
func visitCachePage(page []byte, visit func(*rowcache.CachedRange) error) error {
	var cached rowcache.CachedRange
	for reader := txn.NewReader(page); reader.Len() > 0; {
		header := reader.ReadUvarint()
		cached.RowCount, cached.IsAccessed = int(min(header>>1, maxPageRows)), header&1 == 1
		cached.Start = append(append(cached.Start[:0], reader.ReadPrefixOf(cached.End)...), reader.ReadBytes()...)
		cached.End = append(append(cached.End[:0], reader.ReadPrefixOf(cached.Start)...), reader.ReadBytes()...)
		if reader.Failed() || !areValidBounds(cached.Start, cached.End) {
			return txn.ErrMalformed.Withf("page of %d bytes of a cache list is malformed", len(page))
		}
		if err := visit(&cached); err != nil {
			return err
		}
	}
	return nil
}

// areValidBounds reports whether the row cache can store the bounds of a range.
func areValidBounds(start, end []byte) bool {
	return len(start) <= rowcache.MaxBoundBytes &&
		(len(end) <= rowcache.MaxBoundBytes || bytes.Equal(end, rowcache.MaxKey))
}

// ReadCachePage returns the first page of the cache list of keyRange, and the start of the next one, which is nil
// after the last.
func (e *Engine) ReadCachePage(keyRange txn.Range) (page, nextStart []byte, err error) {
	if err := e.addUser(); err != nil {
		return nil, nil, err
	}
	defer e.users.Done()
	var writer cachePageWriter
	for start, end := keyRange.Start, rowcache.NormalizeEnd(keyRange.End); rowcache.IsBelow(start, end); {
		if writer.rowCount >= maxPageRows || len(writer.page) >= maxCachePageBytes {
			return writer.page, bytes.Clone(start), nil
		}
		start = e.rows.ListCachedRanges(start, end, writer.addRange)
	}
	return writer.page, nil, nil
}

func (e *Engine) getCacheListPath() string { return e.fs.PathJoin(e.options.Dir, cacheListName) }

// runCacheListSaves saves the list after it has changed, at most once per checkpoint interval.
func (e *Engine) runCacheListSaves() {
	for pause := e.options.CheckpointInterval; wakeup.Sleep(e.lifetime, pause); {
		select {
		case <-e.cacheListSignal:
		case <-e.lifetime.Done():
			return
		}
		start := time.Now()
		e.SaveCacheList()
		pause = max(e.options.CheckpointInterval, cacheListPauseFactor*time.Since(start))
	}
}

// SaveCacheList records which ranges are cached, so that the next Open loads them. The engine also does that by
// itself. It keeps the previous list until it has loaded that, and after an error.
func (e *Engine) SaveCacheList() {
	e.cacheListMutex.Lock()
	defer e.cacheListMutex.Unlock()
	if e.IsWarming() {
		return
	}
	path := e.fs.PathJoin(e.getStagingDirectory(), cacheListName)
	err := e.writeCacheList(path)
	if err == nil {
		err = e.options.FS.Rename(path, e.getCacheListPath())
	}
	if err != nil {
		_ = e.options.FS.Remove(path)
		if e.lifetime.Err() == nil {
			e.options.Logger.Warn("storage could not save its cache list; the next start may be slower", "error", err)
		}
	}
}

func (e *Engine) writeCacheList(path string) (err error) {
	file, err := e.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A vfs.File may modify what it writes, and s2 starts with a global slice, so the buffer copies that.
	buffer := bufio.NewWriter(file)
	writer := s2.NewWriter(buffer, s2.WriterConcurrency(1), s2.WriterBlockSize(writeBufferBytes))
	for start := []byte{}; start != nil && err == nil; {
		var page []byte
		if page, start, err = e.ReadCachePage(txn.Range{Start: start}); err == nil {
			_, err = writer.Write(txn.AppendBytes(nil, page))
		}
	}
	return errors.Join(err, writer.Close(), buffer.Flush(), file.SyncData(), file.Close())
}

// readCacheList returns the pages of the saved list that precede any damage.
func (e *Engine) readCacheList() (pages [][]byte) {
	var content []byte
	file, err := e.options.FS.Open(e.getCacheListPath())
	if err == nil {
		defer file.Close()
		content, err = io.ReadAll(io.LimitReader(s2.NewReader(file), maxCacheListBytes))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		e.options.Logger.Warn("storage could not read all of its cache list; reads are slower at first", "error", err)
	}
	for reader := txn.NewReader(content); reader.Len() > 0; {
		if page := reader.ReadBytes(); !reader.Failed() {
			pages = append(pages, page)
		}
	}
	return pages
}
