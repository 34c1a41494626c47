package simulation

import "testing"

// TestClustersWithDigests runs stores that know each other only through the log replicas, and of which most take no nodes.
func TestClustersWithDigests(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	runSeeds(t, []run{
		{binary: binary, seed: *firstSeed, layout: "digests"},
		{binary: binary, seed: *firstSeed, layout: "digests-dedicated-log"},
	})
}
