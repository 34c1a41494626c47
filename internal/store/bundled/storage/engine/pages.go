package engine

import (
	"bytes"
	"math"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxSkippedOutcomes limits the stored outcomes that one page omits, and so the time for which it pins a snapshot.
const maxSkippedOutcomes = 32 << 10

// PageOptions describes the pages of a PageReader.
type PageOptions struct {
	// MaxBytes limits the keys and values of a page that has more than one row.
	MaxBytes int
	// IsPacked puts the rows in PackedRows, which is valid until the next page, and sets the ResumeKey of each page
	// but the last.
	IsPacked bool
	// MaxVersion, if set, omits the rows with a higher version from PackedRows.
	MaxVersion *uint64
}

// PageReader reads a range of rows or outcomes in pages, each from the snapshot that is the latest at the time. It adds
// nothing to the row cache, reuses its buffers, and holds no snapshot or file between two pages.
// See journal/copy-cost.md.
type PageReader struct {
	engine  *Engine
	options PageOptions
	scanner scanner
	// start and end are the bounds of the unread range.
	start, end []byte
	// includeOutcome is nil for rows.
	includeOutcome func(id []byte) bool
	// skippedCount is the stored outcomes that the last page has omitted.
	skippedCount int
	packedRows   []byte
}

// NewRowReader returns a reader of the rows in keyRange.
func (e *Engine) NewRowReader(keyRange txn.Range, options PageOptions) *PageReader {
	return e.newPageReader(e.rows, keyRange, options)
}

// NewOutcomeReader returns a reader of the unexpired outcomes in ids that include selects. Any page may be empty.
func (e *Engine) NewOutcomeReader(ids txn.Range, include func(id []byte) bool, options PageOptions) *PageReader {
	reader := e.newPageReader(e.outcomes, ids, options)
	reader.includeOutcome = include
	return reader
}

func (e *Engine) newPageReader(t table, keyRange txn.Range, options PageOptions) *PageReader {
	reader := &PageReader{engine: e, options: options, start: keyRange.Start, end: rowcache.NormalizeEnd(keyRange.End)}
	reader.scanner.configure(t, 0, math.MaxInt32, max(options.MaxBytes, 1))
	return reader
}

// ReadRowPage returns the first rows of keyRange in the latest snapshot: at most maxBytes, but at
// least one row if there is any. Last means that no more follow.
func (e *Engine) ReadRowPage(keyRange txn.Range, maxBytes int) (*pb.Dump, error) {
	if err := keyRange.Validate(); err != nil {
		return nil, err
	}
	return e.NewRowReader(keyRange, PageOptions{MaxBytes: maxBytes}).ReadPage()
}

// ReadOutcomePage is like ReadRowPage for the unexpired outcomes with an ID above after.
func (e *Engine) ReadOutcomePage(after txn.ID, maxBytes int) (*pb.Dump, error) {
	ids, includeAll := txn.Range{Start: rowcache.GetSuccessor(after[:])}, func([]byte) bool { return true }
	return e.NewOutcomeReader(ids, includeAll, PageOptions{MaxBytes: maxBytes}).ReadPage()
}

// ReadPage returns the next page. Last means that no more follow.
func (r *PageReader) ReadPage() (*pb.Dump, error) {
	e, page := r.engine, &r.scanner
	s, err := e.pinSnapshot(nil)
	if err != nil {
		return nil, err
	}
	defer e.unpinSnapshot(s)
	isRows := page.keyspace == rowKeyspace
	if horizon := encodeIDBound(s.Horizon); !isRows && rowcache.IsBelow(r.start, horizon) {
		r.start = horizon
	}
	page.Stamp, r.skippedCount = s.stamp, 0
	page.Reset()
	for rowcache.IsBelow(r.start, r.end) {
		end := r.end
		if unread := (txn.Range{Start: r.start, End: r.end}); isRows && s.Bulk != nil {
			if err := s.Bulk.checkRange(unread); err != nil {
				return nil, err
			}
			visible := append(s.Bulk.listVisibleRanges(unread, false), txn.Range{Start: end, End: end})[0]
			r.start, end = visible.Start, visible.End
		}
		if err := r.scanWindow(end); err != nil {
			return nil, e.reportError(err)
		}
		// Memory may have deleted all rows of a window.
		if !isRows || page.Result.GetRowCount() > 0 {
			break
		}
	}
	var dump *pb.Dump
	if isRows && r.options.IsPacked {
		dump = s.newDump(rowKeyspace, &rowcache.RowBuffer{})
		dump.PackedRows = r.packRows()
	} else {
		dump = s.newDump(page.keyspace, &page.Result)
	}
	// readWindow has filtered only the stored outcomes.
	dump.Outcomes = slices.DeleteFunc(dump.Outcomes, func(record []byte) bool { return !r.includeOutcome(record[:idBytes]) })
	if dump.Last = !rowcache.IsBelow(r.start, r.end); !dump.Last && r.options.IsPacked {
		dump.ResumeKey = r.start
	}
	return dump, nil
}

// GetScannedCount returns the number of rows or outcomes that the last page has read, with those that it omits.
func (r *PageReader) GetScannedCount() int { return r.skippedCount + r.scanner.Result.GetRowCount() }

// scanWindow adds the cached rows of [r.start, end) to the page, and those of one window of the base. It advances r.start.
func (r *PageReader) scanWindow(end []byte) error {
	e, page := r.engine, &r.scanner
	boundary, isMerged := page.ScanCached(r.start, end)
	next := end
	for !isMerged {
		reader, err := e.openBase(page.keyspace)
		if err != nil {
			return err
		}
		err = r.readWindow(reader, boundary, end)
		reader.close()
		if err != nil {
			return err
		}
		// Eviction may have removed rows that only a new base has.
		next, isMerged = page.window.End, page.MergeWindow(&page.window, func() bool { return e.base.Load() == reader.base })
	}
	if r.start = next; page.HasMore {
		r.start = rowcache.GetSuccessor(page.Result.GetKey(page.Result.GetRowCount() - 1))
	}
	return nil
}

// readWindow fills the window from start on, with as many selected rows of stored as the page has room for.
func (r *PageReader) readWindow(stored *storedReader, start, end []byte) error {
	w, maxBytes := &r.scanner.window, max(r.scanner.MaxBytes-r.scanner.Result.GetByteCount(), 1)
	w.Reset()
	w.Start, w.End = start, end
	stored.ignoresTombstones = true
	r.skippedCount = 0
	return stored.iterate(start, end, false, func(key, value []byte, version uint64) bool {
		switch {
		case w.GetByteCount() >= maxBytes || r.skippedCount == maxSkippedOutcomes:
			w.End = bytes.Clone(key)
			return false
		case r.includeOutcome == nil || r.includeOutcome(key):
			w.Append(key, value, version)
		default:
			r.skippedCount++
		}
		return true
	})
}

func (r *PageReader) packRows() []byte {
	rows, maxVersion := &r.scanner.Result, r.options.MaxVersion
	var row pb.Row
	r.packedRows = r.packedRows[:0]
	for index := range rows.GetRowCount() {
		row.Key = rows.GetKey(index)
		row.Version, row.Value, row.ExpireTime = store.UnpackValue(rows.GetVersion(index), rows.GetValue(index))
		if maxVersion == nil || row.Version <= *maxVersion {
			r.packedRows = store.AppendPackedRow(r.packedRows, &row)
		}
	}
	return r.packedRows
}
