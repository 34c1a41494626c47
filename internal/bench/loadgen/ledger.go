package loadgen

import (
	"errors"
	"fmt"
	"math"
	"os"
	"sync/atomic"
	"time"
	"unsafe"
)

// State is the progress or the result of one transaction.
type State uint32

// States. The values are part of the worker protocol.
const (
	stateFree State = iota
	// StatePending in a collected Record means that the worker exited before the result.
	StatePending
	StateCommitted
	// StateReadOnly is a success that needed no commit.
	StateReadOnly
	// StateRefused is a refusal for overload, with no effect.
	StateRefused
	// StateGivenUp means that conflicts continued until the retry limit, with no effect.
	StateGivenUp
	// StateError is any other failure. The outcome of Record.ID is unknown.
	StateError
	// StateWrongAnswer means that the system returned something impossible.
	StateWrongAnswer
	// StateDropped is an arrival for which the worker had no free Record.
	StateDropped
)

func (s State) String() string {
	names := [...]string{
		"free", "pending", "committed", "read_only", "refused", "given_up", "error", "wrong_answer", "dropped",
	}
	if int(s) < len(names) {
		return names[s]
	}
	return fmt.Sprintf("state_%d", uint32(s))
}

// IsSuccess reports whether the transaction did its work.
func (s State) IsSuccess() bool { return s == StateCommitted || s == StateReadOnly }

// Record describes one transaction. It occupies one cache line of the ledger.
type Record struct {
	position uint64 // Atomic. The ledger position at which the record was allocated.
	State    State  // Atomic. Storing a result passes the record to the coordinator.
	// LatenessMicroseconds is the delay from Start until the transaction began to run.
	LatenessMicroseconds uint32
	// Start is the intended start.
	Start, End Time

	// An Executor sets the remaining fields.

	// ID identifies the latest attempt. It must be set before that attempt's commit is sent.
	ID [16]byte
	// Version is the version of the commit.
	Version uint64
	// Attempts counts the runs of the transaction's function.
	Attempts uint16
	// firstAttemptMilliseconds is the time from Start to the second run. Workers of protocol version 5 leave it zero.
	firstAttemptMilliseconds uint16
	// Tag is defined by the workload, except for TagFlags.
	Tag uint32
}

// SetLateness records that the transaction begins to run now.
func (r *Record) SetLateness() {
	r.LatenessMicroseconds = uint32(min(Now().Sub(r.Start).Microseconds(), math.MaxUint32))
}

// BeginAttempt records that a run of the transaction's function begins now.
func (r *Record) BeginAttempt() {
	if r.Attempts = min(r.Attempts, math.MaxUint16-1) + 1; r.Attempts == 2 {
		r.firstAttemptMilliseconds = uint16(min(Now().Sub(r.Start).Milliseconds(), math.MaxUint16))
	}
}

// getFirstAttempt returns the time from Start to the end of the first attempt.
func (r *Record) getFirstAttempt() time.Duration {
	if r.Attempts > 1 {
		return time.Duration(r.firstAttemptMilliseconds) * time.Millisecond
	}
	return r.End.Sub(r.Start)
}

func (r *Record) getLateness() time.Duration {
	return time.Duration(r.LatenessMicroseconds) * time.Microsecond
}

// Bits of Record.Tag.
const (
	// TagLarge puts a transaction among the large ones of a Measurement.
	TagLarge = 1 << 31
	// TagNewPlayer leaves a transaction out of Interval.Online.
	TagNewPlayer = 1 << 30
	// TagResubmitted marks a transaction that was refused and submitted again. Its lateness ends at the last submission.
	TagResubmitted = 1 << 29
	// TagUnrelated puts a transaction among the unrelated ones of a Measurement.
	TagUnrelated = 1 << 28
	TagFlags     = TagLarge | TagNewPlayer | TagResubmitted | TagUnrelated
)

func (r *Record) loadState() State       { return State(atomic.LoadUint32((*uint32)(&r.State))) }
func (r *Record) storeState(state State) { atomic.StoreUint32((*uint32)(&r.State), uint32(state)) }

// ledgerHeader precedes the records. The coordinator writes releasedCount and the worker the rest.
type ledgerHeader struct {
	head          atomic.Uint64 // The next position to allocate.
	droppedCount  atomic.Uint64
	releasedCount atomic.Uint64
	_             [40]byte
}

// ledger is a ring of records in shared memory. Position p uses record p mod capacity. The worker
// skips a position whose record is still in use, so one slow transaction does not block the ring.
type ledger struct {
	memory  []byte
	header  *ledgerHeader
	records []Record

	allocatedCount uint64 // Used by the worker only.

	// Used by the coordinator only.
	tail             uint64
	pending          []*Record
	seenDroppedCount uint64
}

const (
	headerBytes = int(unsafe.Sizeof(ledgerHeader{}))
	recordBytes = int(unsafe.Sizeof(Record{}))
)

// createLedger returns an empty ledger and the file that a worker passes to mapLedger.
func createLedger(capacity int) (*ledger, *os.File, error) {
	file, err := createSharedFile()
	if err != nil {
		return nil, nil, err
	}
	var result *ledger
	if err = file.Truncate(int64(headerBytes + capacity*recordBytes)); err == nil {
		result, err = mapLedger(file)
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return result, file, nil
}

func mapLedger(file *os.File) (*ledger, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := int(info.Size())
	if size < headerBytes+recordBytes {
		return nil, fmt.Errorf("ledger has %d bytes, expected at least %d", size, headerBytes+recordBytes)
	}
	memory, err := mapFile(file, size)
	if err != nil {
		return nil, fmt.Errorf("map ledger: %w", err)
	}
	return &ledger{
		memory:  memory,
		header:  (*ledgerHeader)(unsafe.Pointer(&memory[0])),
		records: unsafe.Slice((*Record)(unsafe.Pointer(&memory[headerBytes])), (size-headerBytes)/recordBytes),
	}, nil
}

func (l *ledger) close() { unmapFile(l.memory) }

// allocate returns a pending record for an arrival. If the ledger is full, it counts the arrival as
// dropped and returns nil. Only one goroutine may call it.
func (l *ledger) allocate(start Time) *Record {
	capacity := uint64(len(l.records))
	if l.allocatedCount-l.header.releasedCount.Load() == capacity {
		l.header.droppedCount.Add(1)
		return nil
	}
	position := l.header.head.Load()
	for l.records[position%capacity].loadState() != stateFree {
		position++
	}
	record := &l.records[position%capacity]
	record.Start, record.End, record.LatenessMicroseconds = start, 0, 0
	record.ID, record.Version, record.Attempts, record.firstAttemptMilliseconds, record.Tag = [16]byte{}, 0, 0, 0, 0
	atomic.StoreUint64(&record.position, position)
	record.storeState(StatePending)
	l.header.head.Store(position + 1)
	l.allocatedCount++
	return record
}

// collect passes each finished record to emit and frees it. If workerExited is set, it also passes
// the pending ones. It returns the number of records that remain pending.
func (l *ledger) collect(workerExited bool, emit func(*Record)) int {
	for head := l.header.head.Load(); l.tail < head; l.tail++ {
		record := &l.records[l.tail%uint64(len(l.records))]
		if atomic.LoadUint64(&record.position) == l.tail {
			l.pending = append(l.pending, record)
		}
	}
	remaining := l.pending[:0]
	for _, record := range l.pending {
		if record.loadState() == StatePending && !workerExited {
			remaining = append(remaining, record)
			continue
		}
		emit(record)
		record.storeState(stateFree)
	}
	l.header.releasedCount.Add(uint64(len(l.pending) - len(remaining)))
	l.pending = remaining
	if count := l.header.droppedCount.Load(); l.seenDroppedCount < count {
		now := Now()
		dropped := &Record{State: StateDropped, Start: now, End: now}
		for ; l.seenDroppedCount < count; l.seenDroppedCount++ {
			emit(dropped)
		}
	}
	return len(remaining)
}
