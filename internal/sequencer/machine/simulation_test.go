package machine_test

import (
	"fmt"
	"hash/fnv"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/sequencer/machine"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	faultDuration = 20 * time.Second
	// recoveryTimeout is the promised bound on a stall.
	recoveryTimeout = 5 * time.Second
	// plannedStallLimit is the bound on a stall during planned restarts.
	plannedStallLimit = 100 * time.Millisecond
)

// injectFault starts one random fault, which ends within three seconds.
func (s *simulation) injectFault() {
	n := s.nodes[s.random.IntN(len(s.nodes))]
	if holder := s.findHolder(); holder != nil && s.random.IntN(2) == 0 {
		n = holder
	}
	duration := s.drawDuration(3 * time.Second)
	switch s.random.IntN(8) {
	case 0:
		n.pausedUntil = s.now + duration
	case 1:
		n.sendBlockedUntil, n.receiveBlockedUntil = s.now+duration, s.now+duration
	case 2:
		n.sendBlockedUntil = s.now + duration
	case 3:
		n.receiveBlockedUntil = s.now + duration
	case 4:
		n.crash(s.random.IntN(2) == 0, duration)
	case 5:
		n.shutDown(duration)
	case 6:
		s.storePausedUntil = s.now + duration
	case 7:
		s.clockOffset, s.lastClockJump = s.clockOffset+s.drawDuration(time.Hour), s.now
	}
}

// runWithFaults returns an error if a safety check fails, or if the queue is not consumed within
// recoveryTimeout of the last fault.
func runWithFaults(seed uint64, hasDeadlines bool) (*simulation, error) {
	s := newSimulation(seed)
	s.hasDeadlines = hasDeadlines
	s.store.State.ClusterVersion = wire.MinVersion + uint32(seed%2)
	return s, s.runFaults()
}

func (s *simulation) runFaults() error {
	s.faultPercent = s.random.IntN(4)
	s.repeat(2*time.Second, faultDuration, s.injectFault)
	s.startLoad(faultDuration)
	s.runUntil(faultDuration)
	s.faultPercent = 0
	s.runUntil(faultDuration + 3*time.Second + recoveryTimeout)
	if depth := s.store.GetQueueDepth(); depth > 0 || s.findHolder() == nil {
		s.fail(fmt.Errorf("no recovery within %s: queue depth is %d, state is %v", recoveryTimeout,
			depth, s.store.State))
	}
	// Only a jump, and the failover in which it happens, may hold the expiry clock back.
	lag := s.store.State.CommitClock.GetLag()
	if lag > (s.clockOffset + s.lastClockJump).Microseconds() {
		s.fail(fmt.Errorf("expiry clock has a lag of %d µs after jumps of %s", lag, s.clockOffset))
	}
	if count := s.store.CountExpiredKeys(s.getClusterTime() - lag - plannedStallLimit.Microseconds()); count > 0 {
		s.fail(fmt.Errorf("%d keys exist %s after their deadline", count, plannedStallLimit))
	}
	s.close()
	return s.err
}

// Under pauses, partitions, crashes, lost and repeated messages and clock jumps, each applied batch
// equals serial execution, each verdict is durable, and the cluster recovers.
func TestSimulationWithFaults(t *testing.T) {
	expectedCases := []string{
		"fenced batch", "repeated batch", "batch in doubt", "repeated acquisition", "failed prefetch",
		"truncated stream",
		"warm takeover", "cold takeover", machine.PhaseFinishing.String(), txn.StatusAborted.String(),
		"skipped expired=false",
	}
	sequencertest.RunSeeds(t, 100, expectedCases, func(seed uint64) (map[string]int, error) {
		s, err := runWithFaults(seed, false)
		return s.store.Coverage, err
	})
}

// Under the same faults no key expires early or is used after its deadline, and all expire in the end.
func TestSimulationWithFaultsAndDeadlines(t *testing.T) {
	expectedCases := []string{"expired key", "outcome during expiry backlog", "warm takeover", "cold takeover"}
	sequencertest.RunSeeds(t, 100, expectedCases, func(seed uint64) (map[string]int, error) {
		s, err := runWithFaults(seed, true)
		return s.store.Coverage, err
	})
}

// Under the same faults each script runs once, on the values of serial execution.
func TestSimulationWithFaultsAndScripts(t *testing.T) {
	expectedCases := []string{
		fmt.Sprint("failure ", int(txn.FailureScriptRejected)), "deferred", "fenced batch", "warm takeover", "cold takeover",
	}
	sequencertest.RunSeeds(t, 30, expectedCases, func(seed uint64) (map[string]int, error) {
		s := newSimulation(seed)
		s.hasDeadlines, s.hasScripts, s.store.AllowsAbortAfterDeferral = seed%2 == 0, true, true
		s.store.State.ClusterVersion = wire.ClusterVersion6
		return s.store.Coverage, s.runFaults()
	})
}

// With planned restarts only, each entry gets a pushed verdict, no batch is fenced, each takeover
// is warm, and no entry waits for plannedStallLimit.
func TestSimulationWithPlannedRestarts(t *testing.T) {
	sequencertest.RunSeeds(t, 40, []string{
		"warm takeover", machine.PhaseFinishing.String(),
	}, func(seed uint64) (map[string]int, error) {
		s := newSimulation(seed)
		defer s.close()
		s.runUntil(2 * time.Second)
		s.startLoad(10 * time.Second)
		// A restarted node is back before the next one stops.
		for s.now < 10*time.Second && s.err == nil {
			n := s.nodes[s.random.IntN(len(s.nodes))]
			n.shutDown(s.drawDuration(200 * time.Millisecond))
			for origin := n.candidate.Origin; n.candidate.Origin == origin && s.err == nil; {
				s.runUntil(s.now + 10*time.Millisecond)
			}
			s.runUntil(s.now + s.drawDuration(300*time.Millisecond))
		}
		s.runUntil(s.now + time.Second)
		coverage := s.store.Coverage
		for id := range s.store.ListDeferredIDs() {
			if !slices.Contains(s.resendRequestIDs, id) && s.store.GetOutcome(id) == nil {
				s.fail(fmt.Errorf("deferred transaction %s got neither an outcome nor a request to resend", id))
			}
		}
		if s.verdictCount+coverage["deferred"]+coverage["waited for outcome"] != s.entryCount ||
			s.maxQueueWait >= plannedStallLimit ||
			coverage["fenced batch"]+coverage["cold takeover"] > 0 {
			s.fail(fmt.Errorf("%d verdicts for %d entries, longest queue wait %s, cases %v", s.verdictCount,
				s.entryCount, s.maxQueueWait, coverage))
		}
		return coverage, s.err
	})
}

// A holder that can send but not receive retransmits its renewal, which must not extend the lease.
func TestSimulationWithHolderThatCannotReceive(t *testing.T) {
	sequencertest.RunSeeds(t, 10, nil, func(seed uint64) (map[string]int, error) {
		s := newSimulation(seed)
		defer s.close()
		s.runUntil(2 * time.Second)
		holder := s.findHolder()
		holder.receiveBlockedUntil = time.Hour
		s.runUntil(s.now + simulatedLease + 500*time.Millisecond)
		if successor := s.findHolder(); successor == nil || successor == holder {
			s.fail(fmt.Errorf("lease has not moved: state is %v", s.store.State))
		}
		return s.store.Coverage, s.err
	})
}

func TestSimulationReplaysFromItsSeed(t *testing.T) {
	hashLog := func(seed uint64) uint64 {
		s, err := runWithFaults(seed, false)
		require.NoError(t, err)
		hash := fnv.New64a()
		for _, batch := range s.store.Batches {
			encoded, err := batch.MarshalVT()
			require.NoError(t, err)
			hash.Write(encoded)
		}
		return hash.Sum64()
	}
	for seed := range uint64(3) {
		require.Equal(t, hashLog(seed), hashLog(seed))
		require.NotEqual(t, hashLog(seed), hashLog(seed+1))
	}
}

// A standby replaces a paused holder well before the lease expires, and keeps the conflict window.
func TestSimulationWithPausedHolder(t *testing.T) {
	sequencertest.RunSeeds(t, 20, nil, func(seed uint64) (map[string]int, error) {
		s := newSimulation(seed)
		defer s.close()
		s.runUntil(2 * time.Second)
		s.startLoad(5 * time.Second)
		s.runUntil(3*time.Second + s.drawDuration(time.Second))
		s.findHolder().pausedUntil = time.Hour
		s.runUntil(6 * time.Second)
		if s.store.GetQueueDepth() > 0 || s.maxQueueWait >= simulatedLease/4 || s.store.Coverage["cold takeover"] > 0 {
			s.fail(fmt.Errorf("queue depth is %d, longest queue wait %s, cases %v", s.store.GetQueueDepth(),
				s.maxQueueWait, s.store.Coverage))
		}
		return s.store.Coverage, s.err
	})
}

// A holder that is running keeps its epoch through delays that are not its own, and short pauses.
func TestSimulationWithDelaysKeepsTheEpoch(t *testing.T) {
	delays := map[string]func(*simulation){
		"slow network": func(s *simulation) { s.maxDelay = s.drawDuration(150 * time.Millisecond) },
		"paused store": func(s *simulation) { s.storePausedUntil = s.now + s.drawDuration(700*time.Millisecond) },
		"paused holder": func(s *simulation) {
			s.findHolder().pausedUntil = s.now + s.drawDuration(250*time.Millisecond)
		},
		"paused machine": func(s *simulation) {
			s.storePausedUntil = s.now + s.drawDuration(700*time.Millisecond)
			for _, n := range s.nodes {
				n.pausedUntil = s.storePausedUntil + s.drawDuration(50*time.Millisecond)
			}
		},
	}
	for name, delay := range delays {
		t.Run(name, func(t *testing.T) {
			sequencertest.RunSeeds(t, 10, nil, func(seed uint64) (map[string]int, error) {
				s := newSimulation(seed)
				defer s.close()
				s.runUntil(2 * time.Second)
				epoch := s.store.State.Epoch
				s.startLoad(12 * time.Second)
				for s.now < 12*time.Second && s.err == nil && s.store.State.Epoch == epoch {
					delay(s)
					s.runUntil(s.now + time.Second)
				}
				if s.store.State.Epoch != epoch {
					s.fail(fmt.Errorf("epoch changed from %d to %d", epoch, s.store.State.Epoch))
				}
				return s.store.Coverage, s.err
			})
		})
	}
}
