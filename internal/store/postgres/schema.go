package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/template"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	schemaVersion    = 1
	minServerVersion = 150000

	standbySetting = "synchronous_standby_names"
)

// IgnorableSettings are the settings whose check Config.IgnoredSettings can turn off.
var IgnorableSettings = []string{"full_page_writes", standbySetting}

//go:embed schema.sql
var schemaTemplate string

// formatSchema returns the statements that create the tables and functions.
func formatSchema() (string, error) {
	var statements strings.Builder
	err := template.Must(template.New("schema").Parse(schemaTemplate)).Execute(&statements, []int{0, 1, 2, 3})
	return statements.String(), err
}

// errIncompatible marks a database that retries cannot make usable.
var errIncompatible = errors.New("cannot use this PostgreSQL database")

// durability is the server settings on which a confirmed commit depends.
type durability struct {
	fsync, fullPageWrites, standbyNames string
}

const durabilityQuery = `SELECT current_setting('fsync'), current_setting('full_page_writes'), current_setting('synchronous_standby_names')`

func (d *durability) scan(row pgx.Row) error {
	return row.Scan(&d.fsync, &d.fullPageWrites, &d.standbyNames)
}

// checkDurability returns an error that names a setting with which the server can lose commits.
func (d *database) checkDurability(settings durability) error {
	switch {
	case settings.fsync != "on":
		return fmt.Errorf("%w: fsync is off, so a power loss would lose acknowledged commits; set fsync = on", errIncompatible)
	case settings.fullPageWrites != "on" && !slices.Contains(d.ignoredSettings, "full_page_writes"):
		return fmt.Errorf("%w: full_page_writes is off, so a power loss could corrupt acknowledged commits; set it to on, "+
			"or pass --postgres-ignore-setting full_page_writes if the storage writes pages atomically", errIncompatible)
	case settings.standbyNames != "":
		d.requiresStandby.Store(true)
	case d.requiresStandby.Load() && !slices.Contains(d.ignoredSettings, standbySetting):
		return fmt.Errorf("%w: %s is empty although the server has or had a standby, so a failover would lose acknowledged commits; "+
			"set it, or pass --postgres-ignore-setting %[2]s if no standby will be promoted", errIncompatible, standbySetting)
	}
	return nil
}

// checkServer refuses a server that is too old or whose settings can lose commits.
func (d *database) checkServer(ctx context.Context, connection *pgx.Conn) error {
	var settings durability
	var serverVersion, replicaCount int
	var synchronousCommit string
	if err := settings.scan(connection.QueryRow(ctx, durabilityQuery)); err != nil {
		return err
	}
	err := connection.QueryRow(ctx, `SELECT current_setting('server_version_num')::integer,
		(SELECT count(*) FROM pg_stat_replication AS r WHERE state IS DISTINCT FROM 'backup'
		 AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE active_pid = r.pid AND slot_type = 'logical')),
		(SELECT reset_val FROM pg_settings WHERE name = 'synchronous_commit')`).Scan(&serverVersion, &replicaCount, &synchronousCommit)
	if err != nil {
		return err
	}
	if serverVersion < minServerVersion {
		return fmt.Errorf("%w: server_version_num is %d, minimum is %d", errIncompatible, serverVersion, minServerVersion)
	}
	if synchronousCommit == "off" || (settings.standbyNames != "" && synchronousCommit != "on" && synchronousCommit != "remote_apply") {
		return fmt.Errorf("%w: synchronous_commit is %s, which can lose acknowledged commits; set it to on for the server or for this role",
			errIncompatible, synchronousCommit)
	}
	if replicaCount > 0 {
		d.requiresStandby.Store(true)
	}
	return d.checkDurability(settings)
}

// createSchema creates the tables of a new cluster, unless they exist. Its commit is asynchronous,
// like an append: the first confirmed transaction covers it.
func (d *database) createSchema(ctx context.Context, connection *pgx.Conn) error {
	return pgx.BeginFunc(ctx, connection, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, `SELECT set_config('synchronous_commit', 'off', true), pg_advisory_xact_lock(hashtext($1))`, "seqkv "+d.schema)
		if err != nil {
			return err
		}
		var hasSchema, hasTables bool
		err = transaction.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1),
			EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'control')`, d.schema).Scan(&hasSchema, &hasTables)
		if err != nil || hasTables {
			return err
		}
		statements, err := formatSchema()
		if err != nil {
			return err
		}
		if !hasSchema {
			statements = "CREATE SCHEMA " + pgx.Identifier{d.schema}.Sanitize() + ";" + statements
		}
		if _, err := transaction.Exec(ctx, statements); err != nil {
			return err
		}
		batch := &pgx.Batch{}
		batch.Queue(`INSERT INTO control VALUES ($1, $2, false)`, schemaVersion, uuid.NewString())
		batch.Queue(`INSERT INTO log_0 VALUES (1, 0, 0, 0, 0, 0, 0, false, $1, '')`, encodeLease(&pb.State{ClusterVersion: wire.MaxVersion}))
		return transaction.SendBatch(ctx, batch).Close()
	})
}

// readControl checks the schema version and returns the cluster ID.
func (d *database) readControl(ctx context.Context, connection *pgx.Conn) (clusterID string, err error) {
	var version int
	if err := connection.QueryRow(ctx, `SELECT schema_version FROM control`).Scan(&version); err != nil {
		return "", err
	}
	if version != schemaVersion {
		return "", fmt.Errorf("%w: schema %q has version %d, this release supports version %d", errIncompatible, d.schema, version, schemaVersion)
	}
	var requiresStandby bool
	err = connection.QueryRow(ctx, `SELECT cluster_id, requires_standby FROM control`).Scan(&clusterID, &requiresStandby)
	if requiresStandby {
		d.requiresStandby.Store(true)
	}
	return clusterID, err
}
