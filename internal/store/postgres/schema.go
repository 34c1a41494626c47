package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"text/template"

	"github.com/jackc/pgx/v5"
)

const (
	schemaVersion    = 1
	minServerVersion = 150000
)

//go:embed schema.sql
var schemaTemplate string

// tableOptionStatements sets the options that a schema of the first release lacks. No statement of
// a gateway depends on them, so they are no part of schemaVersion.
//
//go:embed table_options.sql
var tableOptionStatements string

// addedStatements create what a schema of an earlier release lacks.
//
//go:embed added_relations.sql
var addedStatements string

// formatSchema returns the statements that create the tables and functions.
func formatSchema() (string, error) {
	var statements strings.Builder
	err := template.Must(template.New("schema").Parse(schemaTemplate)).Execute(&statements, []int{0, 1, 2, 3})
	return statements.String(), err
}

// errIncompatible marks a database that retries cannot make usable.
var errIncompatible = errors.New("cannot use this PostgreSQL database")

// checkServer refuses a server that is too old or whose settings can lose commits.
func (s *session) checkServer(ctx context.Context) error {
	var settings durability
	var serverVersion int
	var synchronousCommit string
	batch := &pgx.Batch{}
	settings.queueQuery(batch)
	batch.Queue(`SELECT current_setting('server_version_num')::integer, reset_val
		FROM pg_settings WHERE name = 'synchronous_commit'`).QueryRow(scanInto(&serverVersion, &synchronousCommit))
	if err := s.send(ctx, batch); err != nil {
		return err
	}
	if serverVersion < minServerVersion {
		return fmt.Errorf("%w: server_version_num is %d, minimum is %d", errIncompatible,
			serverVersion, minServerVersion)
	}
	if synchronousCommit == "off" ||
		(settings.standbyNames != "" && synchronousCommit != "on" && synchronousCommit != "remote_apply") {
		return fmt.Errorf("%w: synchronous_commit is %s, which can lose acknowledged commits; set it to on for the "+
			"server or for this role",
			errIncompatible, synchronousCommit)
	}
	return s.database.checkDurability(&settings)
}

func (d *database) getSchemaLockName() string { return "seqkv " + d.schema }

// changeSchema runs change in a transaction that excludes other calls for the same schema. Its
// commit is asynchronous, like an append: the next confirmed transaction covers it.
func (s *session) changeSchema(ctx context.Context, change func(pgx.Tx) error) error {
	return pgx.BeginFunc(ctx, s.connection, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, `SELECT set_config('synchronous_commit', 'off', true),
			pg_advisory_xact_lock(hashtext($1))`, s.database.getSchemaLockName())
		if err != nil {
			return err
		}
		return change(transaction)
	})
}

// hasTablesQuery reports whether the schema $1 has the tables of a cluster.
const hasTablesQuery = `SELECT EXISTS (SELECT FROM pg_tables WHERE schemaname = $1 AND tablename = 'control')`

func (s *session) hasTables(ctx context.Context) (hasTables bool, err error) {
	err = s.connection.QueryRow(ctx, hasTablesQuery, s.database.schema).Scan(&hasTables)
	return hasTables, err
}

// addRelations creates what a schema of an earlier release lacks.
func (s *session) addRelations(ctx context.Context) error {
	return s.changeSchema(ctx, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, addedStatements)
		return err
	})
}

// readControl checks the schema version and returns the cluster ID.
func (d *database) readControl(ctx context.Context, connection *pgx.Conn) (clusterID string, err error) {
	var version int
	if err := connection.QueryRow(ctx, `SELECT schema_version FROM control`).Scan(&version); err != nil {
		return "", err
	}
	if version != schemaVersion {
		return "", fmt.Errorf("%w: schema %q has version %d, this release supports version %d", errIncompatible,
			d.schema, version, schemaVersion)
	}
	var requiresStandby bool
	err = connection.QueryRow(ctx, `SELECT cluster_id, requires_standby FROM control`).Scan(&clusterID,
		&requiresStandby)
	if requiresStandby {
		d.requiresStandby.Store(true)
	}
	return clusterID, err
}
