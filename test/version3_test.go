//go:build unix

package test

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/wire"
	"github.com/seqkv/seqkv/test/harness"
)

// version3Commit is the first release, whose protocol this release does not speak.
const version3Commit = "6c00ec43b04debc710246abefdae9b4bb6f5e236"

func startVersion3Cluster(t *testing.T, options devcluster.Options) *mixedCluster {
	return startRelease(t, version3Commit, harness.Options{Options: options, EmbeddedCount: noEmbeddedNode})
}

func (c *mixedCluster) waitForClusterVersion(expected uint32) {
	require.NoError(c.t, harness.WaitUntil(c.t.Context(), func(ctx context.Context) error {
		status, err := c.GetStatus(ctx)
		if err == nil && status.ClusterVersion != expected {
			err = fmt.Errorf("cluster version is %d, expected %d", status.ClusterVersion, expected)
		}
		return err
	}))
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

// getVersion4Binary returns the second release, changed only to accept this release's handshake, so that a test can
// embed a node and send operator's requests. It stores the formats of cluster version 4.
func getVersion4Binary(t *testing.T) string {
	getReleaseBinary(t, version4Commit)
	return buildPatchedBinary(t, getReleaseDirectory(version4Commit),
		sourcePatch{"internal/wire/frame.go", "MaxVersion = 4", "MaxVersion = 5"},
		sourcePatch{"internal/store/bundled/admin/controller.go", "ClusterVersion: wire.MaxVersion", "ClusterVersion: 4"})
}

// TestReleasesOpenDataOfVersion3 opens and restores what the first release has stored, and what the
// second one has added before and after its finalization.
func TestReleasesOpenDataOfVersion3(t *testing.T) {
	t.Parallel()
	for name, getOptions := range releaseLayouts {
		for stepCount, writer := range []string{"first release", "second release", "finalized second release"} {
			t.Run(name+"/"+writer, func(t *testing.T) {
				t.Parallel()
				options := getOptions(t)
				c := startVersion3Cluster(t, options)
				c.writeTablesAndLog()
				if stepCount >= 1 {
					c.reopenWith(getReleaseBinary(t, version4Commit))
					if stepCount == 2 {
						c.waitUntilFinalized()
					}
					c.writeTablesAndLog()
				}
				target := &mixedCluster{Cluster: startCluster(t, harness.Options{Options: getOptions(t)}), t: t}
				c.checkRestore(target)
				killAll(target.GetProcesses())
				c.reopenWith(c.newBinary)
				c.writeRows()
				c.waitForClusterVersion(wire.MinVersion)
				if options.PostgresURL != "" {
					waitForTableOptions(t, options.PostgresURL)
				}
				c.waitUntilFinalized()
				c.reopenWith(c.newBinary)
				checkHistory(t, c.Cluster, withFaults)
			})
		}
	}
}

func TestProcessesOfEarlyReleasesAreRefused(t *testing.T) {
	t.Parallel()
	for commit, versions := range map[string]string{version3Commit: "3 to 3", version4Commit: "4 to 4"} {
		c := startRelease(t, commit, harness.Options{EmbeddedCount: noEmbeddedNode})
		output, err := c.finalize()
		require.Error(t, err)
		require.Contains(t, output, "speaks "+versions+"; upgrade one release at a time")
	}
}
