//go:build unix

package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
)

func TestLastGatewayIdentifiesCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{PostgresURL: pgtest.StartCluster(t).GetURL()}})
	// A node begins its start with this step.
	identifyCluster := func() error {
		stores := client.New(client.Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: cluster.StoreAddresses})
		defer stores.Close()
		return stores.IdentifyCluster(t.Context())
	}
	require.Len(t, cluster.Stores, 3)
	for _, gateway := range cluster.Stores[:2] {
		require.NoError(t, gateway.Stop())
	}
	require.NoError(t, identifyCluster())
	for _, gateway := range cluster.Stores[:2] {
		require.NoError(t, gateway.Restart(t.Context()))
	}
	require.NoError(t, identifyCluster())
}
