package consensus

import (
	"log/slog"
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	maxMessageBytes = 1 << 20
	// maxInflightBytes and maxInflightMessages limit the unacknowledged appends to one follower.
	maxInflightBytes    = 8 << 20
	maxInflightMessages = 4096
	// maxPendingBytes limits the uncommitted and the unsynced entries. Control entries and appends
	// from a leader may use twice as much.
	maxPendingBytes   = 64 << 20
	defaultCacheBytes = 64 << 20
)

// hardState is the part of the Raft state that every batch of writes persists.
type hardState struct{ term, vote, commit uint64 }

// outgoingMessage is a message with its destination. Its entries may have placeholder data.
type outgoingMessage struct {
	address string
	message *logpb.Message
}

// replica is the protocol as a deterministic state machine. Its inputs are receive, tick,
// observeDisconnect, finishBatch, receiveBlock and the clients' requests. Its outputs are outbox, finishedReads,
// takeBatch and commit. It does no I/O, reads no clock and is not safe for concurrent use.
type replica struct {
	name, address string
	seeds         []string
	cacheBytes    int64
	// fetchBytes is defaultFetchBytes, except in the simulation.
	fetchBytes int64
	logger     *slog.Logger
	random     *rand.Rand

	now int64 // In ticks.
	log *entryLog
	hardState
	// applied is the last index that the state machine has consumed.
	applied uint64

	// Exactly one of recovery and raft is set.
	recovery *recovery
	raft     *raft.RawNode
	// needsRecovery makes advance return to recovery.
	needsRecovery bool
	// wasForced reports that a recovery has continued without the entries of some replicas.
	wasForced bool
	// newestLogTerm is the Message.NewestLogTerm of the last recovery that this replica has heard of.
	newestLogTerm uint64
	// isIncomplete reports that the replica started with an empty, damaged or copied log, and has not recovered since.
	isIncomplete bool
	// isCopy reports that a copied log is the only reason for isIncomplete.
	isCopy bool
	// areCopiesCurrent is the argument of Log.SetCopiesCurrent, here or on the peer that has forced this replica. It
	// expires with recovery.forceTick.
	areCopiesCurrent *bool
	// hasLoss is isIncomplete without the cases in which the log may be intact: a copy, or a damaged segment header.
	hasLoss     bool
	refusesLoss bool
	id          uint64
	// addresses maps member IDs to addresses, including members that the local log does not list yet.
	addresses map[uint64]string

	leadership
	healthState
	reads readState
	writeState
	deferral
	pairCommit
	demotion
	blockSender
	blockReceiver

	outbox        []outgoingMessage
	finishedReads []finishedRead
	// err is set when the replica must stop.
	err error
}

func newReplica(config *Config, log *entryLog, state hardState, logger *slog.Logger, random *rand.Rand) *replica {
	r := &replica{
		name: config.Name, address: config.Address, seeds: config.Seeds, cacheBytes: int64(config.CacheBytes),
		logger: logger, random: random, log: log, hardState: state, addresses: map[uint64]string{},
	}
	if r.cacheBytes == 0 {
		r.cacheBytes = defaultCacheBytes
	}
	r.peers = map[string]*peer{}
	r.isIncomplete, r.refusesLoss = log.getLastIndex() == 0, config.RefusesLoss
	r.hasLoss = r.isIncomplete
	r.open, r.demotion, r.fetchBytes = &batch{}, newDemotion(config), defaultFetchBytes
	r.reads.sequence = random.Uint64()
	r.restoreVote()
	r.startRecovery()
	return r
}

// raftStorage gives Raft the log and the state with which to start.
type raftStorage struct {
	*entryLog
	state hardState
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := &raftpb.HardState{Term: &s.state.term, Vote: &s.state.vote, Commit: &s.state.commit}
	return state, newConfState(s.getMembership(s.state.commit)), nil
}

// startRaft ends recovery. The replica may have voted in its current term, so it records a vote
// for itself, which it never uses.
func (r *replica) startRaft(id uint64) {
	r.id, r.vote, r.recovery, r.isIncomplete, r.isCopy, r.hasLoss = id, id, nil, false, false, false
	r.pairCommit = pairCommit{isPairCommitEnabled: r.isPairCommitEnabled, recoveredIndex: r.log.getLastIndex()}
	r.raft, r.err = raft.NewRawNode(&raft.Config{
		ID: id, Storage: raftStorage{r.log, r.hardState}, Applied: r.commit, Logger: raftLogger{r.logger},
		// RawNode.Tick is never called, because its timeouts are not seeded. See leadership.go.
		ElectionTick: 2, HeartbeatTick: 1,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             maxMessageBytes, MaxCommittedSizePerReady: maxPendingBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
	})
	r.trackMembers(r.getMembership())
	r.scheduleCampaign()
}

func (r *replica) getGroupID() uint64 {
	if r.recovery != nil && r.log.snapshot.GroupId == 0 {
		return r.recovery.groupID
	}
	return r.log.snapshot.GroupId
}

func (r *replica) send(address string, message *logpb.Message) {
	message.GroupId, message.Health = r.getGroupID(), uint32(r.getLocalHealth())
	message.NewestLogTerm = r.getNewestLogTerm()
	r.outbox = append(r.outbox, outgoingMessage{address: address, message: message})
}

// broadcast sends a copy of message to every other member.
func (r *replica) broadcast(message *logpb.Message) {
	for _, member := range r.getMembership().Members {
		if member.Address != r.address {
			r.send(member.Address, message.CloneVT())
		}
	}
}

// receive handles a message from the replica at address.
func (r *replica) receive(address string, message *logpb.Message) {
	if groupID := r.getGroupID(); groupID != 0 && message.GroupId != 0 && message.GroupId != groupID {
		foreignGroupLog.Do(func() {
			r.logger.Error("ignoring a replica whose directory belongs to another cluster", "address", address)
		})
		return
	}
	r.observeHealth(address, health(message.Health))
	r.observeNewestLog(address, message)
	if known := r.peers[address]; known != nil && message.Kind == logpb.Kind_KIND_HEALTH {
		known.silences, known.lateSources = message.Silences, message.LateSources
	}
	if !r.holdForBlocks(address, message) {
		r.handleMessage(address, message)
	}
	r.advance()
}

// handleMessage requires that every entry of message has its data.
func (r *replica) handleMessage(address string, message *logpb.Message) {
	if entry := message.MembershipEntry; entry != nil && r.recovery == nil {
		r.observeCommitted(position{term: entry.Term, index: entry.Index})
	}
	switch {
	case message.Kind == logpb.Kind_KIND_PROBE:
		r.handleProbe(address, message)
	case message.Kind == logpb.Kind_KIND_FETCH:
		r.handleFetch(address, message)
	case message.Kind == logpb.Kind_KIND_FETCH_BLOCKS:
		r.handleBlockFetch(address, message)
	case r.recovery != nil:
		r.receiveInRecovery(address, message)
	case message.Kind == logpb.Kind_KIND_RAFT:
		r.handleRaftMessage(address, message)
	case message.Kind == logpb.Kind_KIND_SYNCED:
		if message.To == r.id && message.Term == r.term {
			r.leaderSynced = position{term: message.Term, index: message.Index}
		}
	case message.Kind == logpb.Kind_KIND_RESIGN && message.Term == r.term:
		r.resignedTerm = r.term
		r.forgetLeader(address)
	default:
		r.handleReadMessage(address, message)
	}
}

func (r *replica) handleRaftMessage(address string, message *logpb.Message) {
	raftType := getRaftType(message)
	// A higher ID means that this replica was removed and added again. After a forced recovery that it has missed, its
	// committed entries may conflict with the leader's, which Raft does not check.
	if message.To != r.id || IsLossyBetween(r.term, message.Term) ||
		(raftType == raftpb.MsgHeartbeat && message.Term >= r.term && message.Commit > r.log.getLastIndex()) {
		r.needsRecovery = message.To >= r.id
		return
	}
	if isBulkMessage(message) && (message.Term == r.resignedTerm || r.getUnsyncedBytes() > 2*maxPendingBytes) {
		return
	}
	r.addresses[message.From] = address
	// A pre-vote for term T is granted only from term T-1, so a term exists only after a quorum
	// has reached the one before it. The fence of a recovery relies on that.
	if raftType == raftpb.MsgPreVote && r.leaderID == raft.None {
		r.raiseTerm(message.Term - 1)
	}
	// Raft ignores an append that starts below the commit index. A leader repeats such an append,
	// with new entries at its end, for as long as a slow disk delays the first acknowledgement.
	if raftType == raftpb.MsgApp && message.Index < r.commit && r.commit-message.Index <= uint64(len(message.Entries)) {
		count := r.commit - message.Index
		message.Index, message.LogTerm, message.Entries = r.commit, message.Entries[count-1].Term,
			message.Entries[count:]
	}
	// Step fails only for a response from a removed member.
	_ = r.raft.Step(decodeRaftMessage(message))
	r.processReady(message)
	r.observeRaftMessage(address, message)
}

// stepLocal passes a message to Raft that has no sender.
func (r *replica) stepLocal(raftType raftpb.MessageType, term uint64) {
	_ = r.raft.Step(&raftpb.Message{Type: &raftType, From: new(raft.LocalAppendThread), Term: &term})
	r.processReady(nil)
}

// raiseTerm makes the replica refuse all leaders and candidates below term.
func (r *replica) raiseTerm(term uint64) {
	switch {
	case term <= r.term:
	case r.raft == nil:
		r.term, r.vote = term, raft.None
	default:
		r.stepLocal(raftpb.MsgAppResp, term)
	}
}

// tick advances time by timing.TickInterval.
func (r *replica) tick() {
	r.now++
	r.releaseDeferred()
	r.expireCopies()
	r.tickBlocks()
	if r.recovery != nil {
		r.tickRecovery()
	} else {
		r.tickLeadership()
	}
	r.tickReads()
	r.advance()
}

// observeDisconnect reports that a link from address has closed.
func (r *replica) observeDisconnect(address string) {
	if known := r.peers[address]; known != nil {
		known.isConnected = false
	}
	r.dropHeldMessages(address)
	if r.recovery != nil {
		r.abandonSource(address)
	} else {
		r.pauseAppends(address)
		r.forgetLeader(address)
	}
	r.advance()
}

// propose appends data if this replica leads and its backlog is within limits.
func (r *replica) propose(data []byte, isControl bool) (position, error) {
	defer r.releaseDeferred()
	return r.appendProposal(data, isControl)
}

// appendProposal is propose, but leaves the append messages in r.deferredAppends.
func (r *replica) appendProposal(data []byte, isControl bool) (position, error) {
	if !r.isAcceptingProposals() {
		return position{}, ErrNotLeader
	}
	pendingBytes, limit := max(r.log.getWeightAfter(r.commit), r.getUnsyncedBytes()), int64(maxPendingBytes)
	if isControl {
		limit *= 2
	}
	if (!isControl || pendingBytes > limit) && !r.hasDiskSpace() {
		return position{}, txn.ErrDiskFull
	}
	if pendingBytes > limit {
		return position{}, txn.ErrOverloaded.Withf("log has %d uncommitted or unsynced bytes, limit is %d",
			pendingBytes, limit)
	}
	if err := r.raft.Propose(data); err != nil {
		return position{}, ErrNotLeader
	}
	r.isProposing = true
	r.processReady(nil)
	r.isProposing = false
	r.advance()
	return r.log.getLastPosition(), nil
}

// advance does the work that an input has made possible. Every input ends with it.
func (r *replica) advance() {
	if r.raft != nil {
		r.processReady(nil)
		r.advancePairCommit()
		if r.needsRecovery {
			r.startRecovery()
		}
	}
	r.checkCatchUp()
	r.advanceReads()
	r.announceHealth()
}

// processReady consumes Raft's output. cause is the received message that produced it, or nil.
//
// Entries count as stored once they are in entryLog, and as applied once they are committed. Only
// the responses that make a promise (acknowledgements and votes) wait for the disk.
func (r *replica) processReady(cause *logpb.Message) {
	for r.err == nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		if state := ready.HardState; !raft.IsEmptyHardState(state) {
			if state.GetTerm() != r.term || state.GetVote() != r.vote {
				r.open.isDirty = true
			}
			r.hardState = hardState{term: state.GetTerm(), vote: state.GetVote(), commit: state.GetCommit()}
		}
		if ready.Snapshot != nil {
			r.installSnapshot(unwrapRaftSnapshot(ready.Snapshot))
		}
		r.appendEntries(ready.Entries)
		if ready.SoftState != nil {
			r.observeRole(ready.Lead, ready.RaftState)
		}
		for _, message := range ready.Messages {
			if r.err == nil {
				r.routeRaftMessage(message, cause)
			}
		}
		cause = nil
	}
}

func (r *replica) routeRaftMessage(message *raftpb.Message, cause *logpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		for _, response := range message.Responses {
			if response.GetType() == raftpb.MsgStorageAppendResp {
				_ = r.raft.Step(response)
			} else if !cause.GetIsCommitOnly() || response.GetReject() {
				r.sendAfterSync(response)
			}
		}
	case raftpb.MsgStorageApply:
		for _, entry := range message.Entries {
			if isMembershipEntry(entry) {
				r.applyMembershipChange(entry)
			}
		}
		_ = r.raft.Step(message.Responses[0])
	default:
		// An empty append that follows a heartbeat response tests for lost messages.
		isCommitOnly := message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 &&
			raftpb.MessageType(cause.GetRaftType()) != raftpb.MsgHeartbeatResp
		isRedundant := isCommitOnly && r.isCommitAnnounced(message.GetTo(), message.GetCommit())
		if !isRedundant && !r.deferAppend(message, isCommitOnly) {
			r.sendRaftMessage(message, isCommitOnly)
		}
	}
}

func (r *replica) sendRaftMessage(message *raftpb.Message, isCommitOnly bool) {
	r.observeAcknowledgement(message)
	if message.GetTo() == r.id {
		_ = r.raft.Step(message)
		return
	}
	if !r.isSendSuspended {
		encoded := encodeRaftMessage(message)
		encoded.IsCommitOnly = isCommitOnly
		r.insertReferences(r.addresses[message.GetTo()], encoded)
		r.send(r.addresses[message.GetTo()], encoded)
	}
	if message.GetType() == raftpb.MsgSnap {
		// The next append follows on the same link. If the snapshot is lost, that append is
		// rejected and Raft sends another.
		r.raft.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
}
