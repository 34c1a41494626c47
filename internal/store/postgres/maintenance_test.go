//go:build unix

package postgres

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// holdTransaction runs statement in a transaction that stays open until release is called.
func holdTransaction(t *testing.T, server *pgcluster.Server, statement string) (release func()) {
	connection, err := pgx.Connect(t.Context(), server.GetURL())
	require.NoError(t, err)
	_, err = connection.Exec(t.Context(), "BEGIN; "+statement)
	require.NoError(t, err)
	return func() { require.NoError(t, connection.Close(t.Context())) }
}

func TestPublicationOfAllTables(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t, "wal_level=logical")
	primary := servers.GetPrimary()
	execute(t, primary, "CREATE PUBLICATION everything FOR ALL TABLES")
	for _, isOldSchema := range []bool{false, true} {
		config := newConfig(servers)
		config.timing = fastTiming
		release := func() {}
		if isOldSchema {
			require.NoError(t, openGateway(t, config, "creator").Close())
			for _, table := range []string{"control", "checkpoint", "outcomes"} {
				execute(t, primary, "ALTER TABLE %s.%s REPLICA IDENTITY DEFAULT", config.Schema, table)
			}
			// A backup delays the upgrade, but not the start.
			release = holdTransaction(t, primary, fmt.Sprintf("TABLE %s.outcomes", config.Schema))
		}
		backends := openGateways(t, config, 2)
		release()
		d := storetest.NewDriver(t, backends)
		d.Apply(d.NewWinner(storetest.Put("key", "first"), storetest.Put("other", "first")))
		waitForFlush(t, d)
		d.State.Horizon = d.Backends[0].Now() + time.Second.Microseconds()
		d.Apply()
		d.Apply(d.NewWinner(storetest.Put("key", "second"), storetest.DeleteRange("other", "p")))
		waitForFlush(t, d)
		d.CheckContent()
		waitForCondition(t, primary,
			fmt.Sprintf("SELECT NOT EXISTS (SELECT FROM %s.log_0 WHERE batches IS NOT NULL)", config.Schema))
	}
}

func TestReadinessFollowsWrites(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	primary := servers.GetPrimary()
	execute(t, primary, "CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'refused'; END$$")
	for expected, tables := range map[string][]string{
		"append": {"log_0", "log_1", "log_2", "log_3"}, "heartbeat": {"members"}, "flush": {"rows"},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			config := newConfig(servers)
			config.timing = fastTiming
			config.timing.stallTimeout = time.Second
			d := storetest.NewDriver(t, openGateways(t, config, 2))
			for _, table := range tables {
				execute(t, primary, "CREATE TRIGGER refuse BEFORE INSERT ON %s.%s EXECUTE FUNCTION refuse()",
					config.Schema, table)
			}
			if expected == "flush" {
				d.Apply(d.NewWinner(storetest.Put("key", "value")))
			}
			for _, backend := range d.Backends {
				waitForNotReady(t, backend, expected)
			}
			for _, table := range tables {
				execute(t, primary, "DROP TRIGGER refuse ON %s.%s", config.Schema, table)
			}
			for _, backend := range d.Backends {
				waitForReady(t, backend)
			}
		})
	}

	t.Run("blocked flush", func(t *testing.T) {
		t.Parallel()
		config := newConfig(servers)
		config.timing = fastTiming
		config.timing.stallTimeout = time.Second
		d := storetest.NewDriver(t, openGateways(t, config, 2))
		release := holdTransaction(t, primary, fmt.Sprintf("LOCK %s.rows IN SHARE MODE", config.Schema))
		d.Apply(d.NewWinner(storetest.Put("key", "value")))
		for _, backend := range d.Backends {
			waitForNotReady(t, backend, "has been flushed")
		}
		release()
		for _, backend := range d.Backends {
			waitForReady(t, backend)
		}
	})
}

func TestDumpOnStandbyFinishesUnderLoad(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t, "max_standby_streaming_delay=2s", "hot_standby_feedback=on",
		"wal_receiver_status_interval=1s", "autovacuum_naptime=1s")
	primary, standby, config := servers.GetPrimary(), servers.GetStandbys()[0], newConfig(servers)
	config.timing = fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	// The dump stops in this table, with its snapshot and its locks, until its output is read.
	execute(t, primary, `CREATE TABLE filler WITH (autovacuum_enabled = off)
		AS SELECT repeat('x', 1000) FROM generate_series(1, 50000)`)
	waitForCondition(t, standby, "SELECT count(*) > 0 FROM filler")
	dump := newProgram(t, standby, "pg_dump")
	var messages strings.Builder
	dump.Stderr = &messages
	output, err := dump.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dump.Start())
	waitForCondition(t, standby, "SELECT count(*) = 1 FROM pg_stat_activity WHERE query LIKE 'COPY public.filler%'")

	for round := range 8 {
		d.Apply(d.NewWinner(storetest.Put("key", strings.Repeat(fmt.Sprint(round), 20_000))))
		waitForEmptyLog(t, primary, config.Schema)
	}
	// The replay gets this far only without a conflict, or by canceling the dump.
	waitForCondition(t, standby,
		fmt.Sprintf("SELECT sequence = %d FROM %s.checkpoint", d.State.Sequence, config.Schema))
	_, err = io.Copy(io.Discard, output)
	require.NoError(t, err)
	require.NoError(t, dump.Wait(), messages.String())
}

func TestLogSpaceIsReusedWithoutAutovacuum(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t, "autovacuum=off", "hot_standby_feedback=off")
	config := newConfig(servers)
	config.timing = fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	const roundCount, valueBytes = 24, 256 << 10
	for range roundCount {
		d.Apply(d.NewWinner(storetest.Put("key", strings.Repeat("v", valueBytes))))
		waitForEmptyLog(t, servers.GetPrimary(), config.Schema)
	}
	var byteCount int
	require.NoError(t, servers.GetPrimary().Query(t.Context(), fmt.Sprintf(
		"SELECT sum(pg_table_size('%s.log_' || i)) FROM generate_series(0, 3) AS i", config.Schema), &byteCount))
	require.Less(t, byteCount, roundCount*valueBytes*2/3)
}

// A gateway that is paused in the middle of a flush keeps its transaction open.
func TestClaimDoesNotWaitForPausedFlush(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	config.timing = fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	generation := d.Backends[0].(*Gateway).membership.Load().checkpoint.generation
	defer holdTransaction(t, servers.GetPrimary(),
		fmt.Sprintf("SET search_path = %s; SELECT check_generation(%d)", config.Schema, generation))()
	require.NoError(t, d.Backends[0].Close())
	d.Backends[0] = openGateway(t, config, "successor")
	d.Apply(d.NewWinner(storetest.Put("key", "value")))
	waitForFlush(t, d)
}

// IDs that are spread over time need one row each.
func TestOutcomeExpiryKeepsUpWithInserts(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartCluster(t)
	config := newConfig(servers)
	config.timing = fastTiming
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	const rowCount = maxDeleteRows + 100
	execute(t, servers.GetPrimary(), "INSERT INTO %s.outcomes SELECT i, '' FROM generate_series(1, %d) AS i",
		config.Schema, rowCount)
	decisions := make([]*storetest.Decision, rowCount)
	for index := range decisions {
		decisions[index] = d.NewLoser()
		decisions[index].Transaction.ID = txn.NewID(d.Backends[0].Now() - int64(index)*2000)
	}
	d.State.Horizon = rowCount + 1
	d.Apply(decisions...)
	waitForFlush(t, d)
	var expiredCount int
	query := fmt.Sprintf("SELECT count(*) FROM %s.outcomes WHERE id_time <= %d", config.Schema, rowCount)
	require.NoError(t, servers.GetPrimary().Query(t.Context(), query, &expiredCount))
	require.Zero(t, expiredCount)
}
