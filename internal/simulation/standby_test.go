package simulation

import "testing"

// TestPairSwitchesWithoutLoss requires one history across the switches of a pair, with faults in both clusters.
func TestPairSwitchesWithoutLoss(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	runSeeds(t, []run{
		{binary: binary, seed: *firstSeed, layout: "standby"},
		{binary: binary, seed: *firstSeed, layout: "standby-sharded"},
		{binary: binary, seed: *firstSeed, layout: "standby-promotion"},
	})
}
