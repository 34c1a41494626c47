package simulation

import "testing"

// TestDirectedLayouts shows that these layouts fail only with their planted bugs.
func TestDirectedLayouts(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	var runs []run
	for name := range directedLayouts {
		runs = append(runs, run{binary: binary, seed: *firstSeed, layout: name})
	}
	runSeeds(t, runs)
}
