package pgcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
)

func TestDataSurvivesKillPromotionAndReopening(t *testing.T) {
	pgtest.RequirePrograms(t)
	ctx, options := t.Context(), pgcluster.Options{Directory: t.TempDir()}
	cluster, err := pgcluster.Start(ctx, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Remove()) })
	first := cluster.GetPrimary()
	require.NoError(t, first.Query(ctx, "CREATE TABLE numbers AS SELECT 1 AS number"))
	first.Kill()
	require.NoError(t, first.Start(ctx))
	require.NoError(t, first.Query(ctx, "INSERT INTO numbers VALUES (2)"))

	require.NoError(t, cluster.Promote(ctx))
	second := cluster.GetPrimary()
	require.NotSame(t, first, second)
	shortContext, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	require.Error(t, first.Query(shortContext, "INSERT INTO numbers VALUES (100)"),
		"the deposed primary confirmed a commit")
	require.NoError(t, second.Query(ctx, "INSERT INTO numbers VALUES (4)"))

	cluster.Close()
	reopened, err := pgcluster.Start(ctx, options)
	require.NoError(t, err)
	require.Equal(t, cluster.GetURL(), reopened.GetURL())
	cluster = reopened
	require.Equal(t, second.Name, cluster.GetPrimary().Name)
	var sum int
	require.NoError(t, cluster.GetPrimary().Query(ctx, "SELECT sum(number) FROM numbers", &sum))
	require.Equal(t, 7, sum)
}
