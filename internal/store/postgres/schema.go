package postgres

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"strings"
	"text/template"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

const (
	schemaVersion    = 1
	minServerVersion = 150000
	// memberSearchDuration covers several of the attempts that a node without a store makes to connect.
	memberSearchDuration = time.Second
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

// checkSchemaCreation returns nil if the server of s has the cluster's tables, or if every other host has shown that it
// lacks them too and no process expects a cluster here. A server that has lost its disk must not start a second cluster.
func (g *Gateway) checkSchemaCreation(ctx context.Context, s *session) error {
	d := s.database
	var hasTables bool
	if err := s.connection.QueryRow(ctx, hasTablesQuery, d.schema).Scan(&hasTables); err != nil || hasTables {
		return err
	}
	for index, host := range d.hosts {
		if index == s.server.hostIndex {
			continue
		}
		if err := d.checkHostIsEmpty(ctx, host); err != nil {
			// The cause is not wrapped, because no error of another host is final.
			return fmt.Errorf("schema %q is absent, and is created only if all hosts of the URL answer and lack it; "+
				"host %s, port %d: %s", d.schema, host.Host, host.Port, err.Error())
		}
	}
	if g.clusterMember == nil && g.config.FindClusterMember != nil {
		searchContext, cancel := context.WithTimeout(ctx, memberSearchDuration)
		defer cancel()
		g.clusterMember = g.config.FindClusterMember(searchContext)
	}
	// The error is not final, because another gateway may just have created the schema, or the address may move.
	if member := g.clusterMember; member != nil {
		return fmt.Errorf("schema %q is absent, but process %q expects cluster %q at this gateway; make the URL lead "+
			"to a server that has the schema, or start a new cluster: stop the processes of the old one and restart "+
			"the gateway, or pass --postgres-accept-lost-commits %[3]q", d.schema, member.Name, member.ClusterId)
	}
	return nil
}

// checkHostIsEmpty returns nil if host, which may be a standby, lacks the cluster's tables.
func (d *database) checkHostIsEmpty(ctx context.Context, host *pgx.ConnConfig) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	host = host.Copy()
	host.ValidateConnect = nil
	connection, err := pgx.ConnectConfig(ctx, host)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	var hasTables bool
	if err := connection.QueryRow(ctx, hasTablesQuery, d.schema).Scan(&hasTables); err != nil || !hasTables {
		return err
	}
	return errors.New("it has the schema")
}

// createSchema creates the tables of a new cluster, unless they exist.
func (s *session) createSchema(ctx context.Context) error {
	d := s.database
	return s.changeSchema(ctx, func(transaction pgx.Tx) error {
		var hasSchema, hasTables bool
		err := transaction.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1), (`+
			hasTablesQuery+`)`, d.schema).Scan(&hasSchema, &hasTables)
		if err != nil {
			return err
		}
		if hasTables {
			_, err = transaction.Exec(ctx, addedStatements)
			return err
		}
		statements, err := formatSchema()
		if err != nil {
			return err
		}
		if !hasSchema {
			statements = "CREATE SCHEMA " + pgx.Identifier{d.schema}.Sanitize() + ";" + statements
		}
		if _, err := transaction.Exec(ctx, statements+tableOptionStatements+addedStatements); err != nil {
			return err
		}
		batch := &pgx.Batch{}
		batch.Queue(`INSERT INTO control VALUES ($1, $2, false)`, schemaVersion, uuid.NewString())
		batch.Queue(`INSERT INTO log_0 VALUES (1, 0, 0, 0, 0, 0, 0, false, $1, '')`,
			encodeLease(&pb.State{ClusterVersion: wire.MaxVersion}))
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
