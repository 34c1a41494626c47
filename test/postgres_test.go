//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/harness"
	"github.com/seqkv/seqkv/test/history"
	"github.com/seqkv/seqkv/test/workload"
)

// startMixedPostgres starts the previous release, which creates the schema.
func startMixedPostgres(t *testing.T) (*mixedCluster, *pgcluster.Cluster) {
	database := pgtest.StartCluster(t, "wal_level=logical")
	return startMixedLayout(t, devcluster.Options{PostgresURL: database.GetURL()}), database
}

func checkQuery(ctx context.Context, server *pgcluster.Server, condition string) error {
	var isTrue bool
	if err := server.Query(ctx, condition, &isTrue); err != nil || isTrue {
		return err
	}
	return fmt.Errorf("false: %s", condition)
}

func waitForQuery(t *testing.T, server *pgcluster.Server, condition string) {
	t.Helper()
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		return checkQuery(ctx, server, condition)
	}))
}

// TestPostgresRollingUpgrade lets each release flush and reclaim the log that the other has used.
func TestPostgresRollingUpgrade(t *testing.T) {
	t.Parallel()
	// At the default retention, a watch would keep the log for 10 minutes.
	for name, hasWatches := range map[string]bool{"watches": true, "default retention": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testPostgresRollingUpgrade(t, hasWatches)
		})
	}
}

func testPostgresRollingUpgrade(t *testing.T, hasWatches bool) {
	c, database := startMixedPostgres(t)
	// The default retention keeps store.IdleFeedBytes, counted from a gateway's first cleanup interval.
	filler, fillerCount := newPut("filler", strings.Repeat("x", txn.MaxValueBytes)), store.IdleFeedBytes/txn.MaxValueBytes
	if hasWatches {
		filler, fillerCount = newPut("filler", ""), 0
		for _, gateway := range c.Stores {
			gateway.Environment = append(gateway.Environment, "SEQKV_FEED_RETENTION=2s")
		}
	}
	primary := database.GetPrimary()
	waitForCleanup := func() {
		var position int64
		require.NoError(t, primary.Query(t.Context(), `SELECT max(log_position) FROM (TABLE seqkv.log_0
			UNION ALL TABLE seqkv.log_1 UNION ALL TABLE seqkv.log_2 UNION ALL TABLE seqkv.log_3) AS log`, &position))
		for range fillerCount {
			commit(t, c.Clients[0], filler)
		}
		condition := fmt.Sprintf(`SELECT min(last_position) > %d FROM seqkv.log_tables`, position)
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			commit(t, c.Clients[0], filler)
			return checkQuery(ctx, primary, condition)
		}))
	}
	stop := startCustomWorkload(t, c.Clients, workload.Options{Seed: 1, OmitsWatches: !hasWatches})
	c.decideEveryStatus()
	c.swapBinary(c.newBinary, c.Stores[0])
	require.NoError(t, primary.Query(t.Context(), "CREATE PUBLICATION everything FOR ALL TABLES"))
	c.decideEveryStatus()
	for _, binary := range []string{c.newBinary, c.oldBinary} {
		c.swapBinary(binary, c.Stores...)
		waitForCleanup()
		c.checkOutcomesUnchanged()
	}
	stop()
	checkHistory(t, c.Cluster, withFaults)
}

// TestPostgresLostCommits promotes a standby that is behind, and restarts the gateways as a service
// manager does.
func TestPostgresLostCommits(t *testing.T) {
	t.Parallel()
	c, database := startMixedPostgres(t)
	c.swapBinary(c.newBinary, slices.Concat(c.Stores[:2], c.Nodes)...)
	client := c.Clients[0]
	oldStatus, err := c.GetStatus(t.Context())
	require.NoError(t, err)
	kept := commit(t, client, newPut("key", "kept"))
	primary, stale, current := database.GetPrimary(), database.GetStandbys()[0], database.GetStandbys()[1]
	var lsn string
	require.NoError(t, primary.Query(t.Context(), "SELECT pg_current_wal_lsn()::text", &lsn))
	waitForQuery(t, stale, fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", lsn))
	stale.Kill()
	lost := commit(t, client, newPut("key", "lost"))
	primary.Kill()
	current.Kill()
	require.NoError(t, stale.Start(t.Context()))
	require.NoError(t, database.PromoteUnchecked(t.Context(), stale))
	require.NoError(t, current.Rebuild(t.Context()))

	waitForRefusal := func(gateway *devcluster.Process) {
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
			if log, _ := os.ReadFile(gateway.LogPath); !strings.Contains(string(log), "lost confirmed commits") {
				return fmt.Errorf("%s has not reported the loss", gateway.Name)
			}
			if gateway.Command[0] == c.newBinary && gateway.IsRunning() {
				return fmt.Errorf("%s is running", gateway.Name)
			}
			return nil
		}))
		_, err := gateway.Fetch(t.Context(), "/readyz")
		require.Error(t, err)
	}
	waitForRefusal(c.Stores[0])
	killAll(c.GetProcesses())
	for _, gateway := range c.Stores {
		require.NoError(t, os.Truncate(gateway.LogPath, 0))
		require.NoError(t, gateway.Start())
		waitForRefusal(gateway)
	}
	killAll(c.Stores)

	c.Stores[0].Command = append(c.Stores[0].Command, "--postgres-accept-lost-commits", oldStatus.ClusterId)
	for _, process := range slices.Concat(c.Stores, c.Nodes) {
		require.NoError(t, process.Restart(newTimeoutContext(t, harness.RecoveryTimeout)))
	}
	require.Equal(t, "kept", read(t, client, "key").Items[0].Value)
	require.Equal(t, kept, commitWithID(t, client, kept.ID, newPut("key", "kept")))
	lostID, err := seqkv.ParseID(lost.ID)
	require.NoError(t, err)
	_, err = client.DB.GetOutcome(t.Context(), lostID)
	require.ErrorIs(t, err, seqkv.ErrIDExpired)
	dependent := newPut("other", "")
	dependent.ReadVersion, dependent.ReadKeys = &lost.Version, []string{"key"}
	require.Equal(t, history.Conflicted, commit(t, client, dependent).Status, "it has read a lost value")
	require.Greater(t, commit(t, client, newPut("key", "new")).Version, lost.Version)
	newStatus, err := client.DB.GetStatus(t.Context())
	require.NoError(t, err)
	require.NotEqual(t, oldStatus.ClusterId, newStatus.ClusterId)
}
