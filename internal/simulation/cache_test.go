package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/simulation/overlay"
)

// TestDataLargerThanMemory injects only the faults that concern the caches, and requires the runs to reach every path
// by which a row leaves or enters one.
func TestDataLargerThanMemory(t *testing.T) {
	t.Parallel()
	const faults = "crash-restart,power-loss,power-loss-all,pause,graceful-restart,disk-loss," +
		"foreign-cache-list,damaged-cache-list"
	binary := buildSimulator(t)
	total := runSeeds(t, []run{
		{binary: binary, seed: *firstSeed, layout: "large", faults: faults},
		{binary: binary, seed: *firstSeed, layout: "large", faults: "foreign-cache-list,damaged-cache-list,delay-shared-rows"},
		{binary: binary, seed: *firstSeed, layout: "large-sharded", faults: faults + ",split-and-move"},
		{binary: binary, seed: *firstSeed, layout: "large-sharded", faults: "foreign-cache-list,split-and-move,replace-store"},
	})
	for name := range overlay.CachePaths {
		require.Positive(t, total.PathCounts[name], "count of path %q", name)
	}
}
