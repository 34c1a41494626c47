package consensus

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestSimulationWithPairCommit(t *testing.T) {
	var pairCommitCount atomic.Int64
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			s, err := runScenario(seed, "", true)
			assert.NoError(t, err, "replay with -simulation.seed=%d -simulation.count=1", seed)
			pairCommitCount.Add(int64(s.pairCommitCount))
			return nil
		})
	}
	require.NoError(t, group.Wait())
	require.Positive(t, pairCommitCount.Load())
}

func TestSimulationDetectsAnnouncementOfUnsyncedEntries(t *testing.T) {
	t.Parallel()
	const maxSeedCount = 2000
	for seed := range uint64(maxSeedCount) {
		// The bug may also stop progress, but the expected result is a wrong answer.
		if _, err := runScenario(seed, bugUnsyncedAnnounced, true); err != nil && !strings.Contains(err.Error(), "timeout") {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Fatalf("no violation in %d seeds", maxSeedCount)
}
