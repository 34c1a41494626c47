//go:build unix

package test

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv"
	players "github.com/seqkv/seqkv/internal/bench/workload"
	"github.com/seqkv/seqkv/internal/clustercopy"
	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/store/client"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
)

// TestSnapshotOfCopySurvivesLostStores loses a store during the rows, another before the outcomes, and then all pins.
func TestSnapshotOfCopySurvivesLostStores(t *testing.T) {
	t.Parallel()
	cluster := startSpreadingCluster(t)
	loadPlayers(t, cluster)
	var lastVersion uint64
	expectedIDs := map[string]bool{}
	for index := range 50 {
		outcome := commit(t, cluster.Clients[0], newPut(fmt.Sprint("key/", index), "before"))
		expectedIDs[outcome.ID], lastVersion = true, outcome.Version
	}
	stores, err := client.Open(t.Context(), client.Config{Endpoint: &wire.Endpoint{Name: "test"}, Addresses: cluster.StoreAddresses})
	require.NoError(t, err)
	defer stores.Close()
	snapshot, err := clustercopy.OpenSnapshot(t.Context(), stores, clustercopy.Options{Concurrency: 2})
	require.NoError(t, err)
	defer snapshot.Close()
	require.Equal(t, lastVersion, snapshot.Version)
	later := commit(t, cluster.Clients[0], newPut("key/0", "after"))

	var totals players.Totals
	var otherValues []string
	killOnce := sync.OnceFunc(cluster.Stores[4].Kill)
	require.NoError(t, snapshot.ReadRows(t.Context(), func(dump *pb.Dump) error {
		killOnce()
		for _, row := range dump.Rows {
			if strings.HasPrefix(string(row.Key), "player/") {
				assert.NoError(t, totals.AddRow(row.Key, row.Value))
			} else if strings.HasPrefix(string(row.Key), "key/") {
				otherValues = append(otherValues, string(row.Value))
			}
		}
		return nil
	}))
	require.NoError(t, totals.Check(players.GetDataset(players.Trade), bulkPlayerCount))
	require.Equal(t, slices.Repeat([]string{"before"}, len(expectedIDs)), otherValues)

	cluster.Stores[0].Kill()
	actualIDs := map[string]bool{}
	require.NoError(t, snapshot.ReadOutcomes(t.Context(), func(dump *pb.Dump) error {
		for _, record := range dump.Outcomes {
			id := txn.Record(record).ID().String()
			assert.False(t, actualIDs[id], "outcome %s is repeated", id)
			actualIDs[id] = true
		}
		return nil
	}))
	require.Subset(t, slices.Collect(maps.Keys(actualIDs)), slices.Collect(maps.Keys(expectedIDs)))
	require.False(t, actualIDs[later.ID])

	killAll(cluster.Stores)
	require.NoError(t, cluster.WaitForRecovery(t.Context()))
	require.ErrorIs(t, snapshot.ReadRows(t.Context(), func(*pb.Dump) error { return nil }), txn.ErrSnapshotExpired)
}

// TestRestoreInPartsOverTLS loads, copies and restores with certificates. The log changes keys of the first and the last part.
func TestRestoreInPartsOverTLS(t *testing.T) {
	t.Parallel()
	certificates := createDirectory(t)
	_, err := security.GenerateCertificates(certificates, nil, security.DefaultValidity)
	require.NoError(t, err)
	startSecureCluster := func(t *testing.T) *harness.Cluster {
		return startCluster(t, harness.Options{Options: devcluster.Options{
			StoreCount: 4, NodeCount: 1, TLSDirectory: certificates, StoreFlags: []string{"--min-shard-size", "4MiB"},
		}})
	}
	source := startSecureCluster(t)
	loadPlayers(t, source)
	require.NotContains(t, countBulkTables(t, source), 0.0, "every store has a share")
	commit(t, source.Clients[0], newPut("z/deleted", "base"))
	directory, path := filepath.Join(source.GetDirectory(), "archive"), filepath.Join(source.GetDirectory(), "backup")
	startArchiver(t, source, directory, "24h", "--tls-dir", certificates)
	waitForArchivedVersion(t, source, directory, commit(t, source.Clients[0], newPut("a/changed", "base")).Version)
	outcome, err := source.Clients[0].DB.Commit(t.Context(), &seqkv.Transaction{ID: source.Clients[0].DB.NewID(), Mutations: []seqkv.Mutation{
		{Kind: seqkv.MutationPut, Key: []byte("a/changed"), Value: []byte("log")},
		{Kind: seqkv.MutationDeleteRange, Key: []byte("z/"), End: []byte("z0")},
		{Kind: seqkv.MutationPut, Key: []byte("z/new"), Value: []byte("log")},
	}})
	require.NoError(t, err)
	waitForArchivedVersion(t, source, directory, outcome.Version)
	runOnStores(t, source, "backup", "--output", path)
	expected := read(t, source.Clients[0], "a/changed", "z/deleted", "z/new").Items

	for _, flags := range [][]string{{"--input", path}, {"--from", directory, "--until-version", fmt.Sprint(outcome.Version)}} {
		t.Run(flags[0], func(t *testing.T) {
			t.Parallel()
			target := startSecureCluster(t)
			restorePart := func(part string, flags ...string) (string, error) {
				output, err := target.RunCommand(t.Context(),
					append([]string{"restore", "--part", part, "--stores", strings.Join(target.StoreAddresses, ",")}, flags...)...)
				return string(output), err
			}
			var firstPart sync.WaitGroup
			defer firstPart.Wait()
			firstPart.Go(func() {
				output, err := restorePart("1/3", flags...)
				assert.NoError(t, err)
				assert.Contains(t, output, "the next commit gets version")
			})
			output, err := restorePart("3/3", flags...)
			assert.NoError(t, err)
			assert.Contains(t, output, "stored part 3/3")
			_, err = restorePart("2/3", "--from", directory, "--until-version", fmt.Sprint(outcome.Version-1))
			assert.ErrorContains(t, err, "the first part restores other data")
			status, err := target.RunCommand(t.Context(), "status", "--ask-stores", target.StoreAddresses[0])
			assert.Contains(t, fmt.Sprint(string(status), err), "restor", "a part is missing")
			_, err = restorePart("2/3", flags...)
			assert.NoError(t, err)
			firstPart.Wait()

			requireAllPlayers(t, target)
			require.Equal(t, expected, read(t, target.Clients[0], "a/changed", "z/deleted", "z/new").Items)
			require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
				restored, err := target.Clients[0].DB.GetOutcome(ctx, outcome.ID)
				if err == nil {
					require.Equal(t, outcome.Version, restored.Version)
				}
				return err
			}))
		})
	}
}
