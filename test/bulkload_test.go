//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	players "github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/test/harness"
)

const bulkPlayerCount = 20_000

// startSpreadingCluster starts stores that divide bulkPlayerCount players into shards.
func startSpreadingCluster(t *testing.T) *harness.Cluster {
	return startCluster(t, harness.Options{Options: devcluster.Options{
		StoreCount: 5, NodeCount: 1, StoreFlags: []string{"--min-shard-size", "4MiB"},
	}})
}

func runOnStores(t *testing.T, cluster *harness.Cluster, arguments ...string) string {
	t.Helper()
	output, err := cluster.RunCommand(t.Context(), append(arguments, "--stores", strings.Join(cluster.StoreAddresses, ","))...)
	require.NoError(t, err)
	return string(output)
}

func loadPlayers(t *testing.T, cluster *harness.Cluster, flags ...string) {
	t.Helper()
	runOnStores(t, cluster, append([]string{"load", "--players", fmt.Sprint(bulkPlayerCount), "--min-bulk-size", "1MiB"}, flags...)...)
}

// sumPlayers reads and checks every row of the players.
func sumPlayers(t *testing.T, cluster *harness.Cluster) (totals players.Totals) {
	t.Helper()
	keys := players.GetKeyRange(0, bulkPlayerCount)
	request := seqkv.ScanRequest{Start: keys.Start, End: keys.End, Limit: seqkv.MaxScanRows}
	for {
		var page *seqkv.ScanResponse
		require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
			page, err = cluster.Clients[0].DB.Scan(ctx, request)
			return err
		}))
		if len(page.Entries) == 0 {
			return totals
		}
		for _, item := range page.Entries {
			require.NoError(t, totals.AddRow(item.Key, item.Value))
		}
		request.Start = append(page.Entries[len(page.Entries)-1].Key, 0)
	}
}

func requireAllPlayers(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	totals := sumPlayers(t, cluster)
	require.NoError(t, totals.Check(players.GetDataset(players.Trade), bulkPlayerCount))
}

func countBulkTables(t *testing.T, cluster *harness.Cluster) (counts []float64) {
	for _, store := range cluster.Stores {
		counts = append(counts, getMetric(t, store, "seqkv_storage_bulk_tables_total"))
	}
	return counts
}

// TestBulkLoadSurvivesCrashes ends with only the copies that were repaired or restarted.
func TestBulkLoadSurvivesCrashes(t *testing.T) {
	t.Parallel()
	cluster := startSpreadingCluster(t)
	loadPlayers(t, cluster, "--part", "1/2")
	require.NotContains(t, countBulkTables(t, cluster), 0.0, "every store has a share")
	for _, store := range cluster.Stores {
		store.Kill()
	}
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	require.Zero(t, sumPlayers(t, cluster).RowCount)

	absent := cluster.Stores[4]
	absent.Kill()
	loadPlayers(t, cluster, "--part", "2/2")
	requireAllPlayers(t, cluster)
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	// Some shards are then left with only the repaired copy, and the commit log with its quorum.
	cluster.Stores[2].Kill()
	cluster.Stores[3].Kill()
	requireAllPlayers(t, cluster)
}

// TestForcedRecoveryDuringBulkLoad loses the majority of the log between two parts.
func TestForcedRecoveryDuringBulkLoad(t *testing.T) {
	t.Parallel()
	for _, variant := range []string{"log has the load", "log lacks the load"} {
		t.Run(variant, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{Options: dedicatedLogOptions})
			replicas := cluster.Stores[:3]
			if variant == "log lacks the load" {
				replicas[2].Kill()
			}
			loadPlayers(t, cluster, "--part", "1/2")
			loseMajority(t, replicas)
			require.NoError(t, runPrintedRecovery(t, cluster, replicas[2]))
			require.NoError(t, cluster.WaitForRecovery(t.Context()))
			require.Zero(t, sumPlayers(t, cluster).RowCount, "half of a load is visible")
			loadPlayers(t, cluster)
			requireAllPlayers(t, cluster)
		})
	}
}

func TestRunningArchiverRecoversFromBulkLoad(t *testing.T) {
	t.Parallel()
	source := startSpreadingCluster(t)
	directory := filepath.Join(source.GetDirectory(), "archive")
	startArchiver(t, source, directory, "24h")
	waitForArchivedVersion(t, source, directory, commit(t, source.Clients[0], newPut("before", "")).Version)
	loadPlayers(t, source, "--interrupt-feeds")
	version := fmt.Sprint(commit(t, source.Clients[0], newPut("after", "")).Version)
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := source.RunCommand(ctx, "restore", "--verify-only", "--from", directory, "--until-version", version)
		return err
	}))
	target := startSpreadingCluster(t)
	runOnStores(t, target, "restore", "--min-bulk-size", "1MiB", "--from", directory, "--until-version", version)
	requireAllPlayers(t, target)
}

// TestRestoreOfBulkLoad also shows that an archive recovers from a load.
func TestRestoreOfBulkLoad(t *testing.T) {
	t.Parallel()
	source := startSpreadingCluster(t)
	directory, path := filepath.Join(source.GetDirectory(), "archive"), filepath.Join(source.GetDirectory(), "backup")
	killArchiver := startArchiver(t, source, directory, "24h")
	waitForArchivedVersion(t, source, directory, commit(t, source.Clients[0], newPut("before", "")).Version)
	loadPlayers(t, source, "--interrupt-feeds", "--part", "1/2")
	// A running archiver could take its next base at the very version of the activation, which leaves no gap.
	killArchiver()
	loadPlayers(t, source, "--part", "2/2")
	startArchiver(t, source, directory, "24h")
	deadline := time.Now().Add(time.Hour).UnixMicro()
	var outcome *seqkv.Outcome
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) (err error) {
		outcome, err = source.Clients[0].DB.RunTransaction(ctx, func(tx *seqkv.Txn) error {
			tx.Put([]byte("expiring"), nil, seqkv.WithExpireTime(deadline))
			return nil
		})
		return err
	}))
	verifyArchive := func(ctx context.Context, flags ...string) error {
		_, err := source.RunCommand(ctx, append([]string{"restore", "--verify-only", "--from", directory}, flags...)...)
		return err
	}
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		return verifyArchive(ctx, "--until-version", fmt.Sprint(outcome.Version))
	}))
	require.ErrorContains(t, verifyArchive(t.Context()), "cannot restore versions", "the log lacks the activation")
	runOnStores(t, source, "backup", "--output", path)
	for _, flags := range [][]string{{"--input", path}, {"--from", directory}} {
		t.Run(flags[0], func(t *testing.T) {
			t.Parallel()
			target := startSpreadingCluster(t)
			runOnStores(t, target, "restore", "--min-bulk-size", "1MiB", flags[0], flags[1])
			require.NotContains(t, countBulkTables(t, target), 0.0, "every store has a share")
			requireAllPlayers(t, target)
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				response, err := target.Clients[0].DB.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{[]byte("expiring")}})
				if err != nil {
					return err
				}
				require.Equal(t, deadline, response.Entries[0].ExpireTime)
				require.Equal(t, outcome.Version, response.Entries[0].Version)
				restored, err := target.Clients[0].DB.GetOutcome(ctx, outcome.ID)
				if err == nil {
					require.Equal(t, outcome.Version, restored.Version)
				}
				return err
			}))
		})
	}
}

func TestPostgresTakesNoBulkLoad(t *testing.T) {
	t.Parallel()
	cluster, _ := layouts["postgres"](t)
	path, stores := filepath.Join(cluster.GetDirectory(), "input.jsonl"), strings.Join(cluster.StoreAddresses, ",")
	require.NoError(t, os.WriteFile(path, []byte(`{"key":"a","value":"b"}`), 0o600))
	_, err := cluster.RunCommand(t.Context(), "import", "--bulk", path, "--stores", stores)
	require.ErrorContains(t, err, "this cluster is on PostgreSQL; import without --bulk")
	runOnStores(t, cluster, "load", "--players", "500", "--min-bulk-size", "1KiB")
	require.EqualValues(t, 500*players.ItemsPerPlayer, sumPlayers(t, cluster).RowCount)
}
