package partition

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/codec"
	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus"
	"github.com/seqkv/seqkv/internal/store/bundled/waitlist"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// recordOverheadBytes is the weight of a record beyond its data, so that a log of small
// records is truncated too.
const recordOverheadBytes = 128

var (
	errLeadershipLost  = txn.ErrUnavailable.Withf("leadership changed before the record committed")
	errClockNotRunning = txn.ErrUnavailable.Withf("cluster time is not known yet")
	// ErrTopologyChanged refuses a topology that does not follow the committed one.
	ErrTopologyChanged = txn.ErrFenced.Withf("topology was changed concurrently")
)

// resultFunc receives the result of a record. state is set for an update only.
type resultFunc func(state *pb.State, err error)

// proposedRecord is a record that this replica appended as the leader.
type proposedRecord struct {
	logIndex, term uint64
	// data is in expanded form.
	data  record
	done  resultFunc
	state *pb.State
	err   error
}

// Replica is the state machine of one partition on this process.
type Replica struct {
	config    *Config
	partition uint32
	// Log is set before the replica is visible to anything but its consensus.StateMachine methods.
	Log *consensus.Log
	// stop ends the goroutine that manages the membership.
	stop          context.CancelFunc
	commitReports *commitReports

	applied waitlist.List
	// appliedTerm is the term of the last applied entry.
	appliedTerm atomic.Uint64
	// lastCurrent is when Set.Report last saw the replica ready, or nil.
	lastCurrent atomic.Pointer[time.Time]
	// lastReplay is when the replica last applied records. It is nil if the replica started without a log, and is
	// not updated once it has been current.
	lastReplay atomic.Pointer[time.Time]

	// releasedCount is the number of entries, if the last truncation found that nothing needs any of them.
	releasedCount atomic.Pointer[uint64]

	recoveryState

	expansions expansionCache
	// window paces the large records that this replica appends, and seriesTurn admits one series of fragments.
	window     lane.Window
	seriesTurn chan struct{}
	// unappliedSlots has an element for each entry that counts toward maxUnappliedCount.
	unappliedSlots chan struct{}

	mutex            sync.Mutex
	entries, batches recordIndex
	state            *pb.State
	topology         *clusterpb.Topology
	time             int64
	proposed         []proposedRecord
	// lastApplied is the log index that entries and batches reflect.
	lastApplied uint64
	// earlyEnd is the position after the last entry that an early drain can read.
	earlyEnd waitlist.List
	// isDrainedEarly says that the last batch that this replica appended had a guard. Nothing then waits for the
	// sync of an entry but its batch.
	isDrainedEarly bool
	addFree        addFreeRange
	// openSeriesTerm is the term of the last applied fragment, or zero if its assembly has followed.
	openSeriesTerm uint64
	// logBytes is the total weight of the applied records, from an arbitrary origin.
	logBytes uint64
	// truncationPoints are in log order. The log starts at the first.
	truncationPoints []truncationPoint
}

// WasCurrentWithin reports whether the replica had a leader, and had caught up with it, recently.
func (r *Replica) WasCurrentWithin(duration time.Duration) bool {
	last := r.lastCurrent.Load()
	return last != nil && time.Since(*last) < duration
}

// IsCurrent is WasCurrentWithin for the duration of an election.
func (r *Replica) IsCurrent() bool { return r.WasCurrentWithin(timing.ElectionGrace) }

// IsReplaying reports whether the replica has restarted with a log and is working toward its head. A reader that
// waits for it spares a peer the work of sending the same records.
func (r *Replica) IsReplaying() bool {
	last := r.lastReplay.Load()
	return last != nil && r.lastCurrent.Load() == nil && time.Since(*last) < timing.StallTimeout
}

// Restore implements consensus.StateMachine.
func (r *Replica) Restore(logIndex uint64, data []byte) error {
	snapshot := &clusterpb.Snapshot{}
	if err := codec.Decode("log snapshot", data, snapshot); err != nil {
		return err
	}
	r.mutex.Lock()
	r.state, r.topology, r.time = snapshot.State, snapshot.Topology, snapshot.Time
	if r.state == nil {
		r.state = &pb.State{}
	}
	r.verifiedTerm.Store(snapshot.RecordTerm)
	r.entries.reset(snapshot.EntryCount)
	r.batches.reset(r.state.Sequence)
	r.truncationPoints = []truncationPoint{r.newTruncationPoint(logIndex)}
	r.lastApplied, r.openSeriesTerm = logIndex, 0
	r.publishEarlyEnd()
	r.mutex.Unlock()
	r.publish(logIndex)
	r.config.Cluster.OfferTopology(snapshot.Topology)
	return nil
}

// Apply implements consensus.StateMachine.
func (r *Replica) Apply(entries []consensus.Entry) error {
	r.mutex.Lock()
	updateCount, layout := r.state.UpdateCount, r.topology
	completedCount := 0
	for _, entry := range entries {
		var state *pb.State
		var refusal error
		if len(entry.Data) > 0 {
			message, err := record(entry.Data).decode()
			if err == nil && record(entry.Data).getKind() == recordRecovery {
				err = r.startHistory(message.(*pb.Batch))
			}
			if err != nil {
				r.mutex.Unlock()
				return fmt.Errorf("partition %d, index %d: %w", r.partition, entry.Index, err)
			}
			state, refusal = r.applyRecord(entry, message)
			r.verifiedTerm.Store(entry.Term)
		}
		// A truncation must not separate an assembly from its fragments.
		if last := &r.truncationPoints[len(r.truncationPoints)-1]; r.openSeriesTerm != entry.Term &&
			r.logBytes-last.logBytes >= r.config.TruncationPointBytes {
			r.truncationPoints = append(r.truncationPoints, r.newTruncationPoint(entry.Index))
		}
		for ; completedCount < len(r.proposed) && r.proposed[completedCount].logIndex <= entry.Index; completedCount++ {
			proposed := &r.proposed[completedCount]
			proposed.state, proposed.err = nil, errLeadershipLost
			if proposed.logIndex == entry.Index && proposed.term == entry.Term {
				proposed.state, proposed.err = state, refusal
				if record(entry.Data).getKind() != proposed.data.getKind() {
					r.addExpansion(entry.Index, proposed.data)
				}
			}
		}
	}
	logIndex := entries[len(entries)-1].Index
	completed := r.proposed[:completedCount]
	r.proposed, r.lastApplied = r.proposed[completedCount:], logIndex
	r.publishEarlyEnd()
	r.mutex.Unlock()

	// This goroutine is the only writer of time, state and topology.
	if r.config.Clock.IsRunning() {
		r.config.Clock.Observe(r.time)
	}
	if r.lastCurrent.Load() == nil && r.lastReplay.Load() != nil {
		r.lastReplay.Store(new(time.Now()))
	}
	r.appliedTerm.Store(entries[len(entries)-1].Term)
	r.publish(logIndex)
	for _, proposed := range completed {
		proposed.done(proposed.state, proposed.err)
	}
	clear(completed)
	if r.state.UpdateCount != updateCount && r.lastCurrent.Load() != nil {
		r.config.Cluster.OfferState(r.state.CloneVT())
		r.config.OnChange()
	}
	if r.topology != layout {
		r.config.Cluster.OfferTopology(r.topology)
	}
	return nil
}

// applyRecord returns the result for the proposer. A refused record stays in the log unindexed.
func (r *Replica) applyRecord(entry consensus.Entry, message any) (*pb.State, error) {
	logIndex, data := entry.Index, record(entry.Data)
	r.time = max(r.time, data.getTime())
	r.logBytes += uint64(len(data)) + recordOverheadBytes
	switch message := message.(type) {
	case *pb.Batch:
		if err := checkOpenSpans(r.topology, message); err != nil {
			return nil, err
		}
		isApplied, err := store.ApplyBatch(r.state, message)
		if isApplied {
			r.batches.add(logIndex, data, r.time, r.state.Version)
			if r.checkBatchesVerified() == nil {
				r.commitReports.addBatch(r.state, message)
			}
		}
		return nil, err
	case *pb.Update:
		err := store.ApplyUpdate(r.state, message)
		return r.state.CloneVT(), err
	case *clusterpb.Topology:
		if message.Version == r.topology.GetVersion()+1 && endsAtCursors(message, r.state) {
			r.topology = message
		} else if !message.EqualVT(r.topology) {
			return nil, ErrTopologyChanged
		}
	default:
		if data.isInSeries() {
			return nil, r.applySeries(logIndex, entry.Term, data)
		}
		r.entries.add(logIndex, data, r.time, 0)
	}
	return nil, nil
}

func (r *Replica) publish(logIndex uint64) {
	r.entries.published.Advance(r.entries.end)
	r.batches.published.Advance(r.batches.end)
	r.applied.Advance(logIndex)
}

// ObserveLeader implements consensus.StateMachine. It fails the records of earlier terms at once,
// because a replica that is cut off would never learn their result.
func (r *Replica) ObserveLeader(leader consensus.Leader) {
	r.observedTerm.Store(leader.Term)
	r.failProposed(func(proposed *proposedRecord) bool {
		return proposed.term < leader.Term || (proposed.term == leader.Term && !leader.IsLocal)
	})
	r.config.OnChange()
}

// failProposed fails the longest prefix of the proposed records that satisfies isLost.
func (r *Replica) failProposed(isLost func(*proposedRecord) bool) {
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
// done is not called. done never runs on the calling goroutine. expanded is nil or the result of data.expand, and copies
// may be nil.
func (r *Replica) propose(data, expanded record, copies *consensus.Copies, done resultFunc) error {
	// A record that does not decode would stop every replica.
	message, err := data.decode()
	if err != nil {
		return err
	}
	if data.isInSeries() || data.getKind() == recordRecovery {
		return txn.ErrMalformed.Withf("only the leader creates log records of kind %d", data.getKind())
	}
	if err := r.checkVerified(r.Log.GetLeader().Term); err != nil {
		return err
	}
	now := r.config.Clock.Now()
	if now == 0 {
		return errClockNotRunning
	}
	data.setTime(now)
	// Records this small cause no backlog, and their entries should pass those that do.
	if data.hasEntries() && data.getExpandedBytes() > lane.MaxUnpacedBytes {
		done = r.delayByBacklog(done)
	}
	if data.isLarge() {
		go func() {
			if err := r.proposeLarge(data, done); err != nil {
				done(nil, err)
			}
		}()
		return nil
	}
	if expanded != nil {
		expanded.setTime(now)
	} else if expanded, err = data.expand(); err != nil {
		return err
	}
	propose := r.Log.ProposeControl
	batch, _ := message.(*pb.Batch)
	if batch != nil {
		if err := store.ValidateBatch(batch); err != nil {
			return err
		}
		if err := r.checkAddResults(batch); err != nil {
			return err
		}
	}
	if expanded.getKind() == recordEntries {
		propose = r.trackAdds(expanded, r.newBlockProposer(expanded, copies))
	} else if guard := batch.GetGuard(); guard != nil {
		propose = func(data []byte) (uint64, uint64, error) { return r.Log.ProposeAfter(data, guard.Index, guard.Term) }
	}
	_, err = r.appendRecord(data, expanded, batch, propose, done)
	return err
}

// proposeFunc is a method of consensus.Log that appends data.
type proposeFunc func(data []byte) (logIndex, term uint64, err error)

// appendRecord appends data, which is valid, with propose, and returns its log index. batch is
// its message, or nil.
func (r *Replica) appendRecord(
	data, expanded record,
	batch *pb.Batch,
	propose proposeFunc,
	done resultFunc,
) (uint64, error) {
	// The mutex keeps Apply from passing the index before it is registered.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkSpans(batch); err != nil {
		return 0, err
	}
	logIndex, term, err := propose(data)
	if err != nil {
		return 0, err
	}
	if batch != nil {
		r.isDrainedEarly = batch.Guard != nil
	}
	if data.isInSeries() && !data.isEffectiveIn(term) {
		expanded = data
	}
	r.proposed = append(r.proposed, proposedRecord{logIndex: logIndex, term: term, data: expanded, done: done})
	r.publishEarlyEnd()
	return logIndex, nil
}

// checkSpans refuses a batch, which may be nil, that consumes entries that the leader knows not to exist.
// Storage would wait for them, and then apply the results to other entries. It requires r.mutex.
func (r *Replica) checkSpans(batch *pb.Batch) error {
	leader := r.Log.GetLeader()
	// Before it has applied an entry of its term, a leader does not know the end of the queue.
	if batch.GetEpoch() != r.state.GetEpoch() || !leader.IsLocal || r.appliedTerm.Load() != leader.Term {
		return nil
	}
	for _, span := range batch.GetSpans() {
		end := r.entries.end
		for index := 0; index < len(r.proposed) && span.Partition == 0; index++ {
			if data := r.proposed[index].data; data.getKind() == recordEntries {
				end += uint64(data.getCount())
			}
		}
		if int(span.Partition) < len(r.topology.GetPartitions()) &&
			(span.Partition != 0 || span.Start+uint64(span.Count) <= end) {
			continue
		}
		if guard := batch.Guard; guard != nil && !r.Log.HasEntry(guard.Index, guard.Term) {
			// The log refuses it as fenced.
			return nil
		}
		return txn.ErrBatchGap.Withf("batch %d ends partition %d at position %d, which does not exist",
			batch.Sequence, span.Partition, span.Start+uint64(span.Count))
	}
	return nil
}

// GetState returns a copy of the state, and the time of the last record.
func (r *Replica) GetState() (*pb.State, int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state.CloneVT(), r.time
}

// MeasureQueue returns the number and size of the entries from cursor.
func (r *Replica) MeasureQueue(cursor uint64) (entryCount, byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	refs := r.entries.findFrom(cursor)
	if len(refs) == 0 {
		return 0, 0
	}
	return r.entries.end - max(cursor, refs[0].start), r.entries.endOffset - refs[0].offset
}

func (r *Replica) getWaitLists() []*waitlist.List {
	return []*waitlist.List{&r.applied, &r.entries.published, &r.batches.published, &r.earlyEnd}
}

func (r *Replica) close() error {
	r.stop()
	err := r.Log.Close()
	for _, list := range r.getWaitLists() {
		list.Close()
	}
	r.failProposed(func(*proposedRecord) bool { return true })
	return err
}
