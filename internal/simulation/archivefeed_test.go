package simulation

import "testing"

// TestWatchesContinueFromTheArchive requires each change once and in order, from the archive and then from the log.
func TestWatchesContinueFromTheArchive(t *testing.T) {
	t.Parallel()
	binary := buildSimulator(t)
	runSeeds(t, []run{
		{binary: binary, seed: *firstSeed, layout: "archive-feed"},
		{binary: binary, seed: *firstSeed, layout: "archive-feed-sharded"},
	})
}
