package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStripeSkipsOnlyTheBatchesOfOthers(t *testing.T) {
	for _, stripe := range []Stripe{{0, 1}, {0, 3}, {2, 3}, {7, 8}} {
		for afterSequence := range uint64(300) {
			expected := afterSequence + 1
			for GetStripeIndex(expected, stripe.Count) != stripe.Index {
				expected++
			}
			require.Equal(t, expected, stripe.FindNextSequence(afterSequence))
		}
	}
}
