//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/test/harness"
)

func waitForGatewayLog(t *testing.T, gateway *devcluster.Process, expected string) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		if log, _ := os.ReadFile(gateway.LogPath); !strings.Contains(string(log), expected) {
			return fmt.Errorf("%s has not logged %q", gateway.Name, expected)
		}
		return nil
	}))
}

func TestNodeReportsLostCommitsToRestartedGateway(t *testing.T) {
	t.Parallel()
	database := pgtest.StartCluster(t)
	c := startCluster(t, harness.Options{Options: devcluster.Options{PostgresURL: database.GetURL(), NodeCount: 1}})
	primary, stale, current := database.GetPrimary(), database.GetStandbys()[0], database.GetStandbys()[1]
	waitForQuery(t, stale, "SELECT count(*) > 0 FROM seqkv.members")
	stale.Kill()
	commit(t, c.Clients[0], newPut("key", "lost"))
	killAll(c.Stores)
	primary.Kill()
	current.Kill()
	require.NoError(t, stale.Start(t.Context()))
	require.NoError(t, database.PromoteUnchecked(t.Context(), stale))
	require.NoError(t, current.Rebuild(t.Context()))

	require.NoError(t, c.Stores[0].Start())
	waitForGatewayLog(t, c.Stores[0], "--postgres-accept-lost-commits")
	waitForQuery(t, stale, "SELECT count(*) > 0 FROM seqkv.lost_commits")
}

func TestOnlyInitStartsClusterOnEmptyServer(t *testing.T) {
	t.Parallel()
	database := pgtest.StartCluster(t)
	primary := database.GetPrimary()
	c := startCluster(t, harness.Options{Options: devcluster.Options{PostgresURL: primary.GetURL(), NodeCount: 1}})
	commit(t, c.Clients[0], newPut("key", "value"))
	gateway := c.Stores[0]
	killAll(c.Stores)
	require.NoError(t, primary.Query(t.Context(), "ALTER SCHEMA seqkv RENAME TO hidden"))
	require.NoError(t, gateway.Start())
	waitForGatewayLog(t, gateway, "seqkv init --backend postgres")

	// This fails if the gateway has created a schema.
	require.NoError(t, primary.Query(t.Context(), "ALTER SCHEMA hidden RENAME TO seqkv"))
	require.Equal(t, "value", read(t, c.Clients[0], "key").Items[0].Value)

	gateway.Kill()
	require.NoError(t, primary.Query(t.Context(), "ALTER SCHEMA seqkv RENAME TO hidden"))
	for _, expected := range []string{"initialized the cluster", "nothing was changed"} {
		output, err := c.RunCommand(t.Context(), "init", "--backend", "postgres", "--postgres-url", primary.GetURL())
		require.NoError(t, err)
		require.Contains(t, string(output), expected)
	}
	require.NoError(t, gateway.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
}
