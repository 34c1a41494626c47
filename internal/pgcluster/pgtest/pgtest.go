// Package pgtest starts PostgreSQL for tests.
package pgtest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/devcluster"
	"github.com/seqkv/seqkv/internal/pgcluster"
)

// RequirePrograms skips t if PostgreSQL is not on PATH, or fails it if SEQKV_REQUIRE_POSTGRES is set.
func RequirePrograms(t testing.TB) {
	t.Helper()
	if _, err := pgcluster.FindPrograms(); err != nil {
		if os.Getenv("SEQKV_REQUIRE_POSTGRES") != "" {
			t.Fatalf("SEQKV_REQUIRE_POSTGRES is set, but %v", err)
		}
		t.Skipf("skipping PostgreSQL test: %v", err)
	}
}

// StartCluster calls RequirePrograms and starts a cluster that is removed when t ends. settings
// are "name=value" settings of each server.
func StartCluster(t testing.TB, settings ...string) *pgcluster.Cluster {
	t.Helper()
	RequirePrograms(t)
	cluster, err := pgcluster.Start(t.Context(), pgcluster.Options{Directory: t.TempDir(), Settings: settings})
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("end of the primary's log:\n%s", devcluster.ReadLogTail(cluster.GetPrimary().LogPath))
		}
		assert.NoError(t, cluster.Remove())
	})
	return cluster
}
