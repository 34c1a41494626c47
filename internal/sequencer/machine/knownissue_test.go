package machine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/txn"
)

// This is TestSimulationWithFailoverRefusesNoRetry with a holder that returns, and can take over again before it has
// replayed the waiters.
func TestKnownIssueYoungStandbyRefusesRetries(t *testing.T) {
	countRefusedRetries := func(seed uint64) (count int) {
		s := newLongWindowSimulation(seed)
		defer s.close()
		l := s.newHotKeyLoad(0, 3*time.Second)
		s.repeat(2*time.Millisecond, l.end, func() { l.startOne(nil) })
		s.runUntil(s.now + 2500*time.Millisecond)
		s.findHolder().crash(false, time.Second)
		for range 1500 {
			l.startOne(nil)
		}
		l.finish()
		require.NoError(t, s.err, "seed %d", seed)
		for _, client := range l.finished[txn.StatusRefused] {
			if client.attemptCount > 1 {
				count++
			}
		}
		return count
	}
	var symptom error
	for seed := uint64(3); seed < 7 && symptom == nil; seed++ {
		if count := countRefusedRetries(seed); count > 0 {
			symptom = fmt.Errorf("with seed %d, the retries of %d admitted transactions were refused, expected 0", seed, count)
		}
	}
	knownissue.ExpectFailure(t, "YoungStandbyRefusesRetries", symptom)
}
