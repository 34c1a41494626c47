package machine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// hotKeyLoad has transactions that read and rewrite one key, and retry their conflicts for 10 s.
type hotKeyLoad struct {
	*simulation
	// Transactions start until end. Those that start before measureTime are not counted.
	measureTime, end time.Duration
	finished         map[txn.Status][]*retryingClient
	// commitCount counts the commits from measureTime until end.
	commitCount, runningCount int
}

// newHotKeyLoad leaves warmup for the queue to become overloaded and to shrink.
func (s *simulation) newHotKeyLoad(warmup, duration time.Duration) *hotKeyLoad {
	return &hotKeyLoad{
		simulation: s, measureTime: s.now + warmup, end: s.now + warmup + duration,
		finished: map[txn.Status][]*retryingClient{},
	}
}

// startOne calls onFinish, which may be nil, if the transaction finishes before l.end.
func (l *hotKeyLoad) startOne(onFinish func(txn.Status)) {
	c := &retryingClient{readKeys: formatKeys(0), writeKeys: formatKeys(0), retryTimeout: 10 * time.Second}
	c.onFinish = func(status txn.Status) {
		if l.runningCount--; c.start >= l.measureTime {
			l.finished[status] = append(l.finished[status], c)
		}
		if status == txn.StatusCommitted && l.now >= l.measureTime && l.now < l.end {
			l.commitCount++
		}
		if onFinish != nil && l.now < l.end {
			onFinish(status)
		}
	}
	l.runningCount++
	l.startTransaction(c)
}

// startCaller starts each transaction when the previous one has ended. A node delays a refusal.
func (l *hotKeyLoad) startCaller() {
	l.startOne(func(status txn.Status) {
		delay := l.drawDuration(l.maxDelay)
		if status == txn.StatusRefused {
			delay = reservation.MaxQueuedWait
		}
		l.schedule(l.now+delay, l.startCaller)
	})
}

func (l *hotKeyLoad) finish() {
	l.runUntil(l.end)
	for l.runningCount > 0 && l.now < l.end+11*time.Second && l.err == nil {
		l.runUntil(l.now + 100*time.Millisecond)
	}
	l.require(l.runningCount == 0, "%d transactions have no verdict", l.runningCount)
}

func (s *simulation) require(isTrue bool, format string, arguments ...any) {
	if !isTrue {
		s.fail(fmt.Errorf(format, arguments...))
	}
}

func countAttempts(clients []*retryingClient) (count int) {
	for _, c := range clients {
		count += c.attemptCount
	}
	return count
}

// In the simulation a link delivers in order with random delays, so a busy one is slower by up to a quarter.
func TestSimulationWithOverloadedKey(t *testing.T) {
	for name, test := range map[string]struct {
		isSlow bool
		// Without an interval, 1,000 callers repeat each refusal.
		maxInterval, warmup, maxLatency time.Duration
	}{
		"three times the capacity":             {false, 2400 * time.Microsecond, 4 * time.Second, 2 * time.Second},
		"ten times the capacity":               {false, 700 * time.Microsecond, 4 * time.Second, 2 * time.Second},
		"refusals are retried":                 {false, 0, 6 * time.Second, 2 * time.Second},
		"slow network, twice the capacity":     {true, 33 * time.Millisecond, 10 * time.Second, 6 * time.Second},
		"slow network, ten times the capacity": {true, 7 * time.Millisecond, 15 * time.Second, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sequencertest.RunSeeds(t, 2, []string{"refused"}, func(seed uint64) (map[string]int, error) {
				s := newLongWindowSimulation(seed)
				defer s.close()
				duration, minRatePercent, attemptsPerCommit := 2*time.Second, 75, 5
				if test.isSlow {
					// The 48 waiters race about seven times per second each, for at least 20 commits.
					s.maxDelay = 14 * time.Millisecond
					duration, minRatePercent, attemptsPerCommit = 15*time.Second, 100, 20
				}
				alone := s.newHotKeyLoad(0, duration)
				alone.startCaller()
				alone.finish()

				l := s.newHotKeyLoad(test.warmup, duration)
				if test.maxInterval == 0 {
					for range 1000 {
						l.startCaller()
					}
				} else {
					s.repeat(test.maxInterval, l.end, func() { l.startOne(nil) })
				}
				l.finish()
				committed, refused := l.finished[txn.StatusCommitted], l.finished[txn.StatusRefused]
				s.require(100*l.commitCount >= minRatePercent*alone.commitCount,
					"%d transactions committed, and %d of one caller", l.commitCount, alone.commitCount)
				s.require(len(l.finished[txn.StatusConflict]) == 0, "an admitted transaction gave up")
				s.require(len(refused) > 0 && countAttempts(refused) == len(refused),
					"%d refused transactions made %d attempts, expected one each", len(refused), countAttempts(refused))
				s.require(countAttempts(committed) <= attemptsPerCommit*len(committed), "%d commits took %d attempts", len(committed),
					countAttempts(committed))
				s.checkClients(committed, 8*attemptsPerCommit, test.maxLatency)

				// The key takes a burst again once the overload is over.
				s.runUntil(s.now + 3*time.Second)
				after := s.newHotKeyLoad(0, 0)
				for range 60 {
					after.startOne(nil)
				}
				after.finish()
				s.require(len(after.finished[txn.StatusCommitted]) == 60, "a burst after the overload did not commit")
				return s.store.Coverage, s.err
			})
		})
	}
}

func TestSimulationWithLongQueueBelowTheBoundRefusesNothing(t *testing.T) {
	sequencertest.RunSeeds(t, 2, nil, func(seed uint64) (map[string]int, error) {
		s := newLongWindowSimulation(seed)
		defer s.close()
		l := s.newHotKeyLoad(0, 4*time.Second)
		for range 200 {
			l.startCaller()
		}
		l.finish()
		s.require(len(l.finished) == 1, "%d transactions were refused and %d gave up",
			len(l.finished[txn.StatusRefused]), len(l.finished[txn.StatusConflict]))
		return s.store.Coverage, s.err
	})
}

// Transactions that only read the key, wide ones, blind writes and other keys get past a full queue of writers.
func TestSimulationWithOverloadedKeyServesOtherTransactions(t *testing.T) {
	sequencertest.RunSeeds(t, 2, []string{"refused"}, func(seed uint64) (map[string]int, error) {
		s := newLongWindowSimulation(seed)
		defer s.close()
		l := s.newHotKeyLoad(3*time.Second, 2*time.Second)
		s.repeat(2*time.Millisecond, l.end, func() { l.startOne(nil) })
		s.runUntil(l.measureTime)
		var waiting, unrelated []*retryingClient
		refusalCount := 0
		onFinish := func(status txn.Status) {
			if status != txn.StatusCommitted {
				refusalCount++
			}
		}
		wideKeys := formatKeys(s.random.Perm(reservation.LargeReadCount)...)
		s.repeat(400*time.Millisecond, l.end, func() {
			start := func(readKeys, writeKeys [][]byte) *retryingClient {
				return s.startTransaction(&retryingClient{readKeys: readKeys, writeKeys: writeKeys, onFinish: onFinish})
			}
			waiting = append(waiting, start(formatKeys(0), formatKeys(100)), start(wideKeys, formatKeys(0)))
			unrelated = append(unrelated, start(formatKeys(101), formatKeys(101)), start(nil, formatKeys(0)))
		})
		l.finish()
		s.runUntil(s.now + time.Second)
		s.require(refusalCount == 0, "%d other transactions were refused", refusalCount)
		s.checkClients(waiting, 40, 2*time.Second)
		s.checkClients(unrelated, 2, 50*time.Millisecond)
		return s.store.Coverage, s.err
	})
}

// A crash can lose refusals, which no lookup finds. The successor asks for those entries again.
func TestSimulationWithFailoverOfOverloadedKey(t *testing.T) {
	sequencertest.RunSeeds(t, 3, []string{"refused", "warm takeover"}, func(seed uint64) (map[string]int, error) {
		s := newLongWindowSimulation(seed)
		defer s.close()
		l := s.newHotKeyLoad(0, 5*time.Second)
		s.repeat(2*time.Millisecond, l.end, func() { l.startOne(nil) })
		s.runUntil(s.now + 3*time.Second)
		s.findHolder().crash(true, time.Second)
		l.finish()
		s.require(len(l.finished[txn.StatusConflict]) == 0, "an admitted transaction gave up")
		return s.store.Coverage, s.err
	})
}

// The store of the simulation rejects a refusal below cluster version 6.
func TestSimulationWithOverloadedKeyDuringUpgradeDelaysTheExcess(t *testing.T) {
	sequencertest.RunSeeds(t, 1, nil, func(seed uint64) (map[string]int, error) {
		s := newLongWindowSimulation(seed)
		defer s.close()
		s.store.State.ClusterVersion = wire.ClusterVersion6 - 1
		l := s.newHotKeyLoad(4*time.Second, 2*time.Second)
		for range 1000 {
			l.startCaller()
		}
		l.finish()
		all := slices.Concat(l.finished[txn.StatusCommitted], l.finished[txn.StatusConflict])
		var duration time.Duration
		for _, c := range all {
			duration += c.latency
		}
		s.require(l.commitCount >= 400, "%d transactions committed in 2 s", l.commitCount)
		s.require(countAttempts(all) <= 3*len(all)+int(duration/reservation.MaxQueuedWait),
			"%d transactions made %d attempts in %s", len(all), countAttempts(all), duration)
		return s.store.Coverage, s.err
	})
}

// The backlog of the failover closes the key before the retries from the previous holder's queue arrive.
func TestSimulationWithFailoverRefusesNoRetry(t *testing.T) {
	sequencertest.RunSeeds(t, 2, []string{"refused", "warm takeover"}, func(seed uint64) (map[string]int, error) {
		s := newLongWindowSimulation(seed)
		defer s.close()
		l := s.newHotKeyLoad(0, 3*time.Second)
		s.repeat(2*time.Millisecond, l.end, func() { l.startOne(nil) })
		s.runUntil(s.now + 2500*time.Millisecond)
		// The node does not return, because it could take over again before it has replayed the waiters.
		s.findHolder().crash(false, time.Hour)
		for range 1500 {
			l.startOne(nil)
		}
		l.finish()
		refused := l.finished[txn.StatusRefused]
		s.require(countAttempts(refused) == len(refused), "%d refused transactions made %d attempts, expected one each",
			len(refused), countAttempts(refused))
		return s.store.Coverage, s.err
	})
}
