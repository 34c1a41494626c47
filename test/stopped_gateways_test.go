//go:build unix

package test

import (
	"context"
	"errors"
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

func TestGatewayRemovesAddressOfOtherCluster(t *testing.T) {
	t.Parallel()
	url := pgtest.StartCluster(t).GetURL()
	cluster := startCluster(t, harness.Options{Options: devcluster.Options{PostgresURL: url, NodeCount: 1}})
	_, err := cluster.RunCommand(t.Context(), "init", "--backend=postgres", "--postgres-url", url, "--postgres-schema=other")
	require.NoError(t, err)
	reused := cluster.Stores[:2]
	reused[0].Kill()
	for _, gateway := range reused {
		gateway.Command = append(gateway.Command, "--postgres-schema=other")
		require.NoError(t, gateway.Restart(t.Context()))
	}
	old, err := client.Open(t.Context(),
		client.Config{Endpoint: &wire.Endpoint{Name: "test"}, Addresses: cluster.StoreAddresses[2:]})
	require.NoError(t, err)
	defer old.Close()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		status, err := old.GetStatus(ctx)
		if err == nil && len(status.GatewayAddresses) > 1 {
			return errors.New("the old cluster lists a reused address")
		}
		return err
	}))
	killAll(reused)
	stores := client.New(client.Config{Endpoint: &wire.Endpoint{Name: "node"}, Addresses: cluster.StoreAddresses})
	defer stores.Close()
	require.ErrorContains(t, stores.IdentifyCluster(t.Context()), "no cluster has a majority")
}
