package resolver

import (
	"bytes"
	"sort"
	"strconv"
	"time"
	"unsafe"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// mark says that the versions up to version were written before time.
type mark struct {
	version uint64
	time    time.Duration
}

// window is the conflict window: every write of the versions in (floor, version]. It holds keys
// and value summaries, so it is also the overlay for prefetched values.
type window struct {
	writeLog
	// points and prefixes index the puts and deletes for range reads.
	points   rangeIndex
	prefixes prefixIndex
	// prefixHashes is the buffer of commit.
	prefixHashes []uint32
	// ends has, for each version from floor to version, the position after its last write.
	ends table
	// winners has the transaction ID of each of those versions, in two slots.
	winners        table
	floor, version uint64
	marks          []mark
	maxBytes       uint64
	// maxVersions leaves room in ends for one more batch.
	maxVersions     uint64
	maxRangeDeletes int
	// searchSteps is the rest of Limits.SearchSteps.
	searchSteps int
}

func newWindow(limits Limits, version uint64) window {
	w := window{
		writeLog:    newWriteLog(limits.BucketBits, limits.PageBits, limits.LeafRecords),
		points:      rangeIndex{leafRecords: limits.LeafRecords},
		prefixes:    prefixIndex{bucketBits: limits.BucketBits},
		ends:        allocateTable(limits.VersionBits),
		winners:     allocateTable(limits.VersionBits + 1),
		floor:       version,
		version:     version,
		maxBytes:    uint64(limits.WindowBytes),
		maxVersions: 1 << (limits.VersionBits - 1),

		maxRangeDeletes: limits.RangeDeletes,
	}
	*w.ends.getSlot(version) = w.end
	return w
}

// getPositionAfter returns the position of the first write after version, which is at least floor.
func (w *window) getPositionAfter(version uint64) uint64 {
	return *w.ends.getSlot(min(version, w.version))
}

// commit gives the transaction of it the next version and appends its writes. addResults has the result of each
// add, and write is its batch.
func (w *window) commit(it *item, addResults []txn.AddResult, write *pb.Batch, addExpiries *store.AddExpiries) {
	t, hashes, version := &it.transaction, it.attempt.MutationHashes, w.version+1
	w.prefixHashes = w.prefixes.rules.hashPrefixes(it, w.prefixHashes[:0])
	var buffer [maxSummaryBytes]byte
	for index := range t.Mutations {
		mutation := &t.Mutations[index]
		summary, expireTime := mutation.Value, store.GetExpireTime(write, mutation.TTL, mutation.ExpireTime)
		if mutation.Kind == txn.MutationAdd {
			summary, addResults = strconv.AppendInt(buffer[:0], addResults[0].Number, 10), addResults[1:]
			expireTime = addExpiries.TakeExpireTime(version, index)
		}
		if position := w.appendMutation(mutation, hashes[index], summary, version, expireTime); position != 0 {
			w.points.add(&w.recordLog, position)
			w.prefixes.addMutation(it, index, position)
		}
	}
	if key := t.IdempotencyKey; len(key) > 0 {
		summary := txn.AppendValueSummary(buffer[:0], []byte(t.ID.String()))
		put := txn.Mutation{Kind: txn.MutationPut, Key: key}
		expireTime := store.GetExpireTime(write, t.IdempotencyTTL, 0)
		w.indexPoint(key, w.appendMutation(&put, hashKey(key), summary, version, expireTime))
	}
	w.finishVersion(t.ID)
}

// appendExpiry appends a delete of key to the next version.
func (w *window) appendExpiry(hash uint64, key []byte) {
	w.indexPoint(key, w.append(hash, key, nil, w.version+1, true))
}

// finishVersion ends the writes of the next version. id is zero for an expiry.
func (w *window) finishVersion(id txn.ID) {
	w.version++
	*w.ends.getSlot(w.version) = w.end
	*w.getWinnerID(w.version) = id
}

// getWinnerID returns the ID of the commit at version, which is above floor.
func (w *window) getWinnerID(version uint64) *txn.ID {
	return (*txn.ID)(unsafe.Pointer(w.winners.getSlot(2 * version)))
}

func (w *window) indexPoint(key []byte, position uint64) {
	w.points.add(&w.recordLog, position)
	w.prefixes.add(key, position)
}

// findConflict reports whether a read of t is invalid, and if so fills conflict. hashes has the
// hashKey of each read key.
func (w *window) findConflict(t *txn.Transaction, hashes []uint64, conflict *txn.Conflict) bool {
	switch {
	case len(t.ReadKeys) == 0 && len(t.ReadRanges) == 0, t.ReadVersion == w.version:
		return false
	case t.ReadVersion < w.floor:
		*conflict = txn.Conflict{Reason: txn.ConflictTooOld}
		return true
	case t.ReadVersion > w.version:
		*conflict = txn.Conflict{Reason: txn.ConflictFutureVersion}
		return true
	}
	from := w.getPositionAfter(t.ReadVersion)
	hasRangeDeletes := w.rangeDeletes.hasRecordsFrom(from)
	for index, hash := range hashes {
		if *w.heads.getSlot(hash) < from && !hasRangeDeletes {
			continue
		}
		if position := w.findWrite(hash, t.ReadKeys[index], from); position != 0 {
			*conflict = txn.Conflict{
				Reason: txn.ConflictKey, Key: t.ReadKeys[index], Version: w.getRecord(position).getVersion(),
			}
			return true
		}
	}
	for _, keyRange := range t.ReadRanges {
		if position := w.findWriteInRange(keyRange, from); position == positionUnknown {
			*conflict = txn.Conflict{Reason: txn.ConflictTooOld}
			return true
		} else if position != 0 {
			*conflict = txn.Conflict{
				Reason: txn.ConflictRange, Range: keyRange, Version: w.getRecord(position).getVersion(),
			}
			return true
		}
	}
	return false
}

// findWriteInRange returns the position of a write to keyRange at or after from, 0 or positionUnknown.
func (w *window) findWriteInRange(keyRange txn.Range, from uint64) uint64 {
	if len(keyRange.End) > 0 && bytes.Compare(keyRange.Start, keyRange.End) >= 0 {
		return 0
	}
	q := query{log: &w.recordLog, from: from, start: keyRange.Start, end: keyRange.End, steps: &w.searchSteps}
	position := w.prefixes.findWrite(&q)
	if position == positionUnknown {
		position = w.points.find(&q)
	}
	if position != 0 {
		return position
	}
	return w.rangeDeletes.find(&q)
}

// getVersionAge returns the time since version was resolved, to timing.TickInterval and up to txn.SnapshotAge.
func (w *window) getVersionAge(version uint64, now time.Duration) time.Duration {
	index := sort.Search(len(w.marks), func(index int) bool { return w.marks[index].version >= version })
	if index == len(w.marks) {
		return 0
	}
	return now - w.marks[index].time
}

// expire raises the floor over the writes that are older than txn.SnapshotAge at the monotonic time
// now, and further if the window is over its limits. It is called after each batch.
func (w *window) expire(now time.Duration) {
	if last := len(w.marks) - 1; last >= 0 && now < w.marks[last].time {
		w.marks[last].version = w.version
	} else {
		w.marks = append(w.marks, mark{version: w.version, time: now + timing.TickInterval})
	}
	for ; now-w.marks[0].time > txn.SnapshotAge; w.marks = w.marks[1:] {
		w.floor = max(w.floor, w.marks[0].version)
	}
	minStart := max(w.end-min(w.end, w.maxBytes), w.rangeDeletes.findStartWithin(w.maxRangeDeletes))
	for w.version-w.floor > w.maxVersions || w.getPositionAfter(w.floor) < minStart {
		w.floor++
	}
	w.truncate(w.getPositionAfter(w.floor))
	w.points.truncate(w.start)
	w.prefixes.truncate(w.start)
}

func (w *window) free() {
	w.recordLog.free()
	w.ends.free()
	w.winners.free()
	w.prefixes.free()
}
