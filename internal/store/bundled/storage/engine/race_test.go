//go:build race

package engine

// The race detector slows the model test about twenty times.
const (
	defaultSeedCount    = 3
	batchesPerRound     = 50
	soakCheckpointCount = 400
)
