package machine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
)

// scanWorkload has scanners that read a range of 16 keys, which other transactions write without a pause.
type scanWorkload struct {
	name string
	// isOpenLoop makes writers arrive at a fixed rate. Otherwise 8 writers each wait for their last commit.
	isOpenLoop bool
	// hasReadingWriters makes each writer read its key. Otherwise the writes are blind.
	hasReadingWriters bool
	// hasIndependentScanners keeps the scanners from writing to the range, so they do not conflict with each other.
	hasIndependentScanners bool
	// hasSharedNodes puts the scanners on three nodes, where their first reads are equal.
	hasSharedNodes bool
}

var scanWorkloads = []scanWorkload{
	{name: "closed loop"},
	{name: "open loop", isOpenLoop: true},
	{name: "reading writers", hasReadingWriters: true},
	{name: "independent scanners", isOpenLoop: true, hasIndependentScanners: true},
	{name: "shared nodes", hasSharedNodes: true},
}

// newLongWindowSimulation returns a contended simulation in which no read version is too old.
func newLongWindowSimulation(seed uint64) *simulation {
	s := newSimulation(seed)
	s.config.Limits.VersionBits, s.config.Limits.BucketBits, s.config.Depth = 16, 12, 8
	s.prepareForContention()
	return s
}

func (s *simulation) startWriters(w scanWorkload) {
	var startWriter func()
	startWriter = func() {
		c := &retryingClient{writeKeys: formatKeys(s.random.IntN(16))}
		if w.hasReadingWriters {
			c.readKeys = c.writeKeys
		}
		c.onFinish = func(txn.Status) {
			if !w.hasReadingWriters {
				s.checkClients([]*retryingClient{c}, 1, reservation.MaxDelay+50*time.Millisecond)
			}
			if !w.isOpenLoop {
				startWriter()
			}
		}
		s.startTransaction(c)
	}
	if w.isOpenLoop {
		s.repeat(8*time.Millisecond, time.Hour, startWriter)
		return
	}
	for range 8 {
		startWriter()
	}
}

// runScanners runs transactionCount transactions one after another on each of scannerCount scanners. It returns
// the highest attempt count of a transaction, as soon as that exceeds maxAttemptCount.
func (s *simulation) runScanners(w scanWorkload, scannerCount, maxAttemptCount int, duration time.Duration) int {
	const transactionCount = 3
	var clients []*retryingClient
	var startScanner func(index, remainingCount int)
	runningCount, highestAttemptCount := scannerCount, 0
	startScanner = func(index, remainingCount int) {
		if remainingCount == 0 {
			runningCount--
			return
		}
		key := fmt.Appendf(nil, "s%d", index)
		c := &retryingClient{
			readRanges: []txn.Range{{Start: []byte("k"), End: []byte("l")}}, readKeys: [][]byte{key},
			writeKeys: [][]byte{key}, functionDuration: duration,
			onFinish: func(txn.Status) { startScanner(index, remainingCount-1) },
		}
		if !w.hasIndependentScanners {
			c.writeKeys = append(c.writeKeys, formatKeys(s.random.IntN(16))...)
		}
		if w.hasSharedNodes {
			c.origin = 1<<32 + uint64(index%3)
		}
		clients = append(clients, s.startTransaction(c))
	}
	for index := range scannerCount {
		s.schedule(s.now+s.drawDuration(duration), func() { startScanner(index, transactionCount) })
	}
	for runningCount > 0 && highestAttemptCount <= maxAttemptCount && s.err == nil {
		s.runUntil(s.now + 10*time.Millisecond)
		for _, c := range clients {
			highestAttemptCount = max(highestAttemptCount, c.attemptCount)
		}
	}
	return highestAttemptCount
}

// Every scanner whose attempts are shorter than reservation.MaxDelay commits. Longer ones may starve, but no
// scanner defers a blind write beyond that time.
func TestSimulationWithSlowScanners(t *testing.T) {
	for _, w := range scanWorkloads {
		for _, scannerCount := range []int{1, 4, 8} {
			for _, milliseconds := range []int{5, 20, 50, 100, 150, 235, 300, 1000} {
				duration, maxAttemptCount := time.Duration(milliseconds)*time.Millisecond, 4+3*scannerCount
				mayStarve := duration >= reservation.MaxDelay
				if mayStarve && scannerCount != 4 {
					continue
				}
				if mayStarve {
					maxAttemptCount = 4
				} else if w.hasSharedNodes {
					// Up to three scanners take each other's reservations.
					maxAttemptCount *= 3
				}
				t.Run(fmt.Sprintf("%s,%d,%s", w.name, scannerCount, duration), func(t *testing.T) {
					t.Parallel()
					sequencertest.RunSeeds(t, 1, nil, func(seed uint64) (map[string]int, error) {
						s := newLongWindowSimulation(seed)
						defer s.close()
						s.startWriters(w)
						if s.runScanners(w, scannerCount, maxAttemptCount, duration) > maxAttemptCount && !mayStarve {
							s.fail(fmt.Errorf("a scanner has not committed in %d attempts", maxAttemptCount))
						}
						return s.store.Coverage, s.err
					})
				})
			}
		}
	}
}

// runSaturatedKeys starts transactions on keyCount popular keys for 20 s, at intervals of up to maxInterval. An
// attempt takes about 50 ms. It returns the numbers of those that committed and that gave up after 2 s.
func (s *simulation) runSaturatedKeys(keyCount int, maxInterval time.Duration) (commitCount, failureCount int) {
	s.maxDelay = 14 * time.Millisecond
	zipf, end := rand.NewZipf(s.random, 1.01, 2, uint64(keyCount-1)), s.now+20*time.Second
	s.repeat(maxInterval, end, func() {
		keys := formatKeys(int(zipf.Uint64()), int(zipf.Uint64()))
		s.startTransaction(&retryingClient{
			readKeys: keys, writeKeys: keys, retryTimeout: 2 * time.Second,
			onFinish: func(status txn.Status) {
				if status == txn.StatusCommitted {
					commitCount++
				} else {
					failureCount++
				}
			},
		})
	})
	s.runUntil(end + 3*time.Second)
	return commitCount, failureCount
}

// Retries on a key with more demand than commits must race. If repeated losses at any age made a reservation
// exclusive, at least 52%, 75% and 9% of these transactions would give up.
func TestSimulationWithSaturatedKeys(t *testing.T) {
	for _, test := range []struct {
		keyCount          int
		maxInterval       time.Duration
		maxFailurePercent int
	}{{1, 66 * time.Millisecond, 6}, {1, 33 * time.Millisecond, 48}, {200, 16 * time.Millisecond, 1}} {
		t.Run(fmt.Sprintf("%d,%s", test.keyCount, test.maxInterval), func(t *testing.T) {
			t.Parallel()
			sequencertest.RunSeeds(t, 3, nil, func(seed uint64) (map[string]int, error) {
				s := newLongWindowSimulation(seed)
				defer s.close()
				commitCount, failureCount := s.runSaturatedKeys(test.keyCount, test.maxInterval)
				if 100*failureCount > test.maxFailurePercent*(commitCount+failureCount) {
					s.fail(fmt.Errorf("%d transactions gave up and %d committed, limit is %d%%", failureCount,
						commitCount, test.maxFailurePercent))
				}
				s.store.Coverage["retry timeout"] = failureCount
				return s.store.Coverage, s.err
			})
		})
	}
}
