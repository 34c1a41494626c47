package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/txn"
)

// A replica that starts may have forgotten votes and acknowledgements, which may even be still in
// flight. Recovery makes it keep those promises without knowing them.
//
// If every other voter answers and none is recovering, each candidate or leader that holds such a
// promise has reported its term and its log. The replica adopts the highest term without voting in
// it and copies the most up-to-date log. The leader's record of its progress is then true again.
//
// Otherwise a holder may be among the silent ones, and could still complete its quorum with voters
// that have already answered. So the replica first fences: it raises the answering voters above
// every term in which it could have acknowledged an entry, and only then reads their positions.
// A term exists only after a quorum has reached the one before it, so the replica cannot have voted
// beyond the highest reported term plus one. stageAlign preserves that rule for the fence itself.
//
// journal/replica-recovery.md has the counterexamples to the simpler protocols.

// Timeouts, in ticks.
const (
	probeIntervalTicks = 5
	// idleProbeIntervalTicks applies while the replica is no member.
	idleProbeIntervalTicks = 100
	// graceTicks is how long a stage that has enough answers waits for the remaining ones.
	graceTicks = 10
	// requestTicks is how long a forced recovery or a bootstrap stays requested unless repeated.
	requestTicks = 100
)

// forcedTermIncrement puts a forced recovery above any term that the silent replicas have reached,
// so that their logs can never replace what is committed after it.
const forcedTermIncrement = 1 << 20

type recoveryStage int

const (
	// stageDiscover learns the membership, the terms and the positions.
	stageDiscover recoveryStage = iota
	// stageAlign raises the answering voters to the highest term.
	stageAlign
	// stageFence raises them above it and learns their positions again.
	stageFence
	// stageCopy fetches the most up-to-date log.
	stageCopy
	// stageSync waits for the disk.
	stageSync
)

type recovery struct {
	stage recoveryStage
	// sequence identifies the stage or the fetch, so that no earlier reply is mistaken for its own.
	sequence uint64
	// floorTerm is the term that the probes of this stage impose.
	floorTerm uint64
	// replies has the latest probe reply of this stage by address.
	replies   map[string]*logpb.Message
	probeTick int64
	// graceTick is when the stage stops waiting for further answers, or zero.
	graceTick int64

	// groupID is the group that an empty replica has found itself in.
	groupID uint64
	// memberships has the newest committed membership known, followed by any later ones.
	memberships []*logpb.Membership
	// newestLogTerm is the highest last term of the logs whose memberships have been merged.
	newestLogTerm uint64
	// local is this replica in memberships[0], or nil.
	local *logpb.Member
	// contact is the address of a member that has addressed this replica.
	contact string

	// forceTick is when the operator's override expires. isForced is set once it has been used.
	forceTick int64
	isForced  bool
	// overrideTick is forceTick without the requests that peers have passed on.
	overrideTick int64
	// isLossy is set once a forced recovery has found that committed entries can be missing. With refusesLoss,
	// isLossRefused is set instead, until the next evaluation.
	isLossy, isLossRefused bool

	// required is the position that the first complete set of answers has called for, or zero. Any log that
	// has reached it can replace a lost source, whoever else answers by then.
	required position
	// abandonedSource is the last source that has failed. It may still answer probes while its disk hangs.
	abandonedSource string

	bootstrap bootstrapRequest
	copyState
}

func (r *replica) startRecovery() {
	r.raft, r.needsRecovery, r.isCaughtUp, r.catchUpIndex = nil, false, false, 0
	r.observeRole(raft.None, raft.StateFollower)
	r.open.responses = nil
	if r.writing != nil {
		r.writing.responses = nil
	}
	r.recovery = &recovery{memberships: r.log.getMembershipsFrom(r.commit)}
	r.startStage(stageDiscover, 0)
}

func (r *replica) startStage(stage recoveryStage, floorTerm uint64) {
	state := r.recovery
	state.stage, state.floorTerm, state.graceTick = stage, floorTerm, 0
	state.sequence, state.replies = r.random.Uint64(), map[string]*logpb.Message{}
	r.raiseTerm(floorTerm)
	r.mergeMemberships()
	r.sendProbes()
	r.evaluateReplies()
}

func (r *replica) sendProbes() {
	state := r.recovery
	addresses := slices.Concat(r.seeds, state.bootstrap.addresses, []string{state.contact})
	for _, membership := range state.getCoveredMemberships() {
		for _, member := range membership.Members {
			addresses = append(addresses, member.Address)
		}
	}
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		if address != "" && address != r.address {
			r.sendProbe(address)
		}
	}
	state.probeTick = r.now + probeIntervalTicks
	if state.local == nil && r.now >= state.bootstrap.expiryTick {
		state.probeTick = r.now + idleProbeIntervalTicks
	}
}

func (r *replica) sendProbe(address string) {
	state := r.recovery
	probe := &logpb.Message{
		Kind: logpb.Kind_KIND_PROBE, Sequence: state.sequence, Term: state.floorTerm,
		IsForced: state.isForced && state.stage == stageAlign, MembershipEntry: r.getMembershipEntry(),
	}
	if probe.IsForced && r.now < state.forceTick {
		probe.AreCopiesCurrent = r.areCopiesCurrent
	}
	r.send(address, probe)
}

// handleProbe answers in every state, so that recovering replicas can recover from each other.
func (r *replica) handleProbe(address string, probe *logpb.Message) {
	r.pauseAppends(address)
	if known := r.peers[address]; known != nil {
		known.claimedTerm = 0
	}
	// Without a group, the replica has not recorded probe.NewestLogTerm, and must not pass the term on.
	if r.getGroupID() != 0 || probe.NewestLogTerm == 0 {
		r.raiseTerm(probe.Term)
	}
	last := r.log.getLastPosition()
	r.send(address, &logpb.Message{
		Kind: logpb.Kind_KIND_PROBE_REPLY, Sequence: probe.Sequence, Name: r.name, Term: r.term,
		LastTerm: last.term, LastIndex: last.index, Memberships: r.log.getMembershipsFrom(r.commit),
		IsIncomplete: r.isIncomplete, HasLoss: r.hasLoss, IsCopy: r.isCopy, IsLossyTerm: IsLossyBetween(0, r.term),
	})
	state := r.recovery
	if state == nil {
		r.campaignIfDue()
		return
	}
	if probe.IsForced {
		// The decision of an unexpired request has priority.
		if r.areCopiesCurrent == nil || r.now >= state.forceTick {
			r.areCopiesCurrent = probe.AreCopiesCurrent
		}
		state.forceTick = r.now + requestTicks
	}
	if state.stage < stageCopy && state.replies[address] == nil {
		r.sendProbe(address)
	}
}

func (r *replica) receiveInRecovery(address string, message *logpb.Message) {
	state := r.recovery
	switch {
	case message.Kind == logpb.Kind_KIND_PROBE_REPLY && message.Sequence == state.sequence && state.stage < stageCopy:
		state.replies[address] = message
		if r.mergeMemberships() {
			r.sendProbes()
		}
		r.evaluateReplies()
	case message.Kind == logpb.Kind_KIND_FETCH_REPLY && message.Sequence == state.sequence && state.stage == stageCopy:
		r.handleFetchReply(message)
	case message.Kind == logpb.Kind_KIND_BOOTSTRAP:
		r.requestBootstrap(message.Addresses, message.Snapshot.Data)
	case message.Kind == logpb.Kind_KIND_RAFT || message.Kind == logpb.Kind_KIND_HEALTH:
		// Only members get these messages. The sender may be the only reachable peer: this replica
		// has just been added, or its disk is older than the membership of every current peer.
		state.contact = address
		if state.local == nil {
			state.probeTick = r.now
		}
	}
}

func (r *replica) tickRecovery() {
	state := r.recovery
	if state.stage >= stageCopy {
		state.window.observeTick(len(state.requested))
		r.advanceCopy()
		return
	}
	if r.now >= state.probeTick {
		r.sendProbes()
	}
	r.evaluateReplies()
}

func (r *replica) findLocalMember(membership *logpb.Membership) *logpb.Member {
	return findMember(membership, func(member *logpb.Member) bool {
		return member.Name == r.name && member.Address == r.address
	})
}

// getGroupReplies returns the sorted addresses whose reply comes from this replica's group.
func (r *replica) getGroupReplies() []string {
	state := r.recovery
	return slices.DeleteFunc(slices.Sorted(maps.Keys(state.replies)), func(address string) bool {
		reply := state.replies[address]
		return len(reply.Memberships) == 0 || (reply.GroupId != 0 && reply.GroupId != r.getGroupID())
	})
}

// mergeMemberships updates the memberships from the replies and reports whether they have changed.
func (r *replica) mergeMemberships() bool {
	state := r.recovery
	for _, address := range slices.Sorted(maps.Keys(state.replies)) {
		reply := state.replies[address]
		if r.getGroupID() == 0 && len(reply.Memberships) > 0 && findMemberByName(reply.Memberships[0], r.name) != nil {
			state.groupID = reply.GroupId
		}
	}
	sources := []membershipSource{
		{state.newestLogTerm, state.memberships[:1]}, {r.log.getLastPosition().term, r.log.getMembershipsFrom(r.commit)},
	}
	for _, address := range r.getGroupReplies() {
		// The group may have been unknown when the reply arrived.
		r.recordNewestLog(state.replies[address])
		sources = append(sources, membershipSource{state.replies[address].LastTerm, state.replies[address].Memberships})
	}
	for _, source := range sources {
		state.newestLogTerm = max(state.newestLogTerm, source.lastTerm)
	}
	lists := listSurvivingMemberships(sources, state.newestLogTerm)
	merged := []*logpb.Membership{lists[0][0]}
	for _, list := range lists {
		if list[0].Index > merged[0].Index {
			merged[0] = list[0]
		}
	}
	for _, membership := range slices.Concat(lists...) {
		if membership.Index > merged[0].Index && !slices.ContainsFunc(merged, membership.EqualVT) {
			merged = append(merged, membership)
		}
	}
	isChanged := !slices.EqualFunc(merged, state.memberships, (*logpb.Membership).EqualVT)
	state.memberships, state.local = merged, r.findLocalMember(merged[0])
	r.trackMembers(merged[0])
	return isChanged
}

func (s *recovery) isLocal(member *logpb.Member) bool { return member.Id == s.local.GetId() }

func (s *recovery) hasAnswered(member *logpb.Member) bool {
	return s.isLocal(member) || s.replies[member.Address].GetName() == member.Name
}

// isWitness reports whether member has answered and is known to have kept its promises.
func (s *recovery) isWitness(member *logpb.Member) bool {
	return !s.isLocal(member) && s.hasAnswered(member) && health(s.replies[member.Address].Health)&healthRecovering == 0
}

// coverage says how far the replies of a stage suffice, in ascending order.
type coverage int

const (
	coverageNone coverage = iota
	// coverageQuorum: a quorum, counting demoted members, has answered, which is enough only for a forced recovery.
	coverageQuorum
	// coverageWitnesses: every quorum has a witness.
	coverageWitnesses
	// coverageAll: every voter has answered.
	coverageAll
	// coverageAllWitnesses: every other voter is a witness.
	coverageAllWitnesses
)

func (s *recovery) getCoverage() coverage {
	result := coverageAllWitnesses
	for offset, membership := range s.getCoveredMemberships() {
		// A forced recovery does not need the previous voters, among which a promoted member has no vote.
		isPrevious := offset == len(s.memberships)
		switch {
		case countVoters(membership, func(member *logpb.Member) bool {
			return !s.isLocal(member) && !s.isWitness(member)
		}) == 0:
		case countVoters(membership, func(member *logpb.Member) bool { return !s.hasAnswered(member) }) == 0:
			result = min(result, coverageAll)
		case !hasQuorum(membership, func(member *logpb.Member) bool { return !s.isWitness(member) }):
			result = min(result, coverageWitnesses)
		case isPrevious || hasQuorum(restoreVotes(membership), s.hasAnswered):
			result = min(result, coverageQuorum)
		default:
			result = coverageNone
		}
	}
	return result
}

// hasEmptyQuorum reports whether a quorum has lost its logs or a part of them, so that nothing proves the remaining
// ones complete. Empty logs are expected only while no log has grown since the bootstrap.
func (r *replica) hasEmptyQuorum() bool {
	state := r.recovery
	lastIndex := r.log.getLastIndex()
	for _, address := range r.getGroupReplies() {
		lastIndex = max(lastIndex, state.replies[address].LastIndex)
	}
	return lastIndex > BootstrapIndex && hasQuorum(state.memberships[0], func(member *logpb.Member) bool {
		if state.isLocal(member) {
			return r.hasLoss
		}
		reply := state.replies[member.Address]
		return state.hasAnswered(member) && (reply.HasLoss || reply.LastIndex == 0)
	})
}

func (r *replica) isBlockedByEmptyQuorum() bool {
	return r.recovery != nil && r.recovery.local != nil && r.recovery.stage < stageCopy && r.hasEmptyQuorum()
}

// evaluateReplies moves to the next stage if the current one has enough answers.
func (r *replica) evaluateReplies() {
	state := r.recovery
	state.isLossRefused = false
	if state.local == nil {
		r.evaluateBootstrap()
		return
	}
	lacksNewestLog := r.lacksNewestLog()
	if lacksNewestLog && r.now >= state.overrideTick {
		return
	}
	if _, best := r.findBestLog(); !lacksNewestLog && state.required.index != 0 && best.compare(state.required) >= 0 {
		r.startCopy()
		return
	}
	covered := state.getCoverage()
	if lacksNewestLog || r.hasEmptyQuorum() {
		covered = min(covered, coverageQuorum)
	}
	if covered == coverageNone || (covered == coverageQuorum && (r.now >= state.forceTick || r.needsCopyDecision())) {
		return
	}
	if covered < coverageAll {
		if state.graceTick == 0 {
			state.graceTick = r.now + graceTicks
		}
		if r.now < state.graceTick {
			return
		}
	}
	if covered == coverageQuorum && r.canLoseEntries(r.areCopiesCurrent != nil && *r.areCopiesCurrent) {
		if state.isLossRefused = r.refusesLoss; state.isLossRefused {
			return
		}
		state.isLossy = true
	}
	highestTerm := r.term
	for _, address := range r.getGroupReplies() {
		highestTerm = max(highestTerm, state.replies[address].Term)
	}
	switch {
	case covered == coverageQuorum && !state.isForced:
		r.logger.Warn("forced recovery: continuing without replicas", "awaited",
			formatMembers(state.getAwaitedMembers()))
		state.isForced, r.wasForced = true, true
		r.startStage(stageAlign, highestTerm)
	case state.stage == stageFence || (state.stage == stageDiscover && covered == coverageAllWitnesses):
		r.raiseTerm(highestTerm)
		if r.findOutdatedMember() != nil {
			return
		}
		if !state.isForced {
			_, state.required = r.findBestLog()
		}
		r.startCopy()
	case state.stage == stageDiscover:
		r.startStage(stageAlign, highestTerm)
	case state.isLossy:
		r.startStage(stageFence, state.floorTerm+lossyTermIncrement)
	case state.isForced:
		r.startStage(stageFence, state.floorTerm+forcedTermIncrement)
	default:
		r.startStage(stageFence, state.floorTerm+1)
	}
}

func (s *recovery) getAwaitedMembers() (awaited []Member) {
	if s.local == nil || s.stage >= stageCopy {
		return nil
	}
	for _, membership := range s.getCoveredMemberships() {
		for _, member := range membership.Members {
			if !member.IsLearner && !s.hasAnswered(member) && !slices.Contains(awaited, exportMember(member)) {
				awaited = append(awaited, exportMember(member))
			}
		}
	}
	return awaited
}

// describeRecovery returns the reason why the replica has not recovered.
func (r *replica) describeRecovery() error {
	state := r.recovery
	listed := findMemberByName(state.memberships[0], r.name)
	switch outdated := r.findOutdatedMember(); {
	case outdated != nil:
		return txn.ErrUnavailable.Withf("entries may be lost, and replica %q runs an earlier release, which cannot start "+
			"a new history; upgrade all running stores, and force recovery again", outdated.Name)
	case state.local != nil && state.stage < stageCopy && r.lacksNewestLog():
		return txn.ErrUnavailable.Withf("replica %q has missed a forced recovery, and no replica with the recovered history "+
			"answers; start those stores, because another forced recovery without them discards their commits", r.name)
	case r.isBlockedByEmptyQuorum():
		return txn.ErrUnavailable.Withf(
			"replica %q cannot prove that any log is complete, because a majority of the replicas "+
				"have empty directories or incomplete logs; restore one of them, or force recovery", r.name)
	case state.local != nil && state.stage < stageCopy:
		return txn.ErrUnavailable.Withf("replica %q is recovering and awaits %s", r.name,
			formatMembers(state.getAwaitedMembers()))
	case state.local != nil:
		return txn.ErrUnavailable.Withf("replica %q is recovering: copied index %d of %d", r.name,
			r.log.getLastIndex(), state.target.index)
	case listed != nil:
		return txn.ErrUnavailable.Withf("replica %q has address %s, but its group lists it at %s", r.name,
			r.address, listed.Address)
	case r.log.snapshot.Index != 0:
		return txn.ErrUnavailable.Withf("replica %q is not a member of its group", r.name)
	case r.now < state.bootstrap.expiryTick:
		return txn.ErrUnavailable.Withf("replica %q cannot create a group: no uninitialized replica advertises %q",
			r.name, r.getBootstrapBlockers())
	default:
		return txn.ErrUnavailable.Withf(
			"replica %q is uninitialized: its directory is empty and no peer lists it as a member", r.name)
	}
}
