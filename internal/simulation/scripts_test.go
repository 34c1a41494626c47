package simulation

import "testing"

// TestScriptsRunOnce requires each script to take effect once, on the latest values, under the faults of the simulation.
func TestScriptsRunOnce(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	runSeeds(t, []run{
		{binary: binary, seed: *firstSeed, layout: "scripts"},
		{binary: binary, seed: *firstSeed, layout: "scripts-sharded"},
	})
}
