package barrier

import "sync/atomic"

// GetRoleGeneration returns the highest store.GetRoleGeneration with which a round of b has finished. A relay learns from it
// that its cluster is no longer the primary before it passes on the result of that round, however stale its view is.
func (b *Quorum) GetRoleGeneration() uint64 { return b.roleGeneration.Load() }

func (b *Quorum) newRound() *Round {
	round := newRound()
	round.roleGeneration = &b.roleGeneration
	return round
}

func raiseGeneration(known *atomic.Uint64, generation uint64) {
	for current := known.Load(); current < generation; current = known.Load() {
		known.CompareAndSwap(current, generation)
	}
}
