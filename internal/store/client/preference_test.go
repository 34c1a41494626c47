package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPenaltyMovesOnlyItsShareOfClients(t *testing.T) {
	const clientCount = 6000
	addresses, counts := []string{"a:1", "b:1", "c:1", "d:1"}, map[string]int{}
	for seed := range uint64(clientCount) {
		before := orderAddresses(addresses, nil, seed)[0]
		after := orderAddresses(addresses, []uint32{0, 0, 50, 100}, seed)[0]
		counts[after]++
		if before == "a:1" || before == "b:1" {
			require.Equal(t, before, after)
		}
	}
	for address, share := range map[string]float64{"a:1": 0.4, "b:1": 0.4, "c:1": 0.2, "d:1": 0} {
		require.InDelta(t, share, float64(counts[address])/clientCount, 0.03, address)
	}
}
