package store

import "context"

// stripeUnitBatches consecutive batches belong to one stripe. At peak load they are about 10 ms of changes, so no
// connection carries the whole rate for a round trip.
const stripeUnitBatches = 16

// Stripe is one of Count interleaved shares of the batches. Index is below Count.
type Stripe struct{ Index, Count uint64 }

// GetStripeIndex returns the index of the stripe, of stripeCount, that has the batch with sequence.
func GetStripeIndex(sequence, stripeCount uint64) uint64 {
	return sequence / stripeUnitBatches % stripeCount
}

// GetStripeUnitEnd returns the first batch after sequence that belongs to the next stripe.
func GetStripeUnitEnd(sequence uint64) uint64 {
	return (sequence/stripeUnitBatches + 1) * stripeUnitBatches
}

// FindNextSequence returns the first batch of s after afterSequence.
func (s Stripe) FindNextSequence(afterSequence uint64) uint64 {
	next := afterSequence + 1
	if distance := (s.Index + s.Count - GetStripeIndex(next, s.Count)) % s.Count; distance > 0 {
		return (next/stripeUnitBatches + distance) * stripeUnitBatches
	}
	return next
}

// StripedHistory is a History that several readers, on any stores, can share.
type StripedHistory interface {
	History
	// FollowStripe is FollowChanges for the batches of stripe.
	FollowStripe(ctx context.Context, afterSequence uint64, stripe Stripe, emit func(*Changes) error) error
}

// Select returns a History whose FollowChanges emits only the batches of s.
func (s Stripe) Select(history StripedHistory) History { return stripeHistory{history, s} }

type stripeHistory struct {
	StripedHistory
	stripe Stripe
}

func (h stripeHistory) FollowChanges(ctx context.Context, afterSequence uint64, emit func(*Changes) error) error {
	return h.FollowStripe(ctx, afterSequence, h.stripe, emit)
}
