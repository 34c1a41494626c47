package postgres

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	connectTimeout = 2 * time.Second
	closeTimeout   = 100 * time.Millisecond
)

// sessionSettings are set on each connection, where the server has them, so that neither a role's
// defaults nor a reload changes them.
var sessionSettings = map[string]string{
	"synchronous_commit": "on",
	// Each statement after an advisory lock needs a new snapshot.
	"default_transaction_isolation": "read committed",
	"statement_timeout":             "0",
	"lock_timeout":                  "0",
	"idle_session_timeout":          "0",
	"transaction_timeout":           "0",
	// These release the locks of a gateway that is paused or cut off.
	"idle_in_transaction_session_timeout": "10s",
	"tcp_user_timeout":                    "10s",
	"tcp_keepalives_idle":                 "5s",
	"tcp_keepalives_interval":             "1s",
	// Every statement on a large table uses its index, whatever the statistics say.
	"plan_cache_mode":                 "force_generic_plan",
	"enable_seqscan":                  "off",
	"enable_bitmapscan":               "off",
	"enable_hashjoin":                 "off",
	"enable_mergejoin":                "off",
	"max_parallel_workers_per_gather": "0",
	"jit":                             "off",
	"work_mem":                        "32MB",
}

var errServerChanged = errors.New("server has restarted or changed, and has not confirmed a commit yet")

// server identifies one run of one PostgreSQL server.
type server struct {
	hostIndex int
	startTime int64
}

// database is what the connections of one gateway share.
type database struct {
	// hosts has one configuration per host of the URL.
	hosts           []*pgx.ConnConfig
	schema          string
	ignoredSettings []string
	requiresStandby atomic.Bool
	// primary is the server that confirmed the last round. All other sessions use only that one.
	primary atomic.Pointer[primary]
}

type primary struct {
	server
	// ctx ends when another server becomes the primary.
	ctx    context.Context
	cancel context.CancelFunc
}

// setPrimary must not be called concurrently.
func (d *database) setPrimary(confirmed server) {
	previous := d.primary.Load()
	if previous != nil && previous.server == confirmed {
		return
	}
	next := &primary{server: confirmed}
	next.ctx, next.cancel = context.WithCancel(context.Background())
	d.primary.Store(next)
	if previous != nil {
		previous.cancel()
	}
}

// limitContext returns a context that also ends after timeout or when the primary changes, because
// a server that is deposed or cut off never answers.
func (d *database) limitContext(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	stop := context.AfterFunc(d.primary.Load().ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// parseURL returns one configuration per host. Its errors do not quote url, which may have a password.
func parseURL(url, applicationName string) ([]*pgx.ConnConfig, error) {
	errInvalid := errors.New("PostgreSQL URL is invalid or names an unreadable file; expected " +
		"postgres://user:password@host:port,host:port/database?option=value, with special characters percent-encoded")
	parsed, err := pgx.ParseConfig(url)
	if err != nil || strings.Contains(parsed.Database, "@") {
		return nil, errInvalid
	}
	parsed.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	parsed.DefaultQueryExecMode = pgx.QueryExecModeCacheStatement
	parsed.RuntimeParams["application_name"] = applicationName
	parsed.DialFunc = limitDial(parsed.DialFunc)
	var hosts []*pgx.ConnConfig
	first := &pgconn.FallbackConfig{Host: parsed.Host, Port: parsed.Port, TLSConfig: parsed.TLSConfig}
	for _, attempt := range append([]*pgconn.FallbackConfig{first}, parsed.Fallbacks...) {
		// An unescaped "@" in the password moves its rest into the host, which errors quote.
		if strings.Contains(attempt.Host, "@") {
			return nil, errInvalid
		}
		// sslmode=prefer and sslmode=allow make two attempts per host.
		if index := slices.IndexFunc(hosts, func(c *pgx.ConnConfig) bool {
			return c.Host == attempt.Host && c.Port == attempt.Port
		}); index >= 0 {
			hosts[index].Fallbacks = append(hosts[index].Fallbacks, attempt)
			continue
		}
		host := parsed.Copy()
		host.Host, host.Port, host.TLSConfig, host.Fallbacks = attempt.Host, attempt.Port, attempt.TLSConfig, nil
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// session is one connection, opened on demand and closed by any error. It is not safe for
// concurrent use.
type session struct {
	database   *database
	connection *pgx.Conn
	server     server
	// attempt is the one that followPrimary last gave up waiting for, or nil.
	attempt *connectAttempt
}

func (d *database) newSession() *session { return &session{database: d} }

func (s *session) close() {
	if s.attempt != nil {
		s.attempt.discard()
		s.attempt = nil
	}
	if s.connection != nil {
		ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
		defer cancel()
		_ = s.connection.Close(ctx)
		s.connection = nil
	}
}

func (s *session) connect(ctx context.Context, hostIndex int, timeout time.Duration) error {
	s.close()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	connection, err := pgx.ConnectConfig(ctx, s.database.hosts[hostIndex])
	if err != nil {
		return err
	}
	s.connection, s.server.hostIndex = connection, hostIndex
	names, values := []string{"search_path"}, []string{pgx.Identifier{s.database.schema}.Sanitize()}
	for name, value := range sessionSettings {
		names, values = append(names, name), append(values, value)
	}
	err = connection.QueryRow(ctx,
		`SELECT (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint, count(set_config(name, value, false))
		FROM unnest($1::text[], $2::text[]) AS setting (name, value) WHERE current_setting(name, true) IS NOT NULL`,
		names, values).Scan(&s.server.startTime, nil)
	if err != nil {
		s.close()
	}
	return err
}

// findPrimary connects to the first host, counting from firstIndex, that accepts writes. It dials all hosts at once,
// so that the silent ones share one connectTimeout.
func (s *session) findPrimary(ctx context.Context, firstIndex int) (err error) {
	s.close()
	attempts := make([]*connectAttempt, len(s.database.hosts))
	for hostIndex := range attempts {
		attempts[hostIndex] = s.database.startAttempt(ctx, hostIndex, connectTimeout)
	}
	defer func() {
		for _, attempt := range attempts {
			attempt.discard()
		}
	}()
	hasWaitedForTimeout := false
	for offset := range attempts {
		hostIndex := (firstIndex + offset) % len(attempts)
		attempt := attempts[hostIndex]
		<-attempt.done
		hostErr := attempt.moveConnectionTo(s)
		if hostErr != nil && hasWaitedForTimeout && !attempt.hasTimedOut {
			// The host may have been promoted during that wait.
			hostErr = s.connect(ctx, hostIndex, connectTimeout)
		}
		if hostErr == nil {
			return nil
		}
		hasWaitedForTimeout = hasWaitedForTimeout || attempt.hasTimedOut
		err = errors.Join(err, hostErr)
	}
	return err
}

// followPrimary makes sure that s is connected to the server that confirmed the last round.
func (s *session) followPrimary(ctx context.Context) error {
	expected := s.database.primary.Load()
	if s.connection != nil && s.server == expected.server {
		return nil
	}
	if err := s.awaitConnection(ctx, expected); err != nil {
		return err
	}
	if s.server != expected.server {
		s.close()
		return errServerChanged
	}
	return nil
}

// send runs batch in one round trip on the open connection.
func (s *session) send(ctx context.Context, batch *pgx.Batch) error {
	err := s.connection.SendBatch(ctx, batch).Close()
	if err != nil {
		s.close()
	}
	return err
}

// scanInto returns a callback for pgx.QueuedQuery.QueryRow.
func scanInto(destinations ...any) func(pgx.Row) error {
	return func(row pgx.Row) error { return row.Scan(destinations...) }
}

// hasErrorClass reports whether err has a server error whose SQLSTATE starts with one of prefixes.
func hasErrorClass(err error, prefixes ...string) bool {
	serverError, ok := errors.AsType[*pgconn.PgError](err)
	return ok &&
		slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(serverError.Code, prefix) })
}
