package rowcache

import (
	"unsafe"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxWritesPerLock bounds the time for which a read waits for a segment.
const maxWritesPerLock = 256

// OutcomeVersion is the version under which outcomes are stored, as if they were rows.
const OutcomeVersion = 1

// DeadlineVersion is the version of each entry of the expiry index.
const DeadlineVersion = 1

// writer changes the tables. It updates rows in place and keeps their previous states in undo
// pages, which are freed in allocation order as snapshots expire.
type writer struct {
	WriteContext
	pool                      *pagePool
	rows, outcomes, deadlines cursor
	// buffer holds a packed value or an entry of the expiry index.
	buffer     []byte
	prefetcher prefetcher

	undoPage   pageID
	undoOffset int
	// garbage is the pages that only snapshots before stamp need.
	garbage []pageID
	// replacedRuns is the segments that only those snapshots need.
	replacedRuns  []*replacedRun
	deleteSamples []DeleteSample
	// dirtiedBytes is the total size of the writes to rows that no checkpoint was waiting for.
	dirtiedBytes int64
}

func (w *writer) applyWrites(writes []stampedWrite) {
	for len(writes) > 0 {
		count := 0
		for count < min(len(writes), maxWritesPerLock) && w.prefetcher.add(writes[count].Key) {
			count++
		}
		w.prefetcher.run(w.rows.table)
		for _, write := range writes[:count] {
			w.Stamp = write.stamp
			w.applyWrite(write.Write)
		}
		w.rows.release()
		writes = writes[count:]
	}
}

func (w *writer) applyOutcomes(records []txn.Record) {
	for _, record := range records {
		id := record[:len(txn.ID{})]
		w.setRow(&w.outcomes, w.outcomes.seek(id), id, OutcomeVersion, record[len(id):])
	}
	w.outcomes.release()
}

// applyDeadlines adds the deadlines of writes to the expiry index. Earlier ones of the same keys stay there.
func (w *writer) applyDeadlines(writes []store.Write) {
	for index := range writes {
		if write := &writes[index]; write.ExpireTime != 0 {
			w.buffer = store.AppendExpiryEntry(w.buffer[:0], write.ExpireTime, write.Key)
			w.setRow(&w.deadlines, w.deadlines.seek(w.buffer), w.buffer, DeadlineVersion, nil)
		}
	}
	w.deadlines.release()
}

func (w *writer) applyWrite(write *store.Write) {
	switch write.Kind {
	case txn.MutationPut:
		version, value := store.PackValue(&w.buffer, write.Version, write.Value, write.ExpireTime)
		w.setRow(&w.rows, w.rows.seek(write.Key), write.Key, version, value)
	case txn.MutationDelete:
		w.setRow(&w.rows, w.rows.seek(write.Key), write.Key, VersionAbsent, nil)
		w.sampleDelete(&w.rows, write.Key)
	case txn.MutationDeleteRange:
		for start, end := write.Key, NormalizeEnd(write.Value); IsBelow(start, end); {
			start = w.deleteRangeStep(&w.rows, start, end)
		}
	}
}

// setRow writes key, which is the current row if isExact and otherwise in the gap after it.
func (w *writer) setRow(c *cursor, isExact bool, key []byte, version uint64, value []byte) {
	current := c.getRow()
	header := *current
	if !isExact {
		header = current.deriveRow()
	}
	if version == VersionAbsent {
		if header.version == VersionAbsent {
			return
		}
		c.segment.lastDelete = max(c.segment.lastDelete, w.Stamp)
	}
	if header.getStamp() <= w.CheckpointStamp {
		w.dirtiedBytes += int64(rowHeaderBytes + len(key) + len(value))
	}
	var payload []byte
	if isExact {
		payload, w.garbage = current.getPayload(), w.pool.appendChain(w.garbage, current)
	}
	// No snapshot sees a state that the same batch wrote.
	if header.getStamp() != w.Stamp {
		header.setUndo(w.saveState(header, payload))
		header.setStamp(w.Stamp)
	}
	// A bulk load must not displace the rows that are read.
	header.flagsAndValueLength |= getAccessedFlag(w.IsAccessed && header.hasValue())
	header.version = version
	c.store(isExact, header, key, value)
	c.recordWrite(w.Stamp)
}

// saveState returns the location of an undo record for a state that is about to be overwritten.
func (w *writer) saveState(header row, payload []byte) (pageID, int) {
	switch {
	case header.version == VersionUncached:
		return 0, undoUncached
	case header.version == VersionAbsent && header.getStamp() <= w.BaseStamp:
		return 0, undoAbsent
	}
	header.setKeyLength(0)
	size := header.getSize()
	if w.undoPage == 0 || w.undoOffset+size > PageBytes {
		if w.undoPage != 0 {
			w.garbage = append(w.garbage, w.undoPage)
		}
		w.undoPage, w.undoOffset = w.pool.allocate(), 0
	}
	record := (*row)(unsafe.Pointer(&w.pool.getPage(w.undoPage)[w.undoOffset]))
	*record = header
	copy(record.getPayload(), payload)
	w.undoOffset += size
	return w.undoPage, w.undoOffset - size
}
