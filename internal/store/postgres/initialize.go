package postgres

import (
	"context"
	"errors"
	"fmt"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/wire"
)

// Initialize creates the schema of a new cluster, and reports whether it was absent. It uses only the URL, Schema and
// IgnoredSettings of config. No gateway does this, because it cannot tell its first start from a server that has lost its disk.
func Initialize(ctx context.Context, config Config) (isNew bool, err error) {
	d, err := newDatabase(config, "seqkv init")
	if err != nil {
		return false, err
	}
	err = d.retryOnPrimary(ctx, func(ctx context.Context, s *session) error {
		if hasTables, err := s.hasTables(ctx); err != nil || (hasTables && !isNew) {
			return err
		} else if !hasTables {
			if err := s.checkOtherHostsAreEmpty(ctx); err != nil {
				return err
			}
			if err := s.checkServer(ctx); err != nil {
				return err
			}
			if isNew, err = s.createSchema(ctx); err != nil {
				return err
			}
		}
		d.setPrimary(s.server)
		return s.runConfirmed(ctx, roundTimeout, func(*pgx.Batch) {})
	})
	return isNew, err
}

// checkOtherHostsAreEmpty returns nil if every other host of the URL has shown that it lacks the cluster's tables.
func (s *session) checkOtherHostsAreEmpty(ctx context.Context) error {
	d := s.database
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

// createSchema creates the tables of a new cluster, and reports whether they were absent.
func (s *session) createSchema(ctx context.Context) (isNew bool, err error) {
	d := s.database
	err = s.changeSchema(ctx, func(transaction pgx.Tx) error {
		var hasSchema bool
		err := transaction.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_namespace WHERE nspname = $1), NOT (`+
			hasTablesQuery+`)`, d.schema).Scan(&hasSchema, &isNew)
		if err != nil || !isNew {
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
	return isNew, err
}
