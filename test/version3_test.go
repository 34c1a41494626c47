//go:build unix

package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/knownissue"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/test/harness"
)

// version3Commit is the first release, whose protocol this release does not speak.
const version3Commit = "6c00ec43b04debc710246abefdae9b4bb6f5e236"

func startVersion3Cluster(t *testing.T, options devcluster.Options) *mixedCluster {
	return startRelease(t, version3Commit, harness.Options{Options: options, EmbeddedCount: noEmbeddedNode})
}

func (c *mixedCluster) requireClusterVersion(expected uint32) {
	status, err := c.GetStatus(c.t.Context())
	require.NoError(c.t, err)
	require.Equal(c.t, expected, status.ClusterVersion)
}

// waitForTableOptions waits until a gateway has set the options that the first release's schema lacks.
func waitForTableOptions(t *testing.T, url string) {
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		return connection.QueryRow(ctx,
			"SELECT FROM pg_class WHERE oid = 'seqkv.outcomes'::regclass AND relreplident = 'f'").Scan()
	}))
}

// TestReleasesOpenDataOfVersion3 opens and restores what the first release has stored, and what the
// second one has added before and after its finalization.
func TestReleasesOpenDataOfVersion3(t *testing.T) {
	t.Parallel()
	for name, getOptions := range releaseLayouts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := getOptions(t)
			c, version4Binary := startVersion3Cluster(t, options), getReleaseBinary(t, version4Commit)
			checkNewRelease := func(expectedVersion uint32) {
				c.writeTablesAndLog()
				target := &mixedCluster{Cluster: startCluster(t, harness.Options{Options: getOptions(t)}), t: t}
				c.checkRestore(target)
				killAll(target.GetProcesses())
				c.reopenWith(c.newBinary)
				c.writeRows()
				c.requireClusterVersion(expectedVersion)
			}
			checkNewRelease(3)
			if options.PostgresURL != "" {
				waitForTableOptions(t, options.PostgresURL)
			}
			c.reopenWith(version4Binary)
			checkNewRelease(3)
			c.reopenWith(version4Binary)
			c.waitUntilFinalized()
			checkNewRelease(4)
			c.waitUntilFinalized()
			c.reopenWith(c.newBinary)
			checkHistory(t, c.Cluster, withFaults)
		})
	}
}

// TestUpgradeOfVersion3WithoutFinalization skips the finalization of the second release, under load.
func TestUpgradeOfVersion3WithoutFinalization(t *testing.T) {
	t.Parallel()
	c := startVersion3Cluster(t, devcluster.Options{})
	output, err := c.finalize()
	require.Error(t, err)
	require.Contains(t, output, "speaks 3 to 3; upgrade one release at a time")

	stop := startWorkload(t, c.Clients, 1)
	c.swapBinary(getReleaseBinary(t, version4Commit), c.GetProcesses()...)
	for index := range c.Stores {
		c.swapBinary(c.newBinary, c.Nodes[index], c.Stores[index])
		require.NoError(t, harness.WaitForCommits(t.Context(), c.Clients))
	}
	putWithTTL := func() (string, error) {
		return c.runCommand(c.newBinary, "put", "key", "value", "--ttl", "1h", "--endpoint", c.Nodes[0].Address)
	}
	stop()
	checkHistory(t, c.Cluster, withFaults)
	output, err = putWithTTL()
	require.Error(t, err)
	require.Contains(t, output, "a TTL requires cluster version 4, but the cluster has version 3")
	require.False(t, read(t, c.Clients[0], "key").Items[0].Exists)

	c.waitUntilFinalized()
	require.NoError(t, harness.WaitUntil(t.Context(), func(context.Context) error {
		_, err := putWithTTL()
		return err
	}))
	require.Positive(t, read(t, c.Clients[0], "key").Items[0].ExpireTime)
}

func TestKnownIssueTTLBeforeFinalizationIsInvalidArgument(t *testing.T) {
	t.Parallel()
	c := startVersion3Cluster(t, devcluster.Options{})
	c.writeRows()
	c.reopenWith(c.newBinary)
	db := c.Clients[0].DB
	var symptom error
	require.NoError(t, harness.WaitUntil(t.Context(), func(ctx context.Context) error {
		_, err := db.Commit(ctx, &txn.Transaction{
			ID: db.NewID(), Mutations: []txn.Mutation{{Kind: txn.MutationPut, Key: []byte("key"), TTL: time.Hour}},
		})
		require.Error(t, err)
		if errors.Is(err, txn.ErrInvalidArgument) {
			require.ErrorContains(t, err, "a TTL requires cluster version 4")
			symptom = err
		} else if !errors.Is(err, txn.ErrIncompatible) {
			return err
		}
		return nil
	}))
	knownissue.ExpectFailure(t, "suspect-32", symptom)
}
