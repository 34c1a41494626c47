//go:build !race

package engine

const (
	// defaultSeedCount covers each combination of memory budget and key count once.
	defaultSeedCount    = 6
	batchesPerRound     = 150
	soakCheckpointCount = 4000
)
