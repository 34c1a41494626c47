package bundled

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/consensus"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// maxLogReadBytes limits one read of the log, in which entries and batches are interleaved.
	maxLogReadBytes = 2 * store.MaxChunkBytes
	// recordOverheadBytes is the weight of a record beyond its data, so that a log of small
	// records is truncated too.
	recordOverheadBytes = 128
	// electionGrace is how long a replica that is no longer current stays preferred over its peers.
	// It covers an election, during which no replica is current.
	electionGrace = time.Second
)

var (
	errLeadershipLost  = txn.ErrUnavailable.Withf("leadership changed before the record committed")
	errClockNotRunning = txn.ErrUnavailable.Withf("cluster time is not known yet")
	errTopologyChanged = txn.ErrFenced.Withf("topology was changed concurrently")
)

// resultFunc receives the result of a record. state is set for an update only.
type resultFunc func(state *pb.State, err error)

// proposedRecord is a record that this replica appended as the leader.
type proposedRecord struct {
	logIndex, term uint64
	data           record
	done           resultFunc
	state          *pb.State
	err            error
}

// replica is the state machine of one partition on this process.
type replica struct {
	backend   *Backend
	partition uint32
	// log is set before the replica is visible to anything but its consensus.StateMachine methods.
	log *consensus.Log
	// stop ends the goroutine that manages the membership.
	stop context.CancelFunc

	applied waitList
	// appliedTerm is the term of the last applied entry.
	appliedTerm atomic.Uint64
	// lastCurrent is when the monitor last saw the replica ready, or nil.
	lastCurrent atomic.Pointer[time.Time]

	mutex            sync.Mutex
	entries, batches recordIndex
	state            *pb.State
	topology         *clusterpb.Topology
	time             int64
	proposed         []proposedRecord
	// lastApplied is the log index that entries and batches reflect.
	lastApplied uint64
	// earlyEnd is the position after the last entry that an early drain can read.
	earlyEnd waitList
	// logBytes is the total weight of the applied records, from an arbitrary origin.
	logBytes uint64
	// checkpoints are the possible truncation points. The first is the current one.
	checkpoints []checkpoint
}

// wasCurrentWithin reports whether the replica had a leader, and had caught up with it, recently.
func (r *replica) wasCurrentWithin(duration time.Duration) bool {
	last := r.lastCurrent.Load()
	return last != nil && time.Since(*last) < duration
}

// Restore implements consensus.StateMachine.
func (r *replica) Restore(logIndex uint64, data []byte) error {
	snapshot := &clusterpb.Snapshot{}
	if err := decodeStored("log snapshot", data, snapshot); err != nil {
		return err
	}
	r.mutex.Lock()
	r.state, r.topology, r.time = snapshot.State, snapshot.Topology, snapshot.Time
	if r.state == nil {
		r.state = &pb.State{}
	}
	r.entries.reset(snapshot.EntryCount)
	r.batches.reset(r.state.Sequence)
	r.checkpoints = []checkpoint{r.newCheckpoint(logIndex)}
	r.lastApplied = logIndex
	r.publishEarlyEnd()
	r.mutex.Unlock()
	r.publish(logIndex)
	r.backend.offerTopology(snapshot.Topology)
	return nil
}

// Apply implements consensus.StateMachine.
func (r *replica) Apply(entries []consensus.Entry) error {
	r.mutex.Lock()
	updateCount, topology := r.state.UpdateCount, r.topology
	completedCount := 0
	for _, entry := range entries {
		var state *pb.State
		var refusal error
		if len(entry.Data) > 0 {
			message, err := record(entry.Data).decode()
			if err != nil {
				r.mutex.Unlock()
				return fmt.Errorf("partition %d, index %d: %w", r.partition, entry.Index, err)
			}
			state, refusal = r.applyRecord(entry.Index, entry.Data, message)
		}
		for ; completedCount < len(r.proposed) && r.proposed[completedCount].logIndex <= entry.Index; completedCount++ {
			proposed := &r.proposed[completedCount]
			proposed.state, proposed.err = nil, errLeadershipLost
			if proposed.logIndex == entry.Index && proposed.term == entry.Term {
				proposed.state, proposed.err = state, refusal
			}
		}
	}
	logIndex := entries[len(entries)-1].Index
	if r.logBytes-r.checkpoints[len(r.checkpoints)-1].logBytes >= r.backend.config.checkpointBytes {
		r.checkpoints = append(r.checkpoints, r.newCheckpoint(logIndex))
	}
	completed := r.proposed[:completedCount]
	r.proposed, r.lastApplied = r.proposed[completedCount:], logIndex
	r.publishEarlyEnd()
	r.mutex.Unlock()

	// This goroutine is the only writer of time, state and topology.
	if r.backend.clock.isRunning() {
		r.backend.clock.observe(r.time)
	}
	r.appliedTerm.Store(entries[len(entries)-1].Term)
	r.publish(logIndex)
	for _, proposed := range completed {
		proposed.done(proposed.state, proposed.err)
	}
	clear(completed)
	if r.state.UpdateCount != updateCount && r.lastCurrent.Load() != nil {
		r.backend.views.offerState(r.state.CloneVT())
		wakeup.Notify(r.backend.monitorSignal)
	}
	if r.topology != topology {
		r.backend.offerTopology(r.topology)
	}
	return nil
}

// applyRecord returns the result for the proposer. A refused record stays in the log unindexed.
func (r *replica) applyRecord(logIndex uint64, data record, message any) (*pb.State, error) {
	r.time = max(r.time, data.getTime())
	r.logBytes += uint64(len(data)) + recordOverheadBytes
	switch message := message.(type) {
	case *pb.Batch:
		isApplied, err := store.ApplyBatch(r.state, message)
		if isApplied {
			r.batches.add(logIndex, data, r.time, r.state.Version)
		}
		return nil, err
	case *pb.Update:
		err := store.ApplyUpdate(r.state, message)
		return r.state.CloneVT(), err
	case *clusterpb.Topology:
		if message.Version == r.topology.GetVersion()+1 {
			r.topology = message
		} else if !message.EqualVT(r.topology) {
			return nil, errTopologyChanged
		}
	default:
		r.entries.add(logIndex, data, r.time, 0)
	}
	return nil, nil
}

func (r *replica) publish(logIndex uint64) {
	r.entries.published.advance(r.entries.end)
	r.batches.published.advance(r.batches.end)
	r.applied.advance(logIndex)
}

// ObserveLeader implements consensus.StateMachine. It fails the records of earlier terms at once,
// because a replica that is cut off would never learn their result.
func (r *replica) ObserveLeader(leader consensus.Leader) {
	r.failProposed(func(proposed *proposedRecord) bool {
		return proposed.term < leader.Term || (proposed.term == leader.Term && !leader.IsLocal)
	})
	wakeup.Notify(r.backend.monitorSignal)
}

// failProposed fails the longest prefix of the proposed records that satisfies isLost.
func (r *replica) failProposed(isLost func(*proposedRecord) bool) {
	r.mutex.Lock()
	count := 0
	for count < len(r.proposed) && isLost(&r.proposed[count]) {
		count++
	}
	lost := r.proposed[:count]
	r.proposed = r.proposed[count:]
	r.publishEarlyEnd()
	r.mutex.Unlock()
	for _, proposed := range lost {
		proposed.done(nil, errLeadershipLost)
	}
}

// propose stamps data, which it then owns, and appends it. After an error nothing was appended and
// done is not called. done never runs on the calling goroutine.
func (r *replica) propose(data record, done resultFunc) error {
	now := r.backend.clock.now()
	if now == 0 {
		return errClockNotRunning
	}
	data.setTime(now)
	propose := r.log.ProposeControl
	if data.getKind() == recordEntries {
		propose = r.log.Propose
	} else if guard := data.getGuard(); guard != nil {
		propose = func(data []byte) (uint64, uint64, error) { return r.log.ProposeAfter(data, guard.Index, guard.Term) }
	}
	// The mutex keeps Apply from passing the index before it is registered.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	logIndex, term, err := propose(data)
	if err == nil {
		r.proposed = append(r.proposed, proposedRecord{logIndex: logIndex, term: term, data: data, done: done})
		r.publishEarlyEnd()
	}
	return err
}

func (r *replica) getIndex(kind clusterpb.StreamRequest_Kind) *recordIndex {
	if kind == clusterpb.StreamRequest_KIND_BATCHES {
		return &r.batches
	}
	return &r.entries
}

// readChunk returns the elements of index from position, which alias the log, or nil if there are
// none yet.
func (r *replica) readChunk(index *recordIndex, position uint64) (*pb.Chunk, error) {
	r.mutex.Lock()
	start, refs := index.start, index.findChunk(position)
	r.mutex.Unlock()
	if position < start {
		return nil, txn.ErrTruncated.Withf("position %d of partition %d was truncated, the first is %d", position, r.partition, start)
	}
	if len(refs) == 0 {
		return nil, nil
	}
	last := refs[len(refs)-1]
	entries, err := r.log.ReadEntries(refs[0].logIndex, last.logIndex+1, maxLogReadBytes)
	if err != nil {
		return nil, err
	}
	builder := r.newChunkBuilder(position, last.end)
	for _, ref := range refs {
		offset := ref.logIndex - refs[0].logIndex
		if offset >= uint64(len(entries)) {
			break
		}
		builder.addRecord(entries[offset].Data, ref.start, ref.time)
	}
	return builder.chunk, nil
}

// chunkBuilder collects the elements of consecutive records, up to the limits of a chunk.
type chunkBuilder struct {
	chunk     *pb.Chunk
	byteCount int
}

func (r *replica) newChunkBuilder(position, end uint64) chunkBuilder {
	capacity := min(end-position, store.MaxChunkEntries)
	return chunkBuilder{chunk: &pb.Chunk{Partition: r.partition, Start: position, Entries: make([][]byte, 0, capacity), Times: make([]int64, 0, capacity)}}
}

func (b *chunkBuilder) isFull() bool {
	return len(b.chunk.Entries) >= store.MaxChunkEntries || b.byteCount >= store.MaxChunkBytes
}

// addRecord adds the elements of data, whose first has position start, that belong to the chunk.
func (b *chunkBuilder) addRecord(data record, start uint64, clusterTime int64) {
	chunk, elements := b.chunk, data.getElements()
	for next := start; next < start+uint64(data.getCount()) && !b.isFull(); next++ {
		if element := elements.ReadBytes(); next >= chunk.Start {
			chunk.Entries, chunk.Times = append(chunk.Entries, element), append(chunk.Times, clusterTime)
			b.byteCount += len(element)
		}
	}
}

// requestHead calls done with a batch at or after every batch acknowledged before the call.
func (r *replica) requestHead(done func(head, error)) {
	r.log.RequestReadIndex(func(logIndex uint64, err error) {
		if err != nil {
			done(head{}, err)
			return
		}
		r.applied.notifyAt(logIndex, readTimeout, func(err error) { done(r.getHead(logIndex), err) })
	})
}

// getHead returns the last batch at or below logIndex, or a later one if that was truncated.
func (r *replica) getHead(logIndex uint64) head {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count := r.batches.countThrough(logIndex); count > 0 {
		return head{sequence: r.batches.refs[count-1].end, version: r.batches.refs[count-1].version}
	}
	return head{sequence: r.state.GetSequence(), version: r.state.GetVersion()}
}

// getState returns a copy of the state, and the time of the last record.
func (r *replica) getState() (*pb.State, int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state.CloneVT(), r.time
}

// measureQueue returns the number and size of the entries from cursor.
func (r *replica) measureQueue(cursor uint64) (entryCount, byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	refs := r.entries.findFrom(cursor)
	if len(refs) == 0 {
		return 0, 0
	}
	return r.entries.end - max(cursor, refs[0].start), r.entries.endOffset - refs[0].offset
}

func (r *replica) getWaitLists() []*waitList {
	return []*waitList{&r.applied, &r.entries.published, &r.batches.published, &r.earlyEnd}
}

func (r *replica) close() error {
	r.stop()
	err := r.log.Close()
	for _, list := range r.getWaitLists() {
		list.close()
	}
	r.failProposed(func(*proposedRecord) bool { return true })
	return err
}

// getStart returns the first position that is not truncated.
func (r *replica) getStart(kind clusterpb.StreamRequest_Kind) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.getIndex(kind).start
}
