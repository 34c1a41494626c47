package consensus

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/store/bundled/log/consensus/logpb"
	"github.com/seqkv/seqkv/internal/timing"
)

const (
	bugDigestOfPrefix    plantedBug = "digest that omits the end of a block"
	bugBodyChanged       plantedBug = "block changed after NewCopies"
	bugReferenceAppended plantedBug = "append handled without its block"
)

// simulatedRelay sends blocks to a leader and to the other nodes.
type simulatedRelay struct {
	*simulator
	source uint32
	// getDelay returns the time that a block takes to node, or a negative value if it is lost.
	getDelay func(node *simulatedNode) time.Duration
	// copies are those of the last block.
	copies *Copies
}

func (r *simulatedRelay) hashBlock(data []byte) blockDigest {
	if r.bug == bugDigestOfPrefix {
		data = data[:len(data)-1]
	}
	return hashBlock(data)
}

func (r *simulatedRelay) newBlock() []byte {
	r.proposalCount++
	return fmt.Appendf(make([]byte, BlockHeaderBytes), "block %d", r.proposalCount)
}

func (r *simulatedRelay) offerBlock(node *simulatedNode, data []byte) {
	if delay := r.getDelay(node); delay >= 0 && node.replica != nil {
		data = slices.Clone(data)
		r.scheduleOnNode(node, delay, func() { node.receiveBlock(r.hashBlock(data), data) })
	}
}

// proposeBlock names every other node as a holder, whether or not the block reaches it.
func (r *simulatedRelay) proposeBlock(leader *simulatedNode, data []byte, isDeferred bool) position {
	var holders []string
	for _, node := range r.nodes {
		if node != leader {
			holders = append(holders, node.config.Address)
			r.offerBlock(node, data)
		}
	}
	data = slices.Clone(data)
	r.copies = &Copies{digest: r.hashBlock(data), size: len(data), source: r.source, holders: holders}
	binary.LittleEndian.PutUint64(data[2:], uint64(r.now))
	if r.bug == bugBodyChanged {
		data[BlockHeaderBytes]++
	}
	proposed, _ := leader.proposeBlock(data, r.copies, isDeferred)
	r.processOutput(leader)
	return proposed
}

// runBlockScenario adds relays to the random scenario. Their blocks are early, late, lost, repeated, or differ between
// the leader and a follower. heldCount is the number of samples in which a follower lacked a block.
func runBlockScenario(seed uint64, bug plantedBug) (heldCount int, err error) {
	_, err = runConfiguredScenario(seed, bug, func(s *randomScenario) {
		s.hasPairCommit = seed%4 == 3
		for source := range uint32(3) {
			lossPercent, maxDelay := s.random.IntN(1+50*int(source)), time.Millisecond<<(3*source)
			relay := &simulatedRelay{simulator: s.simulator, source: source, getDelay: func(*simulatedNode) time.Duration {
				if s.random.IntN(100) < lossPercent {
					return -1
				}
				return s.drawDuration(maxDelay)
			}}
			data := relay.newBlock()
			s.repeat(60*time.Millisecond, func() {
				if s.random.IntN(8) > 0 {
					data = relay.newBlock()
				}
				forged := slices.Clone(data)
				forged[len(forged)-1]++
				relay.offerBlock(s.drawNode(), forged)
				for _, node := range s.nodes {
					if s.isRunning(node) && node.isLeader() {
						relay.proposeBlock(node, data, s.random.IntN(2) == 0)
					}
				}
			})
		}
		s.repeat(20*time.Millisecond, func() {
			if node := s.drawNode(); s.isRunning(node) && len(node.held) > 0 {
				heldCount++
				if bug == bugReferenceAppended {
					node.handleMessage(node.heldAddress, node.held[0].message)
					s.processOutput(node)
				}
			}
		})
	})
	return heldCount, err
}

func TestSimulationWithBlocks(t *testing.T) {
	var totalHeldCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			heldCount, err := runBlockScenario(seed, "")
			assert.NoError(t, err, "replay with -simulation.seed=%d -simulation.count=1", seed)
			totalHeldCount.Add(int64(heldCount))
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.Positive(t, totalHeldCount.Load())
}

func TestSimulationDetectsPlantedBugsInBlocks(t *testing.T) {
	for _, bug := range []plantedBug{bugDigestOfPrefix, bugBodyChanged, bugReferenceAppended} {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			var err error
			for seed := uint64(0); seed < 100 && err == nil; seed++ {
				_, err = runBlockScenario(seed, bug)
			}
			require.ErrorContains(t, err, "was committed")
		})
	}
}

const (
	testHopTime    = 5 * time.Millisecond
	testBlockBytes = 10_000
)

// newBlockGroup returns three voters whose messages take testHopTime, and whose syncs take no time.
func newBlockGroup() (s *simulator, leader *simulatedNode) {
	s = newSimulator(1, 3, "")
	s.bootstrapGroup(3)
	s.minLatency, s.maxLatency, s.maxSyncTime = testHopTime, time.Microsecond, time.Microsecond
	s.commitEntry()
	s.runFor(time.Second)
	return s, s.findLeader()
}

// commitBlocks commits count blocks in turn. It returns the most hops that one took, and whether the leader's
// append of the last one omitted its data.
func (r *simulatedRelay) commitBlocks(leader *simulatedNode, count int) (maxHopCount int, isOmitted bool) {
	for range count {
		start := r.now
		proposed := r.proposeBlock(leader, append(r.newBlock(), make([]byte, testBlockBytes)...), false)
		r.requireProgress("commit", func() bool { return r.isCommitted(proposed) })
		maxHopCount = max(maxHopCount, int((r.now-start)/testHopTime))
	}
	return maxHopCount, len(r.copies.referenced) > 0
}

func TestLeaderSendsOnlyReferences(t *testing.T) {
	s, leader := newBlockGroup()
	// One block would take this link 100 hops.
	s.bytesPerSecond = testBlockBytes * int64(time.Second/(100*testHopTime))
	relay := &simulatedRelay{simulator: s, getDelay: func(*simulatedNode) time.Duration { return 0 }}
	hopCount, _ := relay.commitBlocks(leader, 20)
	require.Less(t, hopCount, 20)
	s.runFor(time.Second)
	for _, node := range s.nodes {
		require.Equal(t, s.getCommittedIndex(), node.applied)
	}
}

// A stalled sync fills the follower's window, so the appends of later blocks wait.
func TestLaggingFollowerGetsReferencesUntilTheyExpire(t *testing.T) {
	for stallTime, expected := range map[time.Duration]bool{time.Second: true, 2 * time.Second: false} {
		s, leader := newBlockGroup()
		follower := s.nodes[(leader.number+1)%3]
		follower.stalledUntil = s.now + stallTime
		relay := &simulatedRelay{simulator: s, getDelay: func(*simulatedNode) time.Duration { return 0 }}
		for range maxInflightBytes/(MaxBlockBytes/2) + 2 {
			relay.proposeBlock(leader, append(relay.newBlock(), make([]byte, MaxBlockBytes/2)...), false)
			s.runFor(3 * testHopTime)
		}
		address := follower.config.Address
		require.Contains(t, relay.copies.holders, address, "the append must wait")
		require.True(t, leader.isReferenced(relay.copies, address))

		s.runFor(stallTime)
		require.Equal(t, s.getCommittedIndex(), follower.applied)
		require.Equal(t, expected, slices.Contains(relay.copies.referenced, address), "after a stall of %s", stallTime)
	}
}

func TestLateRelayStopsDelayingCommits(t *testing.T) {
	for name, lateDelay := range map[string]time.Duration{"slow": 50 * time.Millisecond, "cut": -1} {
		t.Run(name, func(t *testing.T) {
			s, leader := newBlockGroup()
			delay, term := lateDelay, leader.term
			late := &simulatedRelay{simulator: s, source: 1, getDelay: func(*simulatedNode) time.Duration { return delay }}
			timely := &simulatedRelay{simulator: s, source: 2, getDelay: func(*simulatedNode) time.Duration { return 0 }}
			hopCount, _ := late.commitBlocks(leader, lateScore/missScore)
			require.Equal(t, 4, hopCount, "a miss costs one fetch")

			hopCount, isOmitted := late.commitBlocks(leader, 2*sourceTicks)
			require.Equal(t, 2, hopCount)
			require.False(t, isOmitted)
			hopCount, isOmitted = timely.commitBlocks(leader, 10)
			require.Equal(t, 2, hopCount)
			require.True(t, isOmitted)

			delay = 0
			hopCount, isOmitted = late.commitBlocks(leader, lateScore/missScore+2)
			require.Equal(t, 2, hopCount)
			require.True(t, isOmitted)
			require.Equal(t, term, leader.term)
		})
	}
}

func TestBurstOfMissesLeavesRelayTimely(t *testing.T) {
	s, leader := newBlockGroup()
	delay := testHopTime + time.Millisecond
	relay := &simulatedRelay{simulator: s, getDelay: func(*simulatedNode) time.Duration { return delay }}
	for range 2 * lateScore {
		relay.proposeBlock(leader, relay.newBlock(), false)
	}
	s.runFor(4 * testHopTime)
	delay = 0
	_, isOmitted := relay.commitBlocks(leader, 1)
	require.True(t, isOmitted)
}

func TestLostFetchIsRepairedByRaft(t *testing.T) {
	s, leader := newBlockGroup()
	relay := &simulatedRelay{simulator: s, getDelay: func(*simulatedNode) time.Duration { return -1 }}
	term := leader.term
	proposed := relay.proposeBlock(leader, relay.newBlock(), false)
	s.runFor(testHopTime / 2)
	for _, node := range s.nodes {
		s.links[node.number][leader.number].isDropping = true
	}
	s.runFor(testHopTime)
	for _, node := range s.nodes {
		require.Equal(t, node != leader, len(node.held) > 0)
		s.releaseLinks(node, leader)
	}
	require.True(t, s.runUntil(500*time.Millisecond, func() bool { return s.isCommitted(proposed) }))
	require.Equal(t, term, s.findLeader().term)
}

func TestUnreferencedBlocksAreBoundedAndExpire(t *testing.T) {
	s, leader := newBlockGroup()
	follower := s.nodes[(leader.number+1)%3]
	countBlocks := func() int { return len(follower.blocks.current) + len(follower.blocks.previous) }
	data := make([]byte, MaxBlockBytes)
	for number := range 100 {
		follower.receiveBlock(blockDigest{byte(number)}, data)
	}
	require.Positive(t, countBlocks())
	require.LessOrEqual(t, countBlocks()*MaxBlockBytes, 2*minBlockCacheBytes)
	s.runFor((2*blockTicks + 10) * timing.TickInterval)
	require.Zero(t, countBlocks())
}

func TestInvalidReferenceIsRefused(t *testing.T) {
	valid := &logpb.Message{Kind: logpb.Kind_KIND_RAFT, RaftType: 3, Term: 1, Entries: []*logpb.Entry{
		{Block: &logpb.BlockReference{Header: make([]byte, BlockHeaderBytes), Digest: make([]byte, 32)}},
	}}
	for name, change := range map[string]func(*logpb.Message){
		"valid":        func(*logpb.Message) {},
		"short digest": func(message *logpb.Message) { message.Entries[0].Block.Digest = []byte{1} },
		"no header":    func(message *logpb.Message) { message.Entries[0].Block.Header = nil },
		"membership":   func(message *logpb.Message) { message.Entries[0].IsMembership = true },
		"fetch reply":  func(message *logpb.Message) { message.Kind = logpb.Kind_KIND_FETCH_REPLY },
	} {
		message := valid.CloneVT()
		change(message)
		body, _ := message.MarshalVT()
		_, err := decodeMessage(body)
		require.Equal(t, name == "valid", err == nil, "%s: %v", name, err)
	}
}
