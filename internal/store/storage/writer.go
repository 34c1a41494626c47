package storage

import (
	"unsafe"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxWritesPerLock bounds the time for which a read waits for a segment.
const maxWritesPerLock = 256

// writeContext is common to all writes of one snapshot.
type writeContext struct {
	stamp stamp
	// baseStamp and checkpointStamp are recent values of the engine's.
	baseStamp, checkpointStamp stamp
	// accessedFlag is flagAccessed for writes that are likely to be read soon.
	accessedFlag uint32
}

// writer changes the tables. It updates rows in place and keeps their previous states in undo
// pages, which are freed in allocation order as snapshots expire.
type writer struct {
	writeContext
	pool           *pagePool
	rows, outcomes cursor
	prefetcher     prefetcher

	undoPage   pageID
	undoOffset int
	// garbage is the pages that only snapshots before stamp need.
	garbage []pageID
	// replacedRuns is the segments that only those snapshots need.
	replacedRuns   []*replacedRun
	tombstoneHints []tombstoneHint
	// dirtiedBytes is the total size of the writes to rows that no checkpoint was waiting for.
	dirtiedBytes int64
}

func (w *writer) applyWrites(writes []*store.Write) {
	for len(writes) > 0 {
		count := 0
		for count < min(len(writes), maxWritesPerLock) && w.prefetcher.add(writes[count].Key) {
			count++
		}
		w.prefetcher.run(w.rows.table)
		for _, write := range writes[:count] {
			w.applyWrite(write)
		}
		w.rows.release()
		writes = writes[count:]
	}
}

func (w *writer) applyOutcomes(records []txn.Record) {
	for _, record := range records {
		id := record[:idBytes]
		w.setRow(&w.outcomes, w.outcomes.seek(id), id, outcomeVersion, record[idBytes:])
	}
	w.outcomes.release()
}

func (w *writer) applyWrite(write *store.Write) {
	switch write.Kind {
	case txn.MutationPut:
		w.setRow(&w.rows, w.rows.seek(write.Key), write.Key, write.Version, write.Value)
	case txn.MutationDelete:
		w.setRow(&w.rows, w.rows.seek(write.Key), write.Key, versionAbsent, nil)
		w.sampleDelete(&w.rows, write.Key)
	case txn.MutationDeleteRange:
		for start, end := write.Key, normalizeEnd(write.Value); isBelow(start, end); {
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
	if version == versionAbsent {
		if header.version == versionAbsent {
			return
		}
		c.segment.lastDelete = w.stamp
	}
	if header.getStamp() <= w.checkpointStamp {
		w.dirtiedBytes += int64(rowHeaderBytes + len(key) + len(value))
	}
	var payload []byte
	if isExact {
		payload, w.garbage = current.getPayload(), w.pool.appendChain(w.garbage, current)
	}
	// No snapshot sees a state that the same batch wrote.
	if header.getStamp() != w.stamp {
		header.setUndo(w.saveState(header, payload))
		header.setStamp(w.stamp)
	}
	header.version = version
	header.flagsAndValueLength |= w.accessedFlag
	c.store(isExact, header, key, value)
	c.recordWrite(w.stamp)
}

// saveState returns the location of an undo record for a state that is about to be overwritten.
func (w *writer) saveState(header row, payload []byte) (pageID, int) {
	switch {
	case header.version == versionUncached:
		return 0, undoUncached
	case header.version == versionAbsent && header.getStamp() <= w.baseStamp:
		return 0, undoAbsent
	}
	header.setKeyLength(0)
	size := header.getSize()
	if w.undoPage == 0 || w.undoOffset+size > pageBytes {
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
