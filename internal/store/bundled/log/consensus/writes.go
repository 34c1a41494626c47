package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/txn"
)

// maxHeldResponses limits the responses that wait for one batch. Raft repeats what is dropped.
const maxHeldResponses = 4 * maxInflightMessages

// batch is one group commit. The disk stores its writes and its state atomically.
type batch struct {
	writes []wal.Write
	state  wal.State

	// isLogComplete says that the log has all that recovery requires once the batch is synced.
	isLogComplete bool
	// requiredPosition is recovery.required, or zero.
	requiredPosition wal.Position

	isDirty bool
	// isDeferred says that only deferred entries have made the batch dirty.
	isDeferred bool
	weight     int64
	startTick  int64
	// responses are sent once the batch is synced.
	responses []*raftpb.Message
}

// writeState holds the changes that are in entryLog but not on disk.
type writeState struct {
	// open collects changes while the disk is busy with writing, which may be nil.
	open, writing *batch
}

func (w *writeState) getUnsyncedBytes() int64 {
	if w.writing == nil {
		return w.open.weight
	}
	return w.open.weight + w.writing.weight
}

// isLeaderWithBacklog leaves half of maxPendingBytes to the proposals that are already in flight.
func (r *replica) isLeaderWithBacklog() bool {
	return r.isLeader() && r.getUnsyncedBytes() > maxPendingBytes/2
}

func (w *writeState) isSynced() bool { return !w.open.isDirty && w.writing == nil }

func (w *writeState) addWrite(next wal.Write) {
	w.open.writes = append(w.open.writes, next)
	w.open.weight += getWeight(len(next.Entry.GetData()) + len(next.Snapshot.GetData()))
	w.open.isDirty = true
}

func (r *replica) appendEntries(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if err := r.log.appendEntries(entries); err != nil {
		r.err = err
		return
	}
	for _, entry := range entries {
		r.addWrite(wal.Write{Entry: entry})
	}
}

func (r *replica) installSnapshot(snapshot *logpb.Snapshot) {
	r.log.reset(snapshot)
	r.commit = max(r.commit, snapshot.Index)
	r.trackMembers(snapshot.Membership)
	r.addWrite(wal.Write{Snapshot: snapshot, IsReset: true})
	r.logger.Info("installed snapshot", "index", snapshot.Index)
}

func (r *replica) compact(index uint64, data []byte) error {
	if index > r.commit {
		return txn.ErrInvalidArgument.Withf("compaction index %d is above commit index %d", index, r.commit)
	}
	// With a stalled disk the snapshots would only accumulate. A later call compacts instead.
	if index > r.log.snapshot.Index && r.getUnsyncedBytes() <= 4*maxPendingBytes {
		r.addWrite(wal.Write{Snapshot: r.log.compact(index, data)})
	}
	return nil
}

// sendAfterSync sends response once all changes made so far are on disk.
func (r *replica) sendAfterSync(response *raftpb.Message) {
	last := r.writing
	if r.open.isDirty {
		last = r.open
	}
	if last == nil {
		r.sendRaftMessage(response, false)
		return
	}
	count := len(last.responses)
	if count > 0 && supersedesAcknowledgement(response, last.responses[count-1]) {
		last.responses[count-1] = response
	} else if count < maxHeldResponses {
		last.responses = append(last.responses, response)
	}
}

func supersedesAcknowledgement(later, earlier *raftpb.Message) bool {
	return later.GetType() == raftpb.MsgAppResp && earlier.GetType() == raftpb.MsgAppResp &&
		!later.GetReject() && !earlier.GetReject() && later.GetTo() == earlier.GetTo() &&
		later.GetTerm() == earlier.GetTerm() && later.GetIndex() >= earlier.GetIndex()
}

// hasBatch reports whether takeBatch would return one.
func (w *writeState) hasBatch() bool { return w.open.isDirty && !w.open.isDeferred && w.writing == nil }

// takeBatch returns the next batch to write and sync, or nil.
func (r *replica) takeBatch() *batch {
	if !r.hasBatch() {
		return nil
	}
	r.writing, r.open = r.open, &batch{}
	r.writing.state = wal.State{Term: r.term, Vote: r.getStoredVote(), Commit: r.commit, LastIndex: r.log.getLastIndex()}
	r.writing.startTick, r.writing.isLogComplete = r.now, r.recovery == nil || r.recovery.stage == stageSync
	if r.recovery != nil {
		r.writing.requiredPosition = wal.Position{Term: r.recovery.required.term, Index: r.recovery.required.index}
	}
	return r.writing
}

// finishBatch reports that the batch from takeBatch is synced.
func (r *replica) finishBatch() {
	finished := r.writing
	r.writing, r.lastWriteTicks = nil, r.getWriteTicks()
	for _, written := range finished.writes {
		if written.Entry != nil {
			r.log.setLocation(written.Entry, written.Location)
		}
	}
	r.log.evictEntries(r.cacheBytes)
	for _, response := range finished.responses {
		r.sendRaftMessage(response, false)
	}
	if r.recovery != nil {
		r.advanceCopy()
	}
	r.advance()
}
