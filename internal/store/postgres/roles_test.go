package postgres

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
)

// createMemberRoles creates a schema, and returns a configuration for each of two members of its owner.
func createMemberRoles(t *testing.T) (primary *pgcluster.Server, first, second Config) {
	servers := pgtest.StartCluster(t)
	primary, config := servers.GetPrimary(), newConfig(servers)
	execute(t, primary, `CREATE ROLE game LOGIN PASSWORD 'secret' IN ROLE pg_read_all_stats, pg_signal_backend;
		CREATE ROLE first LOGIN PASSWORD 'secret' IN ROLE game; CREATE ROLE second LOGIN PASSWORD 'secret' IN ROLE game;
		CREATE SCHEMA %s AUTHORIZATION game`, config.Schema)
	getConfig := func(role string) Config {
		config.URL = fmt.Sprintf("postgres://%s:secret@%s/postgres", role, primary.Address)
		return config
	}
	require.NoError(t, openGateway(t, getConfig("game"), "creator").Close())
	return primary, getConfig("first"), getConfig("second")
}

func TestClaimEndsFlushOfOtherRole(t *testing.T) {
	t.Parallel()
	primary, first, second := createMemberRoles(t)
	connection, err := pgx.Connect(t.Context(), first.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(),
		"BEGIN; SET search_path = "+first.Schema+"; SELECT check_generation(generation) FROM checkpoint")
	require.NoError(t, err)
	openGateway(t, second, "second")
	waitForCondition(t, primary, "SELECT owner = 'second' FROM "+second.Schema+".checkpoint")
}

func TestRelationsOfOneMemberAreUsableByAnother(t *testing.T) {
	t.Parallel()
	primary, first, _ := createMemberRoles(t)
	for _, statements := range []string{
		"DROP SEQUENCE feed_marker; DROP TABLE expiries",
		"ALTER SEQUENCE feed_marker OWNER TO first; ALTER TABLE expiries OWNER TO first",
	} {
		execute(t, primary, "SET search_path = %s; %s", first.Schema, statements)
		require.NoError(t, openGateway(t, first, "first").Close())
		execute(t, primary, "SET ROLE second; SELECT setval('%s.feed_marker', 0); DELETE FROM %[1]s.expiries", first.Schema)
	}
}

func TestReaderOfRowsCanReadAddedSequence(t *testing.T) {
	t.Parallel()
	primary, config, _ := createMemberRoles(t)
	execute(t, primary, `CREATE ROLE reader; GRANT USAGE ON SCHEMA %s TO reader; GRANT SELECT ON %[1]s.rows TO reader;
		DROP SEQUENCE %[1]s.outcome_floor`, config.Schema)
	openGateway(t, config, "upgraded")
	execute(t, primary, "SET ROLE reader; TABLE %s.outcome_floor", config.Schema)
}

func TestMembersNeedNoSignalPrivilegeUnlessOneHangs(t *testing.T) {
	t.Parallel()
	primary, first, second := createMemberRoles(t)
	execute(t, primary, "REVOKE pg_signal_backend FROM game")
	owner := openGateway(t, first, "first")
	waitForCondition(t, primary, "SELECT owner = 'first' FROM "+first.Schema+".checkpoint")
	successor := openGateway(t, second, "second")
	require.NoError(t, owner.Close())
	waitForCondition(t, primary, "SELECT owner = 'second' FROM "+second.Schema+".checkpoint")
	waitForReady(t, successor)
}
