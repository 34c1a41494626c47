package consensus

import (
	"fmt"
	"strings"

	"go.etcd.io/raft/v3"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// Timeouts, in ticks.
const (
	// healthIntervalTicks is the interval at which a replica repeats its health to all members.
	healthIntervalTicks = 25
	// peerTimeoutTicks is the silence after which a member counts as inactive.
	peerTimeoutTicks = 100
	// stallTicks is the age at which a write marks the disk as stalled. A leader hands over at
	// leaderStallTicks, by when followers on the same stalled device have reported it.
	stallTicks       = 25
	leaderStallTicks = 50
	// catchUpTicks is the time within which a replica that has caught up applies a read index.
	catchUpTicks = 10
)

// health is a set of conditions. Every message carries the sender's.
type health uint32

const (
	healthRecovering health = 1 << iota
	healthCatchingUp
	healthDiskFull
	healthDiskStalled
	healthStopping
	// healthCopying accompanies healthRecovering once enough peers have answered.
	healthCopying
)

// peer is what a replica has observed of another member.
type peer struct {
	health      health
	isConnected bool
	// messageTick is the time of its last message, responseTick of its last response to this leader.
	messageTick, responseTick int64
	// progressTick is when it last responded to this leader or reported that it copies the log. Unlike
	// responseTick, an election does not reset it.
	progressTick int64
	// claimedTerm is the term of its last vote request or heartbeat, or zero if a probe has followed.
	claimedTerm uint64
	// silences is its last report of how long each member has been silent.
	silences []*logpb.Silence
	// lateSources is its last report of the relays whose blocks it needs from the leader.
	lateSources []uint32
}

type healthState struct {
	// peers has the members by address.
	peers                  map[string]*peer
	isDiskFull, isStopping bool
	// lastWriteTicks is the duration of the last finished write.
	lastWriteTicks int64

	// isCaughtUp is not reset while the replica runs. Only the leader can tell that it has fallen behind again.
	isCaughtUp bool
	// catchUpIndex is the read index that the replica is trying to reach, or zero. catchUpTick is
	// when it arrived.
	catchUpIndex       uint64
	catchUpTick        int64
	isCatchUpRequested bool

	// commitSamples has the commit index at the last two multiples of peerTimeoutTicks, the older first.
	commitSamples [2]uint64

	announcedHealth health
	announceTick    int64
}

func (r *replica) trackMembers(membership *logpb.Membership) {
	for _, member := range membership.Members {
		r.addresses[member.Id] = member.Address
		if r.peers[member.Address] == nil {
			r.peers[member.Address] = &peer{messageTick: r.now, responseTick: r.now}
		}
	}
}

func (r *replica) observeHealth(address string, reported health) {
	if known := r.peers[address]; known != nil {
		known.health, known.isConnected, known.messageTick = reported, true, r.now
		if reported&healthCopying != 0 {
			known.progressTick = r.now
		}
	}
}

// getWriteTicks returns the age of the batch that is being written.
func (r *replica) getWriteTicks() int64 {
	if r.writing == nil {
		return 0
	}
	return r.now - r.writing.startTick
}

func (r *replica) getLocalHealth() (conditions health) {
	if r.recovery != nil {
		conditions |= healthRecovering
	}
	if r.recovery != nil && r.recovery.stage >= stageCopy {
		conditions |= healthCopying
	}
	if !r.isCaughtUp {
		conditions |= healthCatchingUp
	}
	if r.isDiskFull {
		conditions |= healthDiskFull
	}
	if r.getWriteTicks() >= stallTicks {
		conditions |= healthDiskStalled
	}
	if r.isStopping {
		conditions |= healthStopping
	}
	return conditions
}

// isReachable reports whether member is this replica or has been heard from recently.
func (r *replica) isReachable(member *logpb.Member) bool {
	known := r.peers[member.Address]
	return member.Address == r.address ||
		(known != nil && known.isConnected && r.now-known.messageTick < peerTimeoutTicks)
}

// getHealth returns the conditions of a reachable member, and none for any other.
func (r *replica) getHealth(member *logpb.Member) health {
	switch {
	case member.Address == r.address:
		return r.getLocalHealth()
	case r.isReachable(member):
		return r.peers[member.Address].health
	default:
		return 0
	}
}

func (r *replica) isActive(member *logpb.Member) bool {
	return r.isReachable(member) && r.getHealth(member)&healthRecovering == 0
}

func (r *replica) hasResponded(member *logpb.Member, withinTicks int64) bool {
	known := r.peers[member.Address]
	return member.Id == r.id || (known != nil && r.now-known.responseTick < withinTicks)
}

// hasDiskSpace reports whether this replica and a quorum have space outside the reserve.
func (r *replica) hasDiskSpace() bool {
	return !r.isDiskFull &&
		hasQuorum(r.getMembership(), func(member *logpb.Member) bool { return r.getHealth(member)&healthDiskFull == 0 })
}

func (r *replica) announceHealth() {
	interval := int64(healthIntervalTicks)
	if r.isLeaderOverdue() {
		// The other followers count the leader's silence only while they hear a quorum.
		interval = heartbeatTicks
	}
	if r.getLocalHealth() != r.announcedHealth || r.now-r.announceTick >= interval {
		r.broadcastHealth()
	}
}

func (r *replica) broadcastHealth() {
	r.announcedHealth, r.announceTick = r.getLocalHealth(), r.now
	if r.recovery == nil || r.recovery.local != nil {
		r.broadcast(&logpb.Message{
			Kind: logpb.Kind_KIND_HEALTH, Silences: r.listSilences(), MembershipEntry: r.getMembershipEntry(),
			LateSources: r.listLateSources(),
		})
	}
}

// checkCatchUp decides when a recovered replica is current: it has applied a read index soon after
// receiving it. Under load one fixed index would be out of date by the time it is reached.
func (r *replica) checkCatchUp() {
	if r.isCaughtUp || r.raft == nil || r.isCatchUpRequested || r.applied < r.catchUpIndex {
		return
	}
	if r.catchUpIndex != 0 && r.now-r.catchUpTick <= catchUpTicks {
		r.isCaughtUp = true
		return
	}
	r.isCatchUpRequested = true
	r.reads.waiting = append(r.reads.waiting, reader{startTick: r.now})
}

func (r *replica) sampleCommit() {
	if r.now%peerTimeoutTicks == 0 {
		r.commitSamples = [2]uint64{r.commitSamples[1], r.commit}
	}
}

// isUnusable reports whether this replica leads, and member has no vote, lacks an entry that was committed one to two
// peerTimeoutTicks ago, has been silent for two, or has a full disk that the quorum of hasDiskSpace does without.
func (r *replica) isUnusable(member *logpb.Member) bool {
	return r.isLeader() && (member.IsLearner || r.getMatchIndex(member.Id) < r.commitSamples[0] ||
		!r.hasSentMessage(member, 2*peerTimeoutTicks) ||
		(r.getHealth(member)&healthDiskFull != 0 && r.hasDiskSpace()))
}

func (r *replica) getRole() Role {
	switch {
	case r.recovery != nil && findMemberByName(r.recovery.memberships[0], r.name) != nil:
		// This includes a member that was started with a wrong address.
		return RoleRecovering
	case r.recovery != nil && r.log.snapshot.Index == 0:
		return RoleUninitialized
	case r.recovery != nil:
		return RoleRemoved
	case r.role == raft.StateLeader:
		return RoleLeader
	case r.role != raft.StateFollower:
		return RoleCandidate
	case findMemberByID(r.getMembership(), r.id).GetIsLearner():
		return RoleLearner
	default:
		return RoleFollower
	}
}

func (r *replica) getStatus() Status {
	status := Status{
		Role: r.getRole(), Leader: r.getLeader(), IsDiskFull: r.isDiskFull,
		SnapshotIndex: r.log.snapshot.Index, AppliedIndex: r.applied, CommitIndex: r.commit,
		LastIndex: r.log.getLastIndex(), HasEmptyQuorum: r.isBlockedByEmptyQuorum(),
		LacksQuorum: r.recovery == nil && !hasQuorum(r.getMembership(), r.isReachable),
	}
	membership := r.getMembership()
	if r.recovery != nil {
		membership, status.Awaited = r.recovery.memberships[0], r.recovery.getAwaitedMembers()
		status.IsUnconfirmedCopy = r.isUnconfirmedCopy()
	}
	status.IsDiskStalled = r.getLocalHealth()&healthDiskStalled != 0
	status.IsChangingVoters = len(membership.PreviousVoters) > 0
	for _, member := range membership.Members {
		status.Members = append(status.Members, MemberStatus{
			Member: exportMember(member), MatchIndex: r.getMatchIndex(member.Id), IsActive: r.isActive(member),
			IsUnusable: r.isUnusable(member),
		})
	}
	return status
}

func formatMembers(members []Member) string {
	names := make([]string, len(members))
	for offset, member := range members {
		names[offset] = fmt.Sprintf("%q at %s", member.Name, member.Address)
	}
	return strings.Join(names, ", ")
}

func (r *replica) checkReady() error {
	if r.recovery != nil {
		return r.describeRecovery()
	}
	if r.leaderID == raft.None {
		return txn.ErrUnavailable.Withf("replica %q knows no leader in term %d", r.name, r.term)
	}
	if !r.isCaughtUp {
		return txn.ErrUnavailable.Withf("replica %q is catching up: applied index %d of %d",
			r.name, r.applied, max(r.commit, r.catchUpIndex))
	}
	return nil
}

// checkPeers returns an error while another voter that is not stopping recovers or catches up.
func (r *replica) checkPeers() error {
	for _, member := range r.getMembership().Members {
		conditions := r.getHealth(member)
		if member.Address != r.address && !member.IsLearner && conditions&healthCatchingUp != 0 &&
			conditions&healthStopping == 0 {
			return txn.ErrUnavailable.Withf("replica %q at %s is recovering", member.Name, member.Address)
		}
	}
	return nil
}
