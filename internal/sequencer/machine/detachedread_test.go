package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
	"github.com/seqkv/seqkv/internal/txn"
)

const slowReadDuration = 200 * time.Millisecond

// coldTraffic is blind writes, and transactions with a condition on a key that only a slow read can tell.
type coldTraffic struct{ warm, cold []*retryingClient }

func (s *simulation) startColdTraffic(end time.Duration) *coldTraffic {
	traffic := &coldTraffic{}
	s.keyReadDuration = slowReadDuration
	s.repeat(4*time.Millisecond, end, func() {
		traffic.warm = append(traffic.warm, s.startTransaction(&retryingClient{writeKeys: formatKeys(0)}))
	})
	s.repeat(20*time.Millisecond, end, func() {
		c := &retryingClient{writeKeys: formatKeys(1), absentKeys: formatKeys(100 + len(traffic.cold))}
		traffic.cold = append(traffic.cold, s.startTransaction(c))
	})
	return traffic
}

func TestSimulationWithSlowReadsDelaysOnlyTheirEntries(t *testing.T) {
	sequencertest.RunSeeds(t, 10, []string{"deferred"}, func(seed uint64) (map[string]int, error) {
		s := newContendedSimulation(seed)
		defer s.close()
		traffic := s.startColdTraffic(3 * time.Second)
		s.runUntil(4 * time.Second)
		s.checkClients(traffic.warm, 1, slowReadDuration/8)
		// A resend needs no second read.
		s.checkClients(traffic.cold, 1, slowReadDuration*5/4)
		return s.store.Coverage, s.err
	})
}

// The clients have no timer, so only the requests of the holder or of its successor make them resend.
func TestSimulationWithFailoverDuringDetachedReads(t *testing.T) {
	sequencertest.RunSeeds(t, 10, []string{"deferred", "warm takeover"}, func(seed uint64) (map[string]int, error) {
		s := newContendedSimulation(seed)
		defer s.close()
		traffic := s.startColdTraffic(3 * time.Second)
		s.runUntil(2*time.Second + s.drawDuration(time.Second))
		if seed%2 == 0 {
			s.findHolder().crash(true, time.Second)
		} else {
			s.findHolder().shutDown(time.Second)
		}
		s.runUntil(5 * time.Second)
		s.checkClients(traffic.cold, 1, 4*slowReadDuration)
		return s.store.Coverage, s.err
	})
}

// While each read of a key fails, other entries commit, and the one that needs it is aborted after txn.MaxQueueWait.
func TestSimulationWithUnreadableKeyAbortsItsEntry(t *testing.T) {
	sequencertest.RunSeeds(t, 3, []string{"aborted after deferral"}, func(seed uint64) (map[string]int, error) {
		s := newContendedSimulation(seed)
		defer s.close()
		s.unreadableKey = formatKeys(2)[0]
		var warm []*retryingClient
		s.repeat(4*time.Millisecond, 8*time.Second, func() {
			warm = append(warm, s.startTransaction(&retryingClient{writeKeys: formatKeys(0)}))
		})
		s.repeat(100*time.Millisecond, 8*time.Second, func() {
			s.startTransaction(&retryingClient{absentKeys: formatKeys(100 + len(warm)), stopsAfterConflict: true})
		})
		blocked := s.startTransaction(&retryingClient{absentKeys: formatKeys(2), stopsAfterConflict: true})
		blocked.onFinish = func(status txn.Status) {
			if status != txn.StatusAborted || blocked.latency < txn.MaxQueueWait {
				s.fail(fmt.Errorf("transaction has status %s after %s", status, blocked.latency))
			}
		}
		s.runUntil(9 * time.Second)
		s.checkClients(warm, 1, slowReadDuration/8)
		s.checkClients([]*retryingClient{blocked}, 1, txn.MaxQueueWait+simulatedLease)
		return s.store.Coverage, s.err
	})
}
