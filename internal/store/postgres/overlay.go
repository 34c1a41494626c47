package postgres

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxSegmentBytes is the size at which a segment takes no further batch.
const maxSegmentBytes = 128 << 20

// overlay has every change after its floor, by batch. The tables have every change up to the floor.
type overlay struct {
	byteCount atomic.Int64
	latest    atomic.Pointer[snapshot]
	// spare is an empty segment, or nil.
	spare atomic.Pointer[segment]

	// mutex guards the content of the last segment, and orders the changes of latest.
	mutex sync.RWMutex
}

func (o *overlay) reset(floor *pb.State) {
	o.latest.Store(&snapshot{mutex: &o.mutex, floor: floor, state: floor})
}

// getApplied returns the fields of the state that batches change, after the last applied batch.
func (o *overlay) getApplied() *pb.State { return o.latest.Load().state }

// apply adds the next batches. Only one goroutine calls it.
func (o *overlay) apply(changes []store.Changes, segmentDuration time.Duration) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	next := *o.latest.Load()
	var active *segment
	if len(next.segments) > 0 {
		active = next.segments[len(next.segments)-1]
	}
	if active == nil || time.Since(active.startTime) >= segmentDuration || active.byteCount >= maxSegmentBytes {
		active = o.startSegment(active)
		next.segments = append(next.segments, active)
	}
	previousBytes := active.byteCount
	for index := range changes {
		// The batch passed the fence when it was appended, so the lease fields are taken from it.
		batch := changes[index].Batch
		next.state = next.state.CloneVT()
		next.state.Epoch, next.state.Restoring = batch.Epoch, batch.Restore != nil
		if _, err := store.ApplyBatch(next.state, batch); err != nil {
			return err
		}
		active.apply(&changes[index], next.state)
	}
	o.byteCount.Add(active.byteCount - previousBytes)
	o.latest.Store(&next)
	return nil
}

// startSegment returns the successor of previous, which may be nil. Allocating a large segment takes
// tens of milliseconds, for which every read would wait, so that is done one segment ahead.
func (o *overlay) startSegment(previous *segment) *segment {
	next := o.spare.Swap(nil)
	if next == nil {
		next = newSegment(0, 0)
	}
	next.startTime = time.Now()
	if previous != nil {
		writeCount, outcomeCount := len(previous.writes), len(previous.outcomes)
		go func() { o.spare.Store(newSegment(writeCount+writeCount/4, outcomeCount+outcomeCount/4)) }()
	}
	return next
}

// orderKeys orders the keys of the batches applied so far, without delaying the next one.
func (o *overlay) orderKeys() {
	o.mutex.RLock()
	segments := o.latest.Load().segments
	newKeys := make([][]string, len(segments))
	for index, current := range segments {
		newKeys[index] = current.newKeys
	}
	o.mutex.RUnlock()
	for index, current := range segments {
		current.orderKeys(newKeys[index])
	}
}

// dropSegments drops the segments that end at or before flushedSequence, and returns the floor.
func (o *overlay) dropSegments(flushedSequence uint64) *pb.State {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	next := *o.latest.Load()
	for len(next.segments) > 0 && next.segments[0].getLastState().Sequence <= flushedSequence {
		next.floor = next.segments[0].getLastState()
		o.byteCount.Add(-next.segments[0].byteCount)
		next.segments = slices.Clone(next.segments[1:])
	}
	o.latest.Store(&next)
	return next.floor
}

// getFlushable returns the first segment that ends after flushedSequence, if its last batch is
// older than flushDelay. That segment no longer changes.
func (o *overlay) getFlushable(flushedSequence uint64, flushDelay time.Duration) *segment {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	for _, candidate := range o.latest.Load().segments {
		if candidate.getLastState().Sequence > flushedSequence {
			if time.Since(candidate.lastApplyTime) < flushDelay {
				return nil
			}
			return candidate
		}
	}
	return nil
}

// snapshot is the overlay at one batch. Together with tables that have every batch up to floor and
// none after state, it gives the content of the store at that batch.
type snapshot struct {
	// mutex must be read-locked around the methods that use segments.
	mutex *sync.RWMutex
	// segments are oldest first.
	segments     []*segment
	floor, state *pb.State
}

// getSnapshot returns the snapshot at the last batch with version, or the latest if version is nil.
func (o *overlay) getSnapshot(version *uint64) (*snapshot, error) {
	latest := o.latest.Load()
	if version == nil || *version == latest.state.Version {
		return latest, nil
	}
	if *version < latest.floor.Version {
		return nil, newExpiredError(*version)
	}
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	s := &snapshot{mutex: &o.mutex, segments: latest.segments, floor: latest.floor, state: latest.floor}
	for _, current := range s.segments {
		if count := sort.Search(len(current.states), func(index int) bool {
			return current.states[index].Version > *version
		}); count > 0 {
			s.state = current.states[count-1]
		}
	}
	if s.state.Version != *version {
		return nil, txn.ErrSnapshotUnknown.Withf(
			"read_version %d is in the future or inside a batch; last version is %d", *version, latest.state.Version)
	}
	return s, nil
}

func newExpiredError(version uint64) error {
	return txn.ErrSnapshotExpired.Withf("snapshot at version %d was superseded more than %s ago",
		version, txn.SnapshotAge)
}

// getCell returns the content of key, unless only the tables can tell.
func (s *snapshot) getCell(key string) (content cell, isKnown bool) {
	hash := hashKey(key)
	for _, current := range slices.Backward(s.segments) {
		if write, isChanged := current.findWrite(key, hash, s.state.Sequence); write != nil {
			return write.cell, true
		} else if isChanged {
			return cell{}, true
		}
	}
	return cell{}, false
}

// getOutcome returns the record of id or nil, unless only the tables can tell.
func (s *snapshot) getOutcome(id txn.ID) (record txn.Record, isKnown bool) {
	for _, current := range s.segments {
		if outcome, ok := current.outcomes[id]; ok && outcome.sequence <= s.state.Sequence {
			return outcome.record, true
		}
	}
	return nil, id.Time() > s.floor.MaxIdTime || id.Time() < s.state.Horizon
}

// checkTables returns an error unless s can be laid over tables in the given range of batches.
func (s *snapshot) checkTables(tables tableRange, isExactVersion bool) error {
	switch {
	case tables.target > s.state.Sequence && isExactVersion:
		return newExpiredError(s.state.Version)
	case tables.target > s.state.Sequence || tables.flushed < s.floor.Sequence:
		return txn.ErrUnavailable.Withf("gateway has batches %d to %d, but the tables have batches %d to %d",
			s.floor.Sequence, s.state.Sequence, tables.flushed, tables.target)
	}
	return nil
}
