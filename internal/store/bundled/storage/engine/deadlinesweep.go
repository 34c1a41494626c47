package engine

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// An entry of the expiry index is obsolete if its row is absent or has another deadline. A sweep reads the stored index
// in chunks, and rewrites those in which a sample has enough such entries. It needs only the last checkpoint: earlier
// snapshots do not see the rewrite, and a later put adds its entry again. See journal/bugs/obsolete-deadlines-filled-disks.md.

const (
	// sweepChunkBytes limits the entries of one chunk. One below minGarbageBytes is not rewritten.
	sweepChunkBytes = 2 << 20
	sweepSampleSize = 32
	// minObsoleteSamples is replaced by 1 on a full disk.
	minObsoleteSamples = sweepSampleSize / 2
	// maxRewriteDuration limits the reads of one rewrite, for which a checkpoint may have to wait.
	maxRewriteDuration = 250 * time.Millisecond
	// Unless the disk is full, a sweep pauses for sweepPauseFactor times as long as a chunk took, or for pauseFactor
	// times after a rewrite.
	sweepPauseFactor = 50
)

// runDeadlineSweeps sweeps the index whenever a checkpoint has added batches.
func (e *Engine) runDeadlineSweeps() {
	for sweptSequence := uint64(0); wakeup.Sleep(e.lifetime, garbagePollInterval); {
		sequence := e.GetDurable().Sequence
		if sequence == sweptSequence {
			continue
		}
		if err := e.sweepDeadlines(); err != nil {
			e.reportCompactionError(err)
		} else {
			sweptSequence = sequence
		}
	}
}

func (e *Engine) sweepDeadlines() error {
	minIndexBytes := uint64(math.MaxUint64)
	for start, _ := deadlineKeyspace.getBounds(); e.lifetime.Err() == nil; {
		startTime, factor := time.Now(), time.Duration(sweepPauseFactor)
		entries, err := e.readDeadlineChunk(start)
		if err != nil || len(entries) == 0 {
			return err
		}
		start = rowcache.GetSuccessor(entries[len(entries)-1])
		isDue, err := e.isRewriteDue(entries)
		if isDue {
			factor, minIndexBytes = pauseFactor, e.waitForIndexCompaction(minIndexBytes)
			start, err = e.rewriteDeadlines(keySpan{start: entries[0], end: start})
		}
		if err != nil {
			return err
		}
		if !e.isSpaceLow() {
			e.sleep(min(factor*time.Since(startTime), garbagePollInterval))
		}
	}
	return nil
}

// waitForIndexCompaction waits on a full disk while the index is a table larger than minIndexBytes, its least size during
// the sweep, which it updates. A rewrite frees nothing before its compaction, which needs the reserve too.
func (e *Engine) waitForIndexCompaction(minIndexBytes uint64) uint64 {
	for start := time.Now(); e.isSpaceLow() && e.lifetime.Err() == nil; e.sleep(timing.MaintenanceInterval) {
		indexBytes, err := e.estimateSpanBytes(deadlineKeyspace.getBounds())
		if minIndexBytes = min(minIndexBytes, indexBytes); err != nil || time.Since(start) > timing.Cooldown {
			// New entries may have enlarged the index.
			break
		} else if indexBytes-minIndexBytes < e.options.getTableBytes() {
			return minIndexBytes
		}
	}
	return math.MaxUint64
}

// readDeadlineChunk returns the Pebble keys of the chunk at start, or none if it is too small for a rewrite.
func (e *Engine) readDeadlineChunk(start []byte) (entries [][]byte, _ error) {
	_, end := deadlineKeyspace.getBounds()
	index, err := e.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return nil, err
	}
	byteCount := 0
	for isValid := index.First(); isValid && byteCount < sweepChunkBytes; isValid = index.Next() {
		entries, byteCount = append(entries, bytes.Clone(index.Key())), byteCount+len(index.Key())
	}
	if byteCount < minGarbageBytes {
		entries = nil
	}
	return entries, index.Close()
}

func (e *Engine) isRewriteDue(entries [][]byte) (bool, error) {
	obsoleteCount := 0
	for range sweepSampleSize {
		if isObsolete, err := e.isDeadlineObsolete(entries[rand.IntN(len(entries))]); err != nil {
			return false, err
		} else if isObsolete {
			obsoleteCount++
		}
	}
	return obsoleteCount >= minObsoleteSamples || (obsoleteCount > 0 && e.isSpaceLow()), nil
}

// isDeadlineObsolete compares entry, a Pebble key of the index, with its stored row.
func (e *Engine) isDeadlineObsolete(entry []byte) (bool, error) {
	deadline, key := store.SplitExpiryEntry(entry[1:])
	// The entries of a run precede its rows.
	if e.latestBulk.Load().isHidden(key) {
		return false, nil
	}
	stored, closer, err := e.db.Get(rowKeyspace.appendKey(nil, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	version, value, err := decodeStoredValue(stored)
	_, _, expireTime := store.UnpackValue(version, value)
	return expireTime != deadline, err
}

// rewriteDeadlines removes the obsolete entries from a leading part of span, and returns the end of that part.
func (e *Engine) rewriteDeadlines(span keySpan) ([]byte, error) {
	e.deadlineMutex.Lock()
	defer e.deadlineMutex.Unlock()
	kept, end, err := e.listValidDeadlines(span)
	if err != nil {
		return nil, err
	}
	if err := e.ingestTable(func(files *runWriter) error {
		// A range tombstone does not delete the entries of its own table.
		err := files.deleteRange(deadlineKeyspace, span.start[1:], end[1:])
		value := appendStoredValue(nil, rowcache.DeadlineVersion, nil)
		for index := 0; index < len(kept) && err == nil; index++ {
			err = files.set(deadlineKeyspace, kept[index][1:], value)
		}
		return err
	}); err != nil {
		return nil, err
	}
	// The base keeps the old entries on disk until a checkpoint replaces it, which takes a write.
	err = e.write(writeOptions{}, func(*Position) error { return nil })
	if e.isSpaceLow() {
		e.requestEarlyCheckpoint()
	}
	return end, err
}

// listValidDeadlines returns the entries of span that precede end and are not obsolete.
func (e *Engine) listValidDeadlines(span keySpan) (entries [][]byte, end []byte, _ error) {
	index, err := e.db.NewIter(&pebble.IterOptions{LowerBound: span.start, UpperBound: span.end})
	if err != nil {
		return nil, nil, err
	}
	startTime, end := time.Now(), span.end
	for isValid := index.First(); isValid && err == nil; isValid = index.Next() {
		var isObsolete bool
		if isObsolete, err = e.isDeadlineObsolete(index.Key()); !isObsolete {
			entries = append(entries, bytes.Clone(index.Key()))
		}
		if time.Since(startTime) > maxRewriteDuration {
			end = rowcache.GetSuccessor(index.Key())
			break
		}
	}
	return entries, end, cmp.Or(err, index.Close())
}
