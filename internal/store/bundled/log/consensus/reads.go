package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/timing"
	"github.com/seqkv/seqkv/internal/txn"
)

// A read index tells a replica that it has caught up, and a forced recovery that the group commits. It also serves the
// fresh reads of protocol version 5, before partition 0 has pair commit. All other reads use readvote.go.
//
// It covers the commit index of every leader if no leader of a later term had committed an entry when the read began.
// That holds if each member of a quorum is seen in the leader's term, or an earlier one, at some
// time after the read began: terms never decrease, not even across a recovery, and a later leader
// needs the vote of one of them.
//
// The leader is seen when it reads its commit index. A follower that asks for a read index is seen
// when it sends its term, because a round has only reads that began before it was sent. With three
// voters those two are a quorum, and one round trip is enough. Otherwise the leader collects
// confirmations. The Raft library's ReadIndex always needs them, and each one triggers an append.

const (
	readRetryTicks   = 10
	readTimeoutTicks = 300
	// maxWaitingReads limits the reads that wait for the next round.
	maxWaitingReads = 1 << 18
)

var errReadTimeout = txn.ErrUnavailable.Withf("no leader confirmed a read index within %v",
	readTimeoutTicks*timing.TickInterval)

// reader is one request for a read index: of a forced recovery if done is set, of another replica if
// address is set, and otherwise of checkCatchUp.
type reader struct {
	done      func(index uint64, err error)
	address   string
	sequence  uint64
	startTick int64
}

// finishedRead is a result for reader.done. The driver calls done outside its mutex.
type finishedRead struct {
	done  func(index uint64, err error)
	index uint64
	err   error
}

// readState has one round in flight. Reads that arrive meanwhile share the next one.
type readState struct {
	current, waiting []reader
	sequence         uint64
	// sentTerm and sentTick describe the last transmission of the round. sentTerm is zero if one is due.
	sentTerm uint64
	sentTick int64
	// On the leader: the result of the round, and the voters that have confirmed sentTerm.
	index     uint64
	confirmed []string
}

func (r *replica) requestRead(request reader) {
	request.startTick = r.now
	if len(r.reads.waiting) >= maxWaitingReads {
		r.finishRead(request, 0, txn.ErrOverloaded.Withf("%d reads wait for a read index", maxWaitingReads))
		return
	}
	r.reads.waiting = append(r.reads.waiting, request)
	r.advanceReads()
}

// advanceReads starts or retransmits a round when that is due and possible.
func (r *replica) advanceReads() {
	reads := &r.reads
	if r.raft == nil || r.leaderID == raft.None {
		return
	}
	if len(reads.current) == 0 {
		if len(reads.waiting) == 0 {
			return
		}
		reads.current, reads.waiting = reads.waiting, reads.current
		reads.sequence++
		reads.sentTerm = 0
	}
	if reads.sentTerm == r.term && r.now-reads.sentTick < readRetryTicks {
		return
	}
	if !r.isLeader() {
		reads.sentTerm, reads.sentTick = r.term, r.now
		r.send(r.addresses[r.leaderID],
			&logpb.Message{Kind: logpb.Kind_KIND_READ, Term: r.term, Sequence: reads.sequence})
		return
	}
	if !r.hasCommittedInTerm() {
		return
	}
	if reads.sentTerm != r.term {
		reads.index, reads.confirmed = r.commit, reads.confirmed[:0]
	}
	reads.sentTerm, reads.sentTick = r.term, r.now
	for _, member := range r.getMembership().Members {
		if member.Id != r.id && !member.IsLearner {
			r.send(member.Address,
				&logpb.Message{Kind: logpb.Kind_KIND_CONFIRM, Term: r.term, Sequence: reads.sequence})
		}
	}
	r.confirmRound(r.address)
}

func (r *replica) confirmRound(address string) {
	reads := &r.reads
	if !slices.Contains(reads.confirmed, address) {
		reads.confirmed = append(reads.confirmed, address)
	}
	if hasQuorum(r.getMembership(), func(member *logpb.Member) bool {
		return slices.Contains(reads.confirmed, member.Address)
	}) {
		r.finishRound(reads.index)
	}
}

func (r *replica) finishRound(index uint64) {
	for _, request := range r.reads.current {
		r.finishRead(request, index, nil)
	}
	clear(r.reads.current)
	r.reads.current = r.reads.current[:0]
}

func (r *replica) finishRead(request reader, index uint64, err error) {
	switch {
	case request.done != nil:
		r.finishedReads = append(r.finishedReads, finishedRead{done: request.done, index: index, err: err})
	case request.address == "":
		r.isCatchUpRequested, r.catchUpIndex, r.catchUpTick = false, index, r.now
	case err == nil:
		r.send(request.address,
			&logpb.Message{Kind: logpb.Kind_KIND_READ_REPLY, Sequence: request.sequence, Index: index})
	}
}

func (r *replica) handleReadMessage(address string, message *logpb.Message) {
	isCurrentRound := message.Sequence == r.reads.sequence && len(r.reads.current) > 0
	isLeaderOfTerm := r.isLeader() && message.Term == r.term
	switch {
	case message.Kind == logpb.Kind_KIND_READ && isLeaderOfTerm:
		request := reader{address: address, sequence: message.Sequence}
		isPair := func(member *logpb.Member) bool { return member.Id == r.id || member.Address == address }
		if r.hasCommittedInTerm() && hasQuorum(r.getMembership(), isPair) {
			r.finishRead(request, r.commit, nil)
		} else {
			r.requestRead(request)
		}
	case message.Kind == logpb.Kind_KIND_READ_REPLY && isCurrentRound:
		r.finishRound(message.Index)
	case message.Kind == logpb.Kind_KIND_CONFIRM && message.Term >= r.term:
		r.send(address,
			&logpb.Message{Kind: logpb.Kind_KIND_CONFIRM_REPLY, Term: message.Term, Sequence: message.Sequence})
	case message.Kind == logpb.Kind_KIND_CONFIRM_REPLY && isCurrentRound && isLeaderOfTerm:
		r.confirmRound(address)
	}
}

func (r *replica) tickReads() { r.failReads(r.now-readTimeoutTicks, errReadTimeout) }

// failReads ends the reads that began at or before tick.
func (r *replica) failReads(tick int64, err error) {
	for _, queue := range []*[]reader{&r.reads.current, &r.reads.waiting} {
		count := 0
		for ; count < len(*queue) && (*queue)[count].startTick <= tick; count++ {
			r.finishRead((*queue)[count], 0, err)
		}
		if count > 0 {
			*queue = slices.Delete(*queue, 0, count)
		}
	}
}
