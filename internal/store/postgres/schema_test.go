package postgres

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
)

// newPrimaryConfig is newConfig without the standbys, because a new schema needs an answer from every host.
func newPrimaryConfig(servers *pgcluster.Cluster) Config {
	config := newConfig(servers)
	config.URL = servers.GetPrimary().GetURL()
	return config
}

func TestEmptyServerStartsNoSecondCluster(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary, empty, config := servers.GetPrimary(), pgtest.StartCluster(t).GetPrimary(), newConfig(servers)
	const createRole = "CREATE ROLE game LOGIN SUPERUSER PASSWORD 'secret'"
	execute(t, primary, createRole)
	execute(t, empty, createRole)
	expected := openGateway(t, config, "first").GetClusterID()
	config.URL = fmt.Sprintf("postgres://game:secret@%s,%s/postgres", empty.Address, primary.Address)
	require.Equal(t, expected, openGateway(t, config, "second").GetClusterID())

	primary.Kill()
	// An expected absence has no condition to wait for. A slow machine can only make the test pass.
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := Initialize(ctx, config)
	require.Error(t, err)
	var hasSchema bool
	require.NoError(t,
		empty.Query(t.Context(), fmt.Sprintf("SELECT to_regnamespace('%s') IS NOT NULL", config.Schema), &hasSchema))
	require.False(t, hasSchema)
}

func TestGatewayStartsNoClusterOnEmptyServer(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newPrimaryConfig(servers)
	for _, expected := range []bool{true, false} {
		isNew, err := Initialize(t.Context(), config)
		require.NoError(t, err)
		require.Equal(t, expected, isNew)
	}
	execute(t, servers.GetPrimary(), "DROP SCHEMA %s CASCADE", config.Schema)
	// An expected absence has no condition to wait for. A slow machine can only make the test pass.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := Open(ctx, config)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	waitForCondition(t, servers.GetPrimary(), fmt.Sprintf("SELECT to_regnamespace('%s') IS NULL", config.Schema))
}

func TestAddedSequenceBelongsToTheOwnerOfTheTables(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	openGateway(t, config, "creator")
	execute(t, primary, "CREATE ROLE game; ALTER TABLE %[1]s.control OWNER TO game; DROP SEQUENCE %[1]s.outcome_floor",
		config.Schema)
	openGateway(t, config, "upgraded")
	var owner string
	require.NoError(t, primary.Query(t.Context(),
		"SELECT sequenceowner::text FROM pg_sequences WHERE sequencename = 'outcome_floor'", &owner))
	require.Equal(t, "game", owner)
}

// A write to a new table stops the subscribers of a publication of all tables.
func TestSchemaHasOnlyTheTablesOfTheThirdRelease(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	waitForReady(t, openGateway(t, config, "gateway"))
	var tables []string
	require.NoError(t, servers.GetPrimary().Query(t.Context(),
		fmt.Sprintf("SELECT array_agg(tablename::text) FROM pg_tables WHERE schemaname = '%s'", config.Schema), &tables))
	require.ElementsMatch(t, []string{
		"checkpoint", "control", "expiries", "log_0", "log_1", "log_2", "log_3", "log_tables", "members", "outcomes", "rows",
	}, tables)
}
