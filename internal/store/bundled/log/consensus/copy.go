package consensus

import (
	"cmp"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
)

const (
	// defaultFetchBytes is the size of a fetch, and so of the bursts in front of the source's commits.
	defaultFetchBytes = 128 << 10
	// maxFetchBytes limits a reply. A replica that has one fetch in flight at a time gets that much.
	maxFetchBytes = 512 << 10
	// No fetch starts while unsyncedFetches, plus unsyncedWindows fetch windows, wait for the disk.
	unsyncedFetches = 32
	unsyncedWindows = 3
	// fetchTimeoutTicks is the silence of the source after which recovery looks for another. What has
	// been copied is kept.
	fetchTimeoutTicks = 200
)

// copyState is the progress of stageCopy.
type copyState struct {
	source string
	// target is the position of source when it answered the probe. The copy is complete when the
	// local log is at least as up to date.
	target position
	// previousIndex is the entry after which the next reply must start.
	previousIndex uint64
	// requested has the starts of the fetches in flight, and planned those that the source has announced
	// for the following ones. fetchTick is when the source last made progress.
	requested []position
	planned   []*logpb.Position
	fetchTick int64
	window    fetchWindow
	// fetchCount counts the fetches for target, and previousFetchCount those for the one before.
	fetchCount, previousFetchCount int
}

func getReportedPosition(reply *logpb.Message) position {
	return position{term: reply.LastTerm, index: reply.LastIndex}
}

// findBestLog returns the most up-to-date log among the probe replies, and among equal ones avoids abandonedSource.
func (r *replica) findBestLog() (source string, best position) {
	for _, address := range r.getGroupReplies() {
		reported := getReportedPosition(r.recovery.replies[address])
		if reported.compare(best) > 0 || (reported == best && source != "" && source == r.recovery.abandonedSource) {
			source, best = address, reported
		}
	}
	return source, best
}

func (r *replica) startCopy() {
	state := r.recovery
	state.stage = stageCopy
	state.copyState = copyState{previousIndex: r.log.getLastIndex()}
	state.source, state.target = r.findBestLog()
	r.advanceCopy()
}

// advanceCopy sends the next fetch, or ends recovery once the copy is complete and synced.
func (r *replica) advanceCopy() {
	state := r.recovery
	switch {
	case state.stage == stageSync && r.isSynced():
		r.finishRecovery()
	case state.stage != stageCopy:
	case r.log.snapshot.Index == 0 && state.target.index == 0:
		// The replicas that listed this one have lost their logs since.
		r.startStage(stageDiscover, 0)
	case r.log.getLastPosition().compare(state.target) >= 0:
		if state.isForced {
			r.forcePromotion()
		}
		state.stage, r.open.isDirty = stageSync, true
	case len(state.requested) > 0 && r.now-state.fetchTick >= fetchTimeoutTicks:
		r.abandonSource(state.source)
	case r.getUnsyncedBytes() < int64(unsyncedFetches+unsyncedWindows*state.window.getSize())*r.fetchBytes:
		r.fillFetchWindow()
	}
}

func (r *replica) fillFetchWindow() {
	state := r.recovery
	if len(state.requested) == 0 {
		state.previousIndex = max(state.previousIndex, r.commit)
		state.fetchTick, state.sequence = r.now, r.random.Uint64()
		r.sendFetch(position{term: r.log.getTerm(state.previousIndex), index: state.previousIndex})
	}
	for _, next := range state.planned {
		if len(state.requested) < state.window.getSize() && next.Index > state.requested[len(state.requested)-1].index {
			r.sendFetch(position{term: next.Term, index: next.Index})
		}
	}
}

func (r *replica) sendFetch(previous position) {
	state := r.recovery
	state.requested = append(state.requested, previous)
	r.send(state.source, &logpb.Message{
		Kind: logpb.Kind_KIND_FETCH, Sequence: state.sequence, Index: previous.index, LogTerm: previous.term,
		FetchBytes: uint32(r.fetchBytes),
	})
}

func (r *replica) finishRecovery() {
	state := r.recovery
	r.logger.Info("recovered", "term", r.term, "last_index", r.log.getLastIndex(), "is_fenced", state.floorTerm != 0)
	r.startRaft(state.local.Id)
	// A leader treats this as a response to a heartbeat and resumes its appends at once.
	for _, member := range state.memberships[0].Members {
		if member.Id != r.id {
			r.send(member.Address, &logpb.Message{
				Kind: logpb.Kind_KIND_RAFT, RaftType: int32(raftpb.MsgHeartbeatResp), From: r.id,
				To: member.Id, Term: r.term,
			})
		}
	}
}

// abandonSource asks the peers again if it is copying from address.
func (r *replica) abandonSource(address string) {
	if state := r.recovery; state.stage == stageCopy && state.source == address {
		state.abandonedSource = address
		r.startStage(stageDiscover, 0)
	}
}

func (r *replica) handleFetch(address string, fetch *logpb.Message) {
	last := r.log.getLastPosition()
	reply := &logpb.Message{
		Kind: logpb.Kind_KIND_FETCH_REPLY, Sequence: fetch.Sequence, Index: fetch.Index,
		Term: r.term, Commit: r.commit, LastTerm: last.term, LastIndex: last.index,
	}
	switch {
	case fetch.Index < r.log.snapshot.Index:
		reply.Snapshot = r.log.snapshot
	case fetch.Index > last.index || r.log.getTerm(fetch.Index) != fetch.LogTerm:
		reply.Reject = true
	default:
		maxBytes := int64(min(cmp.Or(fetch.FetchBytes, maxFetchBytes), maxFetchBytes))
		// The cases above exclude both errors.
		entries, _ := r.log.Entries(fetch.Index+1, last.index+1, uint64(maxBytes))
		reply.Entries = encodeEntries(entries)
		for end := r.log.findChunkEnd(fetch.Index, maxBytes); end < last.index &&
			len(reply.NextFetches) < maxFetchWindow; end = r.log.findChunkEnd(end, maxBytes) {
			reply.NextFetches = append(reply.NextFetches, &logpb.Position{Index: end, Term: r.log.getTerm(end)})
		}
	}
	r.send(address, reply)
}

func (r *replica) handleFetchReply(reply *logpb.Message) {
	state := r.recovery
	r.raiseTerm(reply.Term)
	// After a lost reply, or a change of the source's log, the fetches start again from the local log.
	if len(state.requested) == 0 || reply.Index != state.previousIndex ||
		state.requested[0] != (position{term: r.log.getTerm(reply.Index), index: reply.Index}) {
		state.requested, state.planned = nil, nil
		r.advanceCopy()
		return
	}
	state.requested, state.planned, state.fetchTick = state.requested[1:], reply.NextFetches, r.now
	state.window.observeReply()
	switch {
	case getReportedPosition(reply).compare(state.target) < 0:
		// The source has lost entries, or a new leader has replaced them.
		r.abandonSource(state.source)
		return
	case reply.Reject && state.previousIndex <= r.commit:
		r.err = fmt.Errorf(
			"committed entry %d is missing from the newer log at %s, as happens after a forced recovery: "+
				"this directory may have the only copy of some commits, so keep it unchanged while the cluster does not "+
				"serve; once it serves, save a copy, empty the data directory of replica %q and start it again",
			state.previousIndex, state.source, r.name)
		return
	case reply.Reject:
		state.previousIndex = r.commit
	case reply.Snapshot != nil:
		if r.log.getTerm(reply.Snapshot.Index) != reply.Snapshot.Term {
			r.installSnapshot(reply.Snapshot)
		}
		state.previousIndex, r.commit = reply.Snapshot.Index, reply.Snapshot.Index
	default:
		entries := decodeEntries(reply)
		state.previousIndex += uint64(len(entries))
		for len(entries) > 0 && r.log.getTerm(entries[0].GetIndex()) == entries[0].GetTerm() {
			entries = entries[1:]
		}
		r.appendEntries(entries)
		if r.err != nil {
			return
		}
		r.commit = max(r.commit, min(reply.Commit, state.previousIndex))
		r.extendCopy(getReportedPosition(reply))
	}
	r.advanceCopy()
}

// extendCopy counts a fetch. If that has completed the copy, it adds what the source has appended
// meanwhile, which Raft would send in one burst. Each extension requires that the last one took fewer
// fetches than its predecessor, so the copy ends even if the source appends faster.
func (r *replica) extendCopy(sourcePosition position) {
	state := r.recovery
	state.fetchCount++
	isConverging := state.previousFetchCount == 0 || state.fetchCount < state.previousFetchCount
	if state.fetchCount > 1 && isConverging && r.log.getLastPosition().compare(state.target) >= 0 {
		state.target, state.previousFetchCount, state.fetchCount = sourcePosition, state.fetchCount, 0
	}
}
