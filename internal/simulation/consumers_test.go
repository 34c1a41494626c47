package simulation

import "testing"

// TestConsumerAppliesEffectsOnce requires each effect once and in order, and each previous value, under the faults of the
// simulation.
func TestConsumerAppliesEffectsOnce(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	runSeeds(t, []run{
		{binary: binary, seed: *firstSeed, layout: "consumer"},
		{binary: binary, seed: *firstSeed, layout: "consumer-sharded"},
	})
}
