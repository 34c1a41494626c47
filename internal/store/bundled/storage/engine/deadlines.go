package engine

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// The expiry index is derived from the rows: each put with a deadline adds an entry, also in an import,
// so no export carries it. An entry is removed once its time has passed, or by a sweep (deadlinesweep.go).
// See journal/expiry.md.

// scanDeadlines visits at most scan.Limit entries, including those of other keys than the selected ones.
func (r *reader) scanDeadlines(scan *pb.ExpiryScan, result *pb.ReadResult) error {
	s := r.scanner.configure(r.engine.deadlines, r.snapshot.stamp, int(scan.Limit), txn.MaxScanBytes)
	s.Reverse, s.IsCached = false, false
	if err := r.engine.scan(s, txn.Range{Start: scan.Start, End: scan.End}); err != nil {
		return err
	}
	entries, end := s.Result.CloneRecords(), scan.End
	if s.HasMore {
		end = rowcache.GetSuccessor(entries[len(entries)-1])
	}
	store.SetExpiryEntries(result, scan, entries, end)
	return nil
}

// writeDeadlines writes the new entries of the expiry index in s, and deletes those that have passed.
func (e *Engine) writeDeadlines(files *runWriter, s *snapshot) error {
	start := store.AppendExpiryEntry(nil, s.expiredThrough+1, nil)
	if s.expiredThrough > e.trimmedThrough {
		// In one file with the new entries, the tombstone would make that overlap all stored ones.
		err := files.deleteRange(deadlineKeyspace, store.AppendExpiryEntry(nil, e.trimmedThrough+1, nil), start)
		if err = cmp.Or(err, files.finishFile()); err != nil {
			return err
		}
	}
	return e.writeTable(files, e.deadlines, start, s.stamp)
}

// rebuildDeadlines writes the entries of the expiry index that lie in lost. That takes a scan of all rows. Those that
// are unreadable become part of the loss, whose import adds their entries.
func (r *spanRewrite) rebuildDeadlines(lost keySpan) error {
	var index keySpan
	index.start, index.end = deadlineKeyspace.getBounds()
	lost = lost.intersect(index)
	if !rowcache.IsBelow(lost.start, lost.end) {
		return nil
	}
	var keys [][]byte
	collectEntry := func(rowKey, stored []byte) error {
		version, value, err := decodeStoredValue(stored)
		if _, _, expireTime := store.UnpackValue(version, value); expireTime != 0 {
			key := store.AppendExpiryEntry(deadlineKeyspace.appendKey(nil, nil), expireTime, rowKey[1:])
			if !rowcache.IsBelow(key, lost.start) && rowcache.IsBelow(key, lost.end) {
				keys = append(keys, key)
			}
		}
		return err
	}
	// The span of scan contains every table, so damage does not extend it.
	scan := &spanRewrite{engine: r.engine, tables: r.tables, span: keySpan{end: rowcache.MaxKey}, visitKey: collectEntry}
	lower, upper := rowKeyspace.getBounds()
	err := scan.copyAroundDamage(keySpan{start: lower, end: upper})
	r.unindexedRows = append(r.unindexedRows, scan.getLostRanges(rowKeyspace)...)
	r.damagedPaths = append(r.damagedPaths, scan.damagedPaths...)
	slices.SortFunc(keys, bytes.Compare)
	value := appendStoredValue(nil, rowcache.DeadlineVersion, nil)
	for index := 0; index < len(keys) && err == nil; index++ {
		err = r.files.set(deadlineKeyspace, keys[index][1:], value)
	}
	return err
}
