package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/sequencer/reservation"
	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
)

// runWithBlindWriter calls run while a write to "k0" starts about every 20 ms, each of which must have its verdict
// within maxLatency. With deletedRanges, the write deletes those instead.
func runWithBlindWriter(t *testing.T, deletedRanges []txn.Range, maxLatency time.Duration, run func(*simulation)) {
	t.Helper()
	sequencertest.RunSeeds(t, 2, nil, func(seed uint64) (map[string]int, error) {
		s := newLongWindowSimulation(seed)
		defer s.close()
		s.repeat(40*time.Millisecond, time.Hour, func() {
			c := &retryingClient{deletedRanges: deletedRanges, stopsAfterConflict: true}
			if deletedRanges == nil {
				c.writeKeys = formatKeys(0)
			}
			c.onFinish = func(status txn.Status) {
				s.checkClients([]*retryingClient{c}, 1, maxLatency)
				if status != txn.StatusCommitted && c.latency < txn.MaxQueueWait {
					s.fail(fmt.Errorf("blind write has status %s after %s", status, c.latency))
				}
			}
			s.startTransaction(c)
		})
		run(s)
		return s.store.Coverage, s.err
	})
}

func newSlowClient(duration time.Duration) *retryingClient {
	return &retryingClient{readKeys: formatKeys(0), writeKeys: formatKeys(0), functionDuration: duration}
}

func TestSlowRetryCommitsAndWritersGetVerdicts(t *testing.T) {
	for _, milliseconds := range []int{300, 1000, 3500, 4900} {
		duration := time.Duration(milliseconds) * time.Millisecond
		t.Run(duration.String(), func(t *testing.T) {
			t.Parallel()
			runWithBlindWriter(t, nil, min(duration, txn.MaxQueueWait)+100*time.Millisecond, func(s *simulation) {
				s.store.AllowsAbortAfterDeferral = duration > txn.MaxQueueWait
				c := s.startTransaction(newSlowClient(duration))
				s.runUntil(s.now + 6*duration)
				s.checkClients([]*retryingClient{c}, 5, 6*duration)
			})
		})
	}
}

func TestSlowRetriesCommitOneAfterAnother(t *testing.T) {
	const timeout = 30 * time.Second
	runWithBlindWriter(t, nil, 1100*time.Millisecond, func(s *simulation) {
		var clients []*retryingClient
		for duration := 300 * time.Millisecond; duration <= time.Second; duration += 100 * time.Millisecond {
			clients = append(clients, s.startTransaction(newSlowClient(duration)))
		}
		s.runUntil(s.now + timeout)
		s.checkClients(clients, 40, timeout)
	})
}

func TestSlowCallerThatStopsRetryingDelaysWritersForAtMostOneAttempt(t *testing.T) {
	for attemptCount, maxLatency := range map[int]time.Duration{3: 50 * time.Millisecond, 4: 1500 * time.Millisecond} {
		runWithBlindWriter(t, nil, maxLatency, func(s *simulation) {
			s.startTransaction(newSlowClient(time.Second)).retryTimeout = time.Duration(attemptCount) * time.Second
			s.runUntil(s.now + 12*time.Second)
		})
	}
}

func TestRetryCommitsAgainstRangeDeletes(t *testing.T) {
	for _, duration := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
		for _, isRangeRead := range []bool{false, true} {
			deletedRanges := []txn.Range{{Start: []byte("a"), End: []byte("z")}}
			runWithBlindWriter(t, deletedRanges, duration+100*time.Millisecond, func(s *simulation) {
				c := newSlowClient(duration)
				if isRangeRead {
					c.readKeys, c.readRanges = nil, []txn.Range{txn.PrefixRange([]byte("k"))}
				}
				s.startTransaction(c)
				s.runUntil(s.now + 4*time.Second)
				s.checkClients([]*retryingClient{c}, 15, 4*time.Second)
			})
		}
	}
}

// startFrequentWriters starts about 2,000 blind writes to "k0" per second until end, and appends them to writers.
func (s *simulation) startFrequentWriters(end time.Duration, writers *[]*retryingClient) {
	s.repeat(time.Millisecond, end, func() {
		*writers = append(*writers, s.startTransaction(&retryingClient{writeKeys: formatKeys(0)}))
	})
}

func TestLongReservationEndsAndBacksOffAtDeferralLimit(t *testing.T) {
	s := newLongWindowSimulation(1)
	defer s.close()
	var writers []*retryingClient
	end := s.now + 14*time.Second
	s.startFrequentWriters(end, &writers)
	s.startTransaction(newSlowClient(time.Second))
	s.runUntil(end + time.Second)
	s.checkClients(writers, 1, 500*time.Millisecond)
	require.NoError(t, s.err)
	require.Equal(t, reservation.MaxLongDeferrals, s.store.Coverage["deferred"])
}

func TestFailoverRecoversAllWritesDeferredByLongReservation(t *testing.T) {
	for _, crashDelay := range []time.Duration{200 * time.Millisecond, 800 * time.Millisecond} {
		t.Run(crashDelay.String(), func(t *testing.T) {
			s := newLongWindowSimulation(1)
			defer s.close()
			var writers []*retryingClient
			end := s.now + 6*time.Second
			s.startFrequentWriters(end, &writers)
			s.startTransaction(newSlowClient(time.Second))
			for s.store.Coverage["deferred"] == 0 && s.now < end {
				s.runUntil(s.now + time.Millisecond)
			}
			require.Less(t, s.now, end, "no write was deferred")
			s.runUntil(s.now + crashDelay)
			s.findHolder().crash(true, time.Second)
			s.runUntil(end + time.Second)
			s.checkClients(writers, 1, time.Second)
			require.NoError(t, s.err)
		})
	}
}

func TestKnownIssueSlowRetryStarvesAmongFrequentWrites(t *testing.T) {
	s := newLongWindowSimulation(1)
	defer s.close()
	end := s.now + 10*time.Second
	s.startFrequentWriters(end, new([]*retryingClient))
	c := s.startTransaction(newSlowClient(500 * time.Millisecond))
	s.runUntil(end)
	require.NoError(t, s.err)
	var symptom error
	if c.latency == 0 {
		symptom = fmt.Errorf("no commit in %d attempts", c.attemptCount)
	}
	knownissue.ExpectFailure(t, "slow-retry-among-frequent-writes", symptom)
}
