package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// Timeouts, in ticks.
const (
	heartbeatTicks = 5
	// leaderTimeoutTicks is the silence after which a follower gives up its leader. Until then it ignores
	// candidates. It covers a heartbeat interval and a TCP retransmission timeout of 200 ms, with 150 ms to spare.
	// Only ticks in which the follower is in contact with a quorum count, so that a stall of the whole network
	// is not attributed to the leader. See journal/failure-detection.md.
	leaderTimeoutTicks = 40
	// contactTicks is the age up to which a message shows that its sender is running and can be heard.
	contactTicks = 3 * heartbeatTicks
	// quorumTimeoutTicks is the silence of a quorum after which a leader steps down, and a follower gives up its
	// leader. No failover waits for it, because a replica without a quorum can elect nobody.
	quorumTimeoutTicks = 200
	// staggerTicks separates the first campaigns of the voters, which avoids split votes.
	staggerTicks = 3
	// skewTicks is the difference between the times at which two followers notice the same silence.
	skewTicks = 2
	// preVoteRetryTicks is the least interval between pre-votes. They disturb no leader.
	preVoteRetryTicks = 5
	// electionTimeoutTicks is the time for one election. It doubles with each consecutive failure,
	// at most maxElectionDoublings times, so that slow disks and networks still elect a leader.
	electionTimeoutTicks = 15
	maxElectionDoublings = 4
	// transferTimeoutTicks limits how long a leadership transfer blocks proposals.
	transferTimeoutTicks = 30
	// transferRetryTicks is the least interval between the transfers that a faulty disk triggers.
	transferRetryTicks = 100
	// hungReadRetryTicks replaces it for a hung read, because the successor's reads may hang too.
	hungReadRetryTicks = 3000
)

// leadership holds the election timers. They replace those of the Raft library.
type leadership struct {
	leaderID uint64
	// formerLeaderID is the last leader that this replica knew.
	formerLeaderID uint64
	// preferredName is the last result of Config.GetPreferredLeader.
	preferredName string
	role          raft.StateType
	// resignedTerm is the last term whose leader has resigned. Its late appends are ignored.
	resignedTerm uint64
	// leaderTick is when the leader was last heard from. silentTicks is the later ticks in contact with a quorum,
	// less the others.
	leaderTick, silentTicks int64
	campaignTick            int64
	// refusalTick is when this replica last ignored a pre-vote because it had a leader, or zero.
	refusalTick int64
	// electionTerm is the last term whose election has been given time, and electionCount the
	// number of elections since a leader was known.
	electionTerm  uint64
	electionCount int

	// isSendSuspended says that this leader hears no quorum, and so sends no Raft messages. If only it cannot
	// receive, the followers then replace it. If the whole network has stalled, it continues in the same term.
	isSendSuspended bool

	isTransferring bool
	transferTick   int64
	// hasHungRead says that a link's read hangs, so that its peer gets no evicted entries. hungReadTransferTick is the
	// earliest time of the next transfer for that reason.
	hasHungRead          bool
	hungReadTransferTick int64
	// leaderVersion changes whenever StateMachine.ObserveLeader is due.
	leaderVersion uint64

	resignation
}

func (r *replica) isLeader() bool { return r.raft != nil && r.role == raft.StateLeader }

func (r *replica) isAcceptingProposals() bool { return r.isLeader() && !r.isTransferring }

func (r *replica) hasCommittedInTerm() bool { return r.log.getTerm(r.commit) == r.term }

func (r *replica) getLeader() Leader {
	leader := Leader{Term: r.term, IsLocal: r.isLeader()}
	if r.leaderID != raft.None {
		leader.Member = exportMember(findMemberByID(r.getMembership(), r.leaderID))
		leader.ID, leader.Address = r.leaderID, r.addresses[r.leaderID]
	}
	return leader
}

func (r *replica) observeRole(leaderID uint64, role raft.StateType) {
	r.deferredAppends = nil
	r.releaseDeferred()
	hadLeader := r.leaderID != raft.None
	if leaderID != r.leaderID {
		r.leaderVersion++
	}
	r.leaderID, r.role, r.isTransferring, r.isSendSuspended = leaderID, role, false, false
	r.stalledTicks = 0
	switch {
	case leaderID != raft.None:
		r.formerLeaderID, r.leaderTick, r.silentTicks, r.electionCount = leaderID, r.now, 0, 0
		for _, known := range r.peers {
			known.responseTick = r.now
		}
	case role == raft.StateCandidate:
		r.awaitElection()
	case hadLeader:
		r.scheduleCampaign()
	}
}

func (r *replica) observeRaftMessage(address string, message *logpb.Message) {
	if getRaftType(message) == raftpb.MsgPreVote {
		r.observePreVote(message)
	}
	if message.Term != r.term {
		return
	}
	raftType, known := getRaftType(message), r.peers[address]
	if known != nil && (raftType == raftpb.MsgVote || raftType == raftpb.MsgHeartbeat) {
		known.claimedTerm = r.term
	}
	switch raftType {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		r.leaderTick, r.silentTicks = r.now, 0
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if known != nil {
			known.responseTick, known.progressTick = r.now, r.now
		}
	case raftpb.MsgVote:
		if r.vote == message.From {
			r.awaitElection()
		} else if r.role == raft.StateCandidate && r.electionCount == 1 && r.id < message.From {
			// The vote is probably split. The candidate with the lower ID retries early.
			r.campaignTick = min(r.campaignTick, r.now+staggerTicks)
		}
	}
}

// getVoteTicks estimates the two syncs of an election from the last write. It extends the timeouts, because on
// slow disks a needless election costs more than waiting, and a short timeout interrupts a necessary one.
func (r *replica) getVoteTicks() int64 { return 2 * min(r.lastWriteTicks, stallTicks) }

// awaitElection gives the election in the current term time to finish.
func (r *replica) awaitElection() {
	if r.electionTerm == r.term {
		return
	}
	timeout := int64(electionTimeoutTicks) << min(r.electionCount, maxElectionDoublings)
	r.electionTerm, r.campaignTick = r.term, r.now+r.getVoteTicks()+timeout+r.random.Int64N(timeout)
	r.electionCount++
}

// scheduleCampaign sets the time of the first campaign after the loss of a leader. The voters take
// turns in the order of the membership; a former leader that is still running goes first, and then the preferred voter.
func (r *replica) scheduleCampaign() {
	r.campaignTick = r.now
	if r.formerLeaderID != r.id && r.name != r.preferredName {
		rank := countVoters(r.getMembership(), func(member *logpb.Member) bool {
			return (member.Id < r.id || member.Name == r.preferredName) && member.Id != r.formerLeaderID
		})
		r.campaignTick += int64(rank) * staggerTicks
	}
	if r.refusalTick != 0 && r.now-r.refusalTick < 2*preVoteRetryTicks {
		r.campaignTick -= staggerTicks
	}
	if r.getLocalHealth()&^healthCatchingUp != 0 {
		r.campaignTick += maxMembers * staggerTicks
	}
}

// observePreVote moves the turn of this replica forward if it refuses the candidate, which has then had its own.
func (r *replica) observePreVote(message *logpb.Message) {
	hasShorterLog := position{term: message.LogTerm, index: message.Index}.compare(r.log.getLastPosition()) < 0
	switch {
	case r.leaderID != raft.None:
		r.refusalTick = r.now
	case !hasShorterLog || r.electionCount > 0:
	case r.role == raft.StatePreCandidate:
		// The sender may have ignored this replica's own pre-vote.
		r.campaignTick = r.now
	default:
		r.campaignTick -= staggerTicks
	}
	r.campaignIfDue()
}

func (r *replica) campaignIfDue() {
	if r.leaderID != raft.None || r.now < max(r.campaignTick, r.abstentionEndTick) {
		return
	}
	r.campaignTick = r.now + preVoteRetryTicks + r.random.Int64N(preVoteRetryTicks)
	if local := findMemberByID(r.getMembership(), r.id); local != nil && !local.IsLearner &&
		r.getLocalHealth()&healthDiskStalled == 0 {
		_ = r.raft.Campaign()
		r.processReady(nil)
	}
}

// forgetLeader starts an election if the leader is at address.
func (r *replica) forgetLeader(address string) {
	if r.leaderID == raft.None || r.isLeader() || r.addresses[r.leaderID] != address {
		return
	}
	_ = r.raft.ForgetLeader()
	r.processReady(nil)
	r.campaignIfDue()
}

// isLeaderOverdue reports whether this follower or candidate has missed a heartbeat.
func (r *replica) isLeaderOverdue() bool {
	return r.recovery == nil && !r.isLeader() && r.now-r.leaderTick >= 2*heartbeatTicks
}

func (r *replica) hasSentMessage(member *logpb.Member, withinTicks int64) bool {
	known := r.peers[member.Address]
	return member.Id == r.id || (known != nil && r.now-known.messageTick < withinTicks)
}

func (r *replica) hasHeardQuorum(withinTicks int64) bool {
	return hasQuorum(r.getMembership(), func(member *logpb.Member) bool { return r.hasSentMessage(member, withinTicks) })
}

func (r *replica) tickLeadership() {
	r.sampleCommit()
	r.countResignations()
	if r.isLeader() {
		r.tickLeader()
		return
	}
	if r.hasHeardQuorum(contactTicks) {
		r.silentTicks++
	} else {
		// After a stall, TCP's backoff can keep the leader's connections silent for as long again.
		r.silentTicks--
	}
	if r.silentTicks >= leaderTimeoutTicks+r.getVoteTicks() || r.now-r.leaderTick >= quorumTimeoutTicks {
		r.forgetLeader(r.addresses[r.leaderID])
	} else if r.silentTicks >= leaderTimeoutTicks+r.getVoteTicks()-skewTicks && r.yieldsToPreferredVoter() {
		// This replica would ignore the first pre-vote of that voter. Its own turn comes no earlier.
		r.forgetLeader(r.addresses[r.leaderID])
		r.campaignTick += skewTicks
	}
	r.campaignIfDue()
}

// yieldsToPreferredVoter reports whether this replica has a leader, after whose loss another voter is preferred.
func (r *replica) yieldsToPreferredVoter() bool {
	preferred := findMemberByName(r.getMembership(), r.preferredName)
	return r.leaderID != raft.None && preferred != nil && !preferred.IsLearner && preferred.Id != r.id &&
		preferred.Id != r.leaderID
}

func (r *replica) tickLeader() {
	membership := r.getMembership()
	if !hasQuorum(membership, func(member *logpb.Member) bool { return r.hasResponded(member, quorumTimeoutTicks) }) {
		r.stepDown("no quorum responds")
		return
	}
	isIsolated := !r.hasHeardQuorum(leaderTimeoutTicks + r.getVoteTicks())
	if isIsolated && !r.isSendSuspended {
		r.logger.Warn("suspending Raft messages: no quorum is heard", "term", r.term)
	}
	r.isSendSuspended = isIsolated
	if r.now%heartbeatTicks == 0 {
		r.stepLocal(raftpb.MsgBeat, 0)
	}
	if r.isTransferring && r.now-r.transferTick >= transferTimeoutTicks {
		// A transfer to itself cancels the pending one.
		r.raft.TransferLeader(r.id)
		r.isTransferring = false
		r.leaderVersion++
	}
	r.advanceVoters()
	r.findLaggingFollowers()
	// If the other disks are no better, a new leader would not help.
	hasFaultyDisk := r.isDiskFull || r.getWriteTicks() >= leaderStallTicks
	if hasFaultyDisk && r.now-r.transferTick >= transferRetryTicks && hasQuorum(membership, r.canSucceed) {
		r.logger.Warn("transferring leadership: the disk is full or stalled", "is_disk_full", r.isDiskFull)
		_ = r.transferLeadership("")
	}
	// The member that gets no entries cannot succeed, so one other voter has to suffice.
	if r.hasHungRead && r.now >= r.hungReadTransferTick && r.transferLeadership("") == nil {
		r.logger.Warn("transferring leadership: a read of the log hangs")
		r.hungReadTransferTick = r.now + hungReadRetryTicks
	}
	r.resignIfStalled()
}

// canSucceed reports whether member is a healthy voter other than this leader.
func (r *replica) canSucceed(member *logpb.Member) bool {
	if member.Id == r.id || member.IsLearner || !r.isActive(member) || r.getHealth(member) != 0 {
		return false
	}
	// An election counts as a response of every member, even of the one whose silence caused it.
	isRunning := r.peers[member.Address].progressTick >= r.leaderTick || r.hasSentMessage(member, contactTicks)
	return isRunning && r.hasResponded(member, transferTimeoutTicks)
}

func (r *replica) getMatchIndex(id uint64) (index uint64) {
	if r.isLeader() {
		r.raft.WithProgress(func(visited uint64, _ raft.ProgressType, progress tracker.Progress) {
			if visited == id {
				index = progress.Match
			}
		})
	}
	return index
}

// transferLeadership starts a transfer to the named voter, or for "" to the most current one.
func (r *replica) transferLeadership(name string) error {
	if !r.isLeader() {
		return ErrNotLeader
	}
	if r.isTransferring {
		return nil
	}
	var successor *logpb.Member
	for _, member := range r.getMembership().Members {
		if (name == "" || name == member.Name) && r.canSucceed(member) &&
			(successor == nil || r.getMatchIndex(member.Id) > r.getMatchIndex(successor.Id)) {
			successor = member
		}
	}
	if successor == nil {
		return txn.ErrUnavailable.Withf("no healthy voter matches the successor name %q", name)
	}
	r.isTransferring, r.transferTick = true, r.now
	r.releaseDeferred()
	r.raft.TransferLeader(successor.Id)
	r.advance()
	return nil
}

// pauseAppends stops streaming to a replica that would discard the entries.
func (r *replica) pauseAppends(address string) {
	if member := findMemberByAddress(r.getMembership(), address); member != nil && r.isLeader() && member.Id != r.id {
		r.raft.ReportUnreachable(member.Id)
	}
}
