package machine_test

import (
	"testing"
	"time"

	"github.com/seqkv/seqkv/internal/sequencer/sequencertest"
)

func TestSimulationWithOverloadedKeyPutsLosersInTheBatchOfTheWinner(t *testing.T) {
	sequencertest.RunSeeds(t, 3, []string{"refused"}, func(seed uint64) (map[string]int, error) {
		s := newLongWindowSimulation(seed)
		defer s.close()
		l := s.newHotKeyLoad(4*time.Second, 2*time.Second)
		s.repeat(2*time.Millisecond, l.end, func() { l.startOne(nil) })
		s.runUntil(l.measureTime)
		firstSequence := s.store.State.Sequence
		s.runUntil(l.end)
		batchCount := int(s.store.State.Sequence - firstSequence)
		// With a batch for each arrival, a commit takes 3.5. An arrival that has read the last version still needs one.
		s.require(batchCount < 3*l.commitCount, "%d commits took %d batches", l.commitCount, batchCount)
		return s.store.Coverage, s.err
	})
}
