package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWildcardVerdictAddressFollowsRouteToStore(t *testing.T) {
	for _, listenAddress := range []string{":7401", "0.0.0.0:7401", "[::]:7401"} {
		address, err := selectVerdictAddress(listenAddress, "127.0.0.1:1")
		require.NoError(t, err)
		require.Equal(t, "127.0.0.1:7401", address)
	}
}
