//go:build unix

package postgres

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pgcluster"
	"github.com/seqkv/seqkv/internal/pgcluster/pgtest"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/storetest"
	"github.com/seqkv/seqkv/internal/txn"
)

// startWithoutStandbys returns servers whose standbys are stopped and not synchronous.
func startWithoutStandbys(t *testing.T, settings ...string) *pgcluster.Cluster {
	servers := pgtest.StartCluster(t, settings...)
	for _, standby := range servers.GetStandbys() {
		standby.Kill()
	}
	setStandbyNames(t, servers.GetPrimary(), "")
	waitForCondition(t, servers.GetPrimary(), "SELECT NOT EXISTS (SELECT FROM pg_stat_replication)")
	// This commit returns only once the checkpointer has applied the setting.
	execute(t, servers.GetPrimary(), "SELECT pg_logical_emit_message(true, 'test', '')")
	return servers
}

// createSchemaOnPrimary returns a config that lists all hosts, for a schema that was created through the primary alone.
func createSchemaOnPrimary(t *testing.T, servers *pgcluster.Cluster) Config {
	config := newPrimaryConfig(servers)
	require.NoError(t, openGateway(t, config, "gateway-1").Close())
	config.URL = servers.GetURL()
	return config
}

func setStandbyNames(t *testing.T, server *pgcluster.Server, names string) {
	require.NoError(t, server.SetSetting(t.Context(), standbySetting, names))
	waitForCondition(t, server, fmt.Sprintf("SELECT current_setting('%s') = '%s'", standbySetting, names))
}

// newProgram returns a command that runs a PostgreSQL client program against server.
func newProgram(t *testing.T, server *pgcluster.Server, name string, arguments ...string) *exec.Cmd {
	directory, err := pgcluster.FindPrograms()
	require.NoError(t, err)
	arguments = append([]string{"--dbname", server.GetURL()}, arguments...)
	return exec.CommandContext(t.Context(), filepath.Join(directory, name), arguments...)
}

// waitForNotReady waits until CheckReady of backend returns an error that contains expected.
func waitForNotReady(t *testing.T, backend store.Backend, expected string) {
	t.Helper()
	require.Eventually(t, func() bool { return strings.Contains(fmt.Sprint(backend.CheckReady()), expected) },
		storetest.Timeout, retryDelay, "CheckReady did not report %q", expected)
}

func enqueueQuery(backend store.Backend) error {
	entry := txn.EncodeQuery(txn.NewID(0), 1)
	return storetest.WaitForCallback(func(done func(error)) { backend.Enqueue(entry, done) })
}

// createRole returns config for a new role that only owns the schema.
func createRole(t *testing.T, server *pgcluster.Server, config Config) Config {
	execute(t, server, "CREATE ROLE game LOGIN PASSWORD 'secret'; CREATE SCHEMA %s AUTHORIZATION game", config.Schema)
	config.URL = fmt.Sprintf("postgres://game:secret@%s/postgres", server.Address)
	return config
}

func TestAsynchronousStandbyAttachedLaterIsRefused(t *testing.T) {
	t.Parallel()
	for _, isPrivileged := range []bool{true, false} {
		t.Run(fmt.Sprint("privileged=", isPrivileged), func(t *testing.T) {
			t.Parallel()
			servers := startWithoutStandbys(t)
			primary, standby, config := servers.GetPrimary(), servers.GetStandbys()[0], newPrimaryConfig(servers)
			if isPrivileged {
				config = createSchemaOnPrimary(t, servers)
			} else {
				config = createRole(t, primary, config)
			}
			d := storetest.NewDriver(t, openGateways(t, config, 1))

			// A program that only stores WAL is no standby.
			receiver := newProgram(t, primary, "pg_receivewal", "--directory", t.TempDir(), "--synchronous")
			require.NoError(t, receiver.Start())
			t.Cleanup(func() { _ = receiver.Wait() })
			waitForCondition(t, primary, "SELECT count(flush_lsn) = 1 FROM pg_stat_replication")
			d.Apply(d.NewWinner(storetest.Put("key", "value")))

			require.NoError(t, standby.Start(t.Context()))
			waitForCondition(t, primary, "SELECT count(replay_lsn) = 1 FROM pg_stat_replication")
			require.ErrorContains(t, enqueueQuery(d.Backends[0]), standbySetting)
			waitForNotReady(t, d.Backends[0], standbySetting)

			// The standby can be promoted while it is disconnected, so a restart must not forget it.
			waitForCondition(t, primary, fmt.Sprintf("SELECT requires_standby FROM %s.control", config.Schema))
			standby.Kill()
			waitForCondition(t, primary, "SELECT count(replay_lsn) = 0 FROM pg_stat_replication")
			_, err := Open(t.Context(), config)
			require.ErrorContains(t, err, standbySetting)
		})
	}
}

// Sessions see a new synchronous_standby_names at once, but commits wait only after the checkpointer
// has applied it.
func TestCommitThatDidNotWaitIsNotConfirmed(t *testing.T) {
	t.Parallel()
	servers := startWithoutStandbys(t)
	primary := servers.GetPrimary()
	d := storetest.NewDriver(t, openGateways(t, createSchemaOnPrimary(t, servers), 1))
	var pid int
	const query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
	require.NoError(t, primary.Query(t.Context(), query, &pid))
	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	setStandbyNames(t, primary, "ANY 2 (postgres_2, postgres_3)")
	for count, standby := range servers.GetStandbys() {
		waitForNotReady(t, d.Backends[0], fmt.Sprint(count, " physical standbys have flushed"))
		require.ErrorIs(t, enqueueQuery(d.Backends[0]), txn.ErrUnavailable)
		require.NoError(t, standby.Start(t.Context()))
	}
	d.Apply(d.NewWinner(storetest.Put("key", "value")))
	d.CheckContent()
}

// A logical subscriber that matches synchronous_standby_names releases commits, but cannot be promoted.
func TestLogicalSubscriberConfirmsNothing(t *testing.T) {
	t.Parallel()
	servers := startWithoutStandbys(t, "wal_level=logical")
	primary := servers.GetPrimary()
	d := storetest.NewDriver(t, openGateways(t, createSchemaOnPrimary(t, servers), 1))
	execute(t, primary, "CREATE PUBLICATION everything FOR ALL TABLES")
	execute(t, primary, "SELECT pg_create_logical_replication_slot('subscriber', 'pgoutput')")
	subscriber := newProgram(t, primary, "pg_recvlogical", "--slot=subscriber", "--start", "--fsync-interval=1",
		"--status-interval=1", "-o", "proto_version=1", "-o", "publication_names=everything", "-o", "messages=true",
		"--file", filepath.Join(t.TempDir(), "changes"))
	require.NoError(t, subscriber.Start())
	t.Cleanup(func() { _ = subscriber.Wait() })
	waitForCondition(t, primary, "SELECT count(flush_lsn) = 1 FROM pg_stat_replication")
	d.Apply(d.NewWinner(storetest.Put("key", "value")))

	setStandbyNames(t, primary, "ANY 1 (*)")
	waitForNotReady(t, d.Backends[0], "0 physical standbys have flushed")
	require.ErrorIs(t, enqueueQuery(d.Backends[0]), txn.ErrUnavailable)
}

// pg_receivewal flushes the WAL and releases commits like a standby, but cannot be promoted.
func TestWALArchiverConfirmsNothing(t *testing.T) {
	t.Parallel()
	servers := startWithoutStandbys(t)
	primary, standby := servers.GetPrimary(), servers.GetStandbys()[0]
	d := storetest.NewDriver(t, openGateways(t, createSchemaOnPrimary(t, servers), 1))
	receiver := newProgram(t, primary, "pg_receivewal", "--directory", t.TempDir(), "--synchronous")
	receiver.Env = append(receiver.Environ(), "PGAPPNAME=receiver")
	require.NoError(t, receiver.Start())
	t.Cleanup(func() { _ = receiver.Wait() })
	const isConnected = "SELECT count(flush_lsn) = 1 FROM pg_stat_replication WHERE application_name = '%s'"
	waitForCondition(t, primary, fmt.Sprintf(isConnected, "receiver"))

	for _, names := range []string{"ANY 1 (*)", "FIRST 1 (receiver, " + standby.Name + ")"} {
		setStandbyNames(t, primary, names)
		waitForNotReady(t, d.Backends[0], fmt.Sprintf("0 physical standbys have flushed it, but %s = '%s'",
			standbySetting, names))
		require.ErrorIs(t, enqueueQuery(d.Backends[0]), txn.ErrUnavailable)
	}
	require.NoError(t, standby.Start(t.Context()))
	waitForReady(t, d.Backends[0])
	d.Apply(d.NewWinner(storetest.Put("key", "value")))

	setStandbyNames(t, primary, "ANY 2 (*)")
	waitForNotReady(t, d.Backends[0], "1 physical standbys have flushed")
	require.ErrorIs(t, enqueueQuery(d.Backends[0]), txn.ErrUnavailable)
}

// A standby with more WAL of the old timeline cannot follow the new one, but reports its old position.
func TestStandbyOnOldTimelineConfirmsNothing(t *testing.T) {
	t.Parallel()
	// The standby stays connected between its attempts, which PostgreSQL makes at this interval.
	servers := pgtest.StartCluster(t, "wal_retrieve_retry_interval=1s")
	primary, promoted, diverged := servers.GetPrimary(), servers.GetStandbys()[0], servers.GetStandbys()[1]
	writeWAL := func(byteCount int, standby *pgcluster.Server) {
		var lsn string
		require.NoError(t, primary.Query(t.Context(),
			fmt.Sprintf("SELECT pg_logical_emit_message(true, 'test', repeat('x', %d))::text", byteCount), &lsn))
		waitForCondition(t, standby, fmt.Sprintf("SELECT pg_last_wal_replay_lsn() >= '%s'", lsn))
	}
	// Both timelines must end in the same WAL segment.
	execute(t, primary, "SELECT pg_switch_wal()")
	writeWAL(1, promoted)
	promoted.Kill()
	writeWAL(8<<20, diverged)
	primary.Kill()
	require.NoError(t, promoted.Start(t.Context()))
	require.NoError(t, servers.PromoteUnchecked(t.Context(), promoted))
	require.NoError(t, diverged.FollowPrimary(t.Context()))
	waitForCondition(t, promoted, "SELECT flush_lsn > pg_current_wal_lsn() FROM pg_stat_replication")

	hosts, err := parseURL(promoted.GetURL(), "test")
	require.NoError(t, err)
	s := (&database{hosts: hosts, schema: DefaultSchema}).newSession()
	defer s.close()
	require.NoError(t, s.connect(t.Context(), 0, storetest.Timeout))
	// The result must not depend on whether that standby ends PostgreSQL's own wait.
	_, err = s.connection.Exec(t.Context(), "SET synchronous_commit = local")
	require.NoError(t, err)
	confirmCommit := func() error { return s.commitConfirmed(t.Context(), func(*pgx.Batch) {}) }
	require.ErrorContains(t, confirmCommit(), "0 physical standbys have flushed")

	require.NoError(t, diverged.Rebuild(t.Context()))
	require.Eventually(t, func() bool { return confirmCommit() == nil }, storetest.Timeout, retryDelay)
}

// Without pg_read_all_stats, a gateway cannot read the state of a WAL sender.
func TestBackupToolWithOwnNameIsNoStandby(t *testing.T) {
	t.Parallel()
	servers := startWithoutStandbys(t)
	primary := servers.GetPrimary()
	config := createRole(t, primary, newPrimaryConfig(servers))
	d := storetest.NewDriver(t, openGateways(t, config, 1))
	startProgram := func(name string, arguments ...string) {
		program := newProgram(t, primary, name, arguments...)
		program.Env = append(program.Environ(), "PGAPPNAME=backup_tool")
		require.NoError(t, program.Start())
		t.Cleanup(func() { _ = program.Wait() })
		waitForCondition(t, primary, "SELECT count(*) = 1 FROM pg_stat_replication WHERE state = 'streaming'")
	}

	startProgram("pg_basebackup", "--pgdata", t.TempDir(), "--checkpoint=fast", "--max-rate=32k")
	require.NoError(t, enqueueQuery(d.Backends[0]))
	execute(t, primary, "SELECT pg_terminate_backend(pid) FROM pg_stat_replication")
	waitForCondition(t, primary, "SELECT NOT EXISTS (SELECT FROM pg_stat_replication)")

	// This one cannot be told from a standby until the role has the privilege.
	startProgram("pg_receivewal", "--directory", t.TempDir())
	waitForNotReady(t, d.Backends[0], `GRANT pg_read_all_stats TO "game"`)
	execute(t, primary, "GRANT pg_read_all_stats TO game")
	waitForReady(t, d.Backends[0])
	waitForReady(t, openGateway(t, config, "restarted"))
}
