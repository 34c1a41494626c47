package consensus

import (
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/wal"
	"github.com/seqkv/seqkv/internal/timing"
)

// plantedBug is a defect that the simulator introduces to show that its checks detect it.
type plantedBug string

const (
	bugRecoverySkipped       plantedBug = "recovery skipped"
	bugAcknowledgeBeforeSync plantedBug = "acknowledgement before sync"
	bugFenceIgnored          plantedBug = "fence ignored"
	bugUnconfirmedRead       plantedBug = "read without confirmation"
	bugReadTermIgnored       plantedBug = "term of a read request ignored"
	bugUnsyncedAnnounced     plantedBug = "unsynced entries announced"
	bugPendingVotersIgnored  plantedBug = "uncommitted membership ignored"
	bugPreviousVotersIgnored plantedBug = "previous voters ignored"
	bugAnnouncementKept      plantedBug = "announcement of a restarted leader kept"
	bugAnySourceAccepted     plantedBug = "copy resumed from any log"
	bugCommittedTermIgnored  plantedBug = "term of a committed entry ignored"
	bugLeaderDemotesAlone    plantedBug = "demotion by the view of the leader alone"
	bugMembershipCommitLost  plantedBug = "committed membership of a peer ignored"
	bugCopySkipped           plantedBug = "log not copied"
)

// violation is the panic value of a failed check.
type violation string

type event struct {
	time   time.Duration
	number int
	run    func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].number < q[j].number)
}
func (q eventQueue) Swap(i, j int)   { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulatedLink is one direction between two nodes. Like TCP, each of its two connections is
// ordered, and a partition delays or loses its messages.
type simulatedLink struct {
	isHeld, isDropping bool
	// queues has the deliveries in flight on the control and the bulk connection.
	queues [2][]delivery
}

type delivery struct {
	time time.Duration
	run  func()
}

type simulatedNode struct {
	number int
	config Config
	// replica is nil while the process is down. incarnation counts its starts and stops.
	*replica
	incarnation int
	pausedUntil time.Duration
	// disk is one segment. Its first syncedLength bytes survive a power loss.
	disk         wal.Image
	syncedLength int
	stalledUntil time.Duration
	// sendingUntil is when the node's network link has sent what it was given.
	sendingUntil time.Duration
	// isDamaged is set from a loss of synced data until the end of the next recovery.
	isDamaged bool
	checksum  uint32
	// isEarlierRelease removes Message.is_lossy_term from what the node sends.
	isEarlierRelease bool
}

// simulator drives production replicas with simulated time, links and disks, and checks after
// every step that their outputs agree with one history.
type simulator struct {
	random *rand.Rand
	bug    plantedBug
	// pairCommitCount counts the announced syncs that raised a follower's commit index.
	hasPairCommit   bool
	pairCommitCount int
	// voteRandom keeps the reads of collectVotes from changing the rest of a seed. followerReadCount counts those that a
	// follower has answered.
	voteRandom        *rand.Rand
	followerReadCount int
	// firstVoters are the names of the members at the bootstrap.
	firstVoters []string
	now         time.Duration
	events      eventQueue
	// eventCount orders simultaneous events.
	eventCount int
	nodes      []*simulatedNode
	links      [][]simulatedLink
	// demotionTicks is zero for a cluster version without demotion.
	demotionTicks int64
	// stoppingName is the member that waits for a planned stop, or "".
	stoppingName string
	// fetchBytes replaces defaultFetchBytes unless it is zero.
	fetchBytes int64
	// bytesPerSecond limits what each node sends, unless it is zero. minLatency is added to each message.
	bytesPerSecond int64
	minLatency     time.Duration
	// Each message takes up to maxLatency, and each sync up to maxSyncTime.
	maxLatency, maxSyncTime time.Duration

	// history has the term and the checksum of the state at every index that a replica has applied.
	history                              []historyEntry
	leaders                              map[uint64]int
	proposalCount, readCount, crashCount int
	hasDemoted                           bool
	// trace is a checksum of all messages.
	trace uint32
}

type historyEntry struct {
	term     uint64
	checksum uint32
}

// newSimulator starts nodeCount empty replicas.
func newSimulator(seed uint64, nodeCount int, bug plantedBug) *simulator {
	s := &simulator{
		random: rand.New(rand.NewPCG(seed, 0)), bug: bug, maxLatency: time.Millisecond, maxSyncTime: time.Millisecond,
		history: make([]historyEntry, BootstrapIndex+1), leaders: map[uint64]int{}, voteRandom: rand.New(rand.NewPCG(seed, 1)),
	}
	var addresses []string
	for number := range nodeCount {
		addresses = append(addresses, fmt.Sprint(number))
		s.links = append(s.links, make([]simulatedLink, nodeCount))
	}
	for number, address := range addresses {
		config := Config{
			Name: "store-" + address, Address: address, Seeds: addresses, CacheBytes: 1 + s.random.IntN(4000),
			IsStopRequested: func(name string) bool { return name == s.stoppingName },
		}
		s.nodes = append(s.nodes, &simulatedNode{number: number, config: config})
	}
	for _, node := range s.nodes {
		s.startNode(node)
	}
	return s
}

func (s *simulator) failf(format string, arguments ...any) {
	panic(violation(fmt.Sprintf("at %v: ", s.now) + fmt.Sprintf(format, arguments...)))
}

func (s *simulator) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(s.random.Int64N(int64(limit)))
}

func (s *simulator) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.events, event{time: s.now + delay, number: s.eventCount, run: run})
}

// runUntil processes events until isDone holds, and returns false if timeout passes first.
func (s *simulator) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for !isDone() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.run()
	}
	return true
}

func (s *simulator) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *simulator) isRunning(node *simulatedNode) bool {
	return node.replica != nil && s.now >= node.pausedUntil
}

// scheduleOnNode runs input after delay and any pause, unless the process ends first.
func (s *simulator) scheduleOnNode(node *simulatedNode, delay time.Duration, input func()) {
	incarnation := node.incarnation
	s.schedule(delay, func() {
		switch {
		case node.incarnation != incarnation:
		case s.now < node.pausedUntil:
			s.scheduleOnNode(node, node.pausedUntil-s.now, input)
		default:
			input()
			s.processOutput(node)
		}
	})
}

// startNode loads the disk with the production decoder and replay.
func (s *simulator) startNode(node *simulatedNode) {
	contents, loadErr := node.disk.Load()
	log, state, err := restoreEntryLog(contents)
	if err := errors.Join(loadErr, err); err != nil {
		s.failf("node %d cannot load its disk: %v", node.number, err)
	}
	node.incarnation++
	node.pausedUntil = 0
	node.replica = newReplica(&node.config, log, state, slog.New(slog.DiscardHandler),
		rand.New(rand.NewPCG(s.random.Uint64(), 0)))
	node.fetchBytes = cmp.Or(s.fetchBytes, defaultFetchBytes)
	if s.bug == bugRecoverySkipped && node.recovery.local != nil {
		node.startRaft(node.recovery.local.Id)
	}
	var tick func()
	tick = func() {
		node.isPairCommitEnabled = s.hasPairCommit
		node.demotionTicks = cmp.Or(s.demotionTicks, math.MaxInt64)
		node.tick()
		s.scheduleOnNode(node, timing.TickInterval, tick)
	}
	s.scheduleOnNode(node, s.drawDuration(timing.TickInterval), tick)
	s.processOutput(node)
}

// stopNode ends a process. A power loss keeps a random prefix of the unsynced bytes and closes no
// connection. Either way, messages that the process has sent may still arrive.
func (s *simulator) stopNode(node *simulatedNode, isPowerLoss bool) {
	if node.replica == nil {
		return
	}
	node.replica = nil
	node.incarnation++
	s.crashCount++
	if isPowerLoss {
		node.disk = node.disk[:node.syncedLength+s.random.IntN(len(node.disk)-node.syncedLength+1)]
		return
	}
	for _, peer := range s.nodes {
		for _, isBulk := range []bool{false, true} {
			s.transmit(node, peer, isBulk, func() { peer.observeDisconnect(node.config.Address) })
		}
	}
}

// damageDisk cuts the disk of a stopped node to length bytes.
func (s *simulator) damageDisk(node *simulatedNode, length int) {
	node.disk, node.isDamaged = node.disk[:length], true
	node.syncedLength = 0
}

func (s *simulator) transmit(from, to *simulatedNode, isBulk bool, input func()) {
	link := &s.links[from.number][to.number]
	if to.replica == nil || link.isDropping {
		return
	}
	queue, incarnation, latency := &link.queues[0], to.incarnation, s.drawDuration(s.maxLatency)
	latency += s.minLatency + max(from.sendingUntil-s.now, 0)
	if isBulk {
		queue = &link.queues[1]
	}
	*queue = append(*queue, delivery{time: s.now + latency, run: func() {
		if to.incarnation == incarnation {
			input()
			s.processOutput(to)
		}
	}})
	s.schedule(latency, func() { s.deliverMessages(from, to) })
}

func (s *simulator) deliverMessages(from, to *simulatedNode) {
	link := &s.links[from.number][to.number]
	if s.now < to.pausedUntil {
		s.schedule(to.pausedUntil-s.now+s.drawDuration(s.maxLatency), func() { s.deliverMessages(from, to) })
		return
	}
	for lane := range link.queues {
		for queue := &link.queues[lane]; !link.isHeld && len(*queue) > 0 && (*queue)[0].time <= s.now; {
			next := (*queue)[0]
			*queue = (*queue)[1:]
			next.run()
		}
	}
}

// holdLinks delays all messages from one node to the others until releaseLinks.
func (s *simulator) holdLinks(from *simulatedNode, others ...*simulatedNode) {
	for _, to := range others {
		s.links[from.number][to.number].isHeld = true
	}
}

func (s *simulator) releaseLinks(from *simulatedNode, others ...*simulatedNode) {
	for _, to := range others {
		link := &s.links[from.number][to.number]
		link.isHeld, link.isDropping = false, false
		s.schedule(s.drawDuration(s.maxLatency), func() { s.deliverMessages(from, to) })
	}
}

// processOutput does what Log.update and the workers do.
func (s *simulator) processOutput(node *simulatedNode) {
	if node.err != nil {
		s.failf("node %d stopped: %v", node.number, node.err)
	}
	if node.isLeader() {
		if other, exists := s.leaders[node.term]; exists && other != node.number {
			s.failf("nodes %d and %d both lead term %d", other, node.number, node.term)
		}
		s.leaders[node.term] = node.number
	}
	s.hasDemoted = s.hasDemoted || slices.ContainsFunc(node.getMembership().Members, (*logpb.Member).GetIsDemoted)
	node.isDamaged = node.isDamaged && node.recovery != nil
	s.applyEntries(node)
	s.startWrite(node)
	for _, outgoing := range node.outbox {
		s.sendMessage(node, outgoing)
	}
	finished := node.finishedReads
	node.outbox, node.finishedReads = nil, nil
	for _, read := range finished {
		read.done(read.index, read.err)
	}
}

func (s *simulator) startWrite(node *simulatedNode) {
	next := node.takeBatch()
	if next == nil {
		return
	}
	node.disk.AppendBatch(next.writes, next.state)
	length, delay := len(node.disk), max(0, node.stalledUntil-s.now)+s.drawDuration(s.maxSyncTime)
	if s.bug == bugAcknowledgeBeforeSync {
		s.scheduleOnNode(node, 0, node.finishBatch)
		s.scheduleOnNode(node, delay, func() { node.syncedLength = max(node.syncedLength, length) })
		return
	}
	s.scheduleOnNode(node, delay, func() {
		node.syncedLength = length
		node.finishBatch()
	})
}

// loadData replaces placeholder data.
func (s *simulator) loadData(node *simulatedNode, index uint64, data []byte) []byte {
	if !isPlaceholder(data) {
		return data
	}
	data, err := node.disk.ReadEntry(node.log.getSlot(index).location, index, node.log.getTerm(index))
	if err != nil {
		s.failf("node %d cannot read entry %d: %v", node.number, index, err)
	}
	return data
}

func (s *simulator) sendMessage(from *simulatedNode, outgoing outgoingMessage) {
	for offset, entry := range outgoing.message.Entries {
		entry.Data = s.loadData(from, outgoing.message.Index+1+uint64(offset), entry.Data)
	}
	if from.isEarlierRelease {
		outgoing.message.IsLossyTerm = false
	}
	body, _ := outgoing.message.MarshalVT()
	s.trace = crc32.Update(s.trace, crc32.IEEETable, body)
	message, err := decodeMessage(body)
	if err != nil || outgoing.address == "" {
		s.failf("node %d sent an invalid message to %q: %v", from.number, outgoing.address, err)
	}
	if s.bytesPerSecond > 0 {
		from.sendingUntil = max(from.sendingUntil, s.now) +
			time.Duration(len(body))*time.Second/time.Duration(s.bytesPerSecond)
	}
	to := s.nodes[outgoing.address[0]-'0']
	s.transmit(from, to, isBulkMessage(message), func() {
		switch {
		case s.bug == bugFenceIgnored && message.Kind == logpb.Kind_KIND_PROBE:
			message.Term = 0
		case s.bug == bugCopySkipped && message.Kind == logpb.Kind_KIND_PROBE_REPLY && to.log.snapshot.Index != 0:
			message.LastTerm = 0
		case s.bug == bugPendingVotersIgnored && message.Kind == logpb.Kind_KIND_PROBE_REPLY:
			message.Memberships = message.Memberships[:1]
		case s.bug == bugPreviousVotersIgnored && message.Kind == logpb.Kind_KIND_PROBE_REPLY:
			message.Memberships[0].PreviousVoters = nil
		case s.bug == bugAnnouncementKept && message.Kind == logpb.Kind_KIND_SYNCED:
			to.peers[from.config.Address].claimedTerm = message.Term
		case s.bug == bugAnySourceAccepted && message.Kind == logpb.Kind_KIND_PROBE_REPLY && to.recovery != nil:
			to.recovery.required.term = 0
		case s.bug == bugLeaderDemotesAlone && message.Kind == logpb.Kind_KIND_HEALTH:
			message.Silences = to.listSilences()
		case s.bug == bugMembershipCommitLost:
			message.MembershipEntry = nil
		case s.bug == bugReadTermIgnored && message.Kind == logpb.Kind_KIND_READ:
			message.Term = to.term
		case s.bug == bugAnnouncedTermIgnored && to.leaderSynced.term != 0 && to.raft != nil:
			to.leaderSynced.term = to.term
		case s.bug == bugUnsyncedAnnounced && message.Kind == logpb.Kind_KIND_SYNCED:
			message.Index = math.MaxUint64
		}
		commit := to.commit
		to.receive(from.config.Address, message)
		if message.Kind == logpb.Kind_KIND_SYNCED && to.commit > commit {
			s.pairCommitCount++
		}
	})
}
