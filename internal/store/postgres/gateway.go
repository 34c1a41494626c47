// Package postgres implements store.Backend as a stateless gateway to PostgreSQL.
//
// The queue, the batches and the lease are records of one append-only log. Appends are short,
// asynchronous transactions (append.go, update.go). A round reads the new records and commits
// synchronously, in one round trip (round.go). Nothing is acknowledged, drained, followed or read
// before the standbys have flushed a round that saw it (confirm.go). A server that lacks a confirmed
// record is marked, and no gateway uses it until an operator accepts the loss (loss.go, evidence.go).
//
// A batch is committed once its record is in the log. Every gateway expands the batches into an
// in-memory overlay (overlay.go). One gateway writes batches older than txn.SnapshotAge to the rows
// and outcomes tables, on several connections (flush.go). A read at any recent snapshot is the
// overlay laid over those tables (read.go). A new gateway rebuilds its overlay from the log.
package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"

	"github.com/seqkv/seqkv/internal/flow"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// DefaultSchema is the default of Config.Schema.
	DefaultSchema      = "seqkv"
	defaultMemoryBytes = 4 << 30
	// openTimeout is how long Open retries while the database is unreachable.
	openTimeout = 30 * time.Second
	retryDelay  = 50 * time.Millisecond
	logInterval = 5 * time.Second
)

var schemaPattern = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)

// Config describes one gateway.
type Config struct {
	// URL is a PostgreSQL connection string. It may list the standbys too.
	URL string
	// Schema holds the tables of one cluster.
	Schema string
	// Name is unique among the gateways, and Address is where nodes reach this one.
	Name, Address string
	// MemoryBytes is the memory budget. Half of it limits the batches that are not flushed yet.
	MemoryBytes int64
	// LeaseDuration and OutcomeRetention are passed on in each view.
	LeaseDuration, OutcomeRetention time.Duration
	// FeedRetention is how long the log is kept for change feeds, up to maxFeedBytes. Zero keeps none.
	FeedRetention time.Duration
	// IgnoredSettings is a subset of IgnorableSettings.
	IgnoredSettings []string
	// AcceptLostCommits is a cluster ID. If the schema has that ID, Open gives up the commits that the
	// database has lost, and continues as a new cluster. Otherwise it has no effect.
	AcceptLostCommits string
	// FetchClusterID, if set, returns the cluster ID of the store process at address, or "" if none answers.
	FetchClusterID func(ctx context.Context, address string) string
	// WallClock defaults to time.Now. It sets cluster time only if no other gateway is running.
	WallClock func() time.Time

	// timing is replaced by tests.
	timing timing
}

// timing sets when batches move from the log to the tables.
type timing struct {
	// segmentDuration is the age at which a segment takes no further batch.
	segmentDuration time.Duration
	// flushDelay is the age of the last batch of a segment at which it is flushed. It must be at
	// least segmentDuration.
	flushDelay time.Duration
	// rotationInterval is the lifetime of the active log table, and the least time for which a
	// record stays in the log.
	rotationInterval time.Duration
	// stallTimeout is how long a flush may be overdue, without progress, before no gateway is ready.
	stallTimeout time.Duration
}

var defaultTiming = timing{
	segmentDuration: time.Second, flushDelay: txn.SnapshotAge, rotationInterval: 4 * time.Second,
	stallTimeout: 10 * time.Second,
}

// Gateway is one store process on PostgreSQL. It is safe for concurrent use.
type Gateway struct {
	config    Config
	database  *database
	clusterID string
	clock     clustertime.Clock

	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup
	failureLog rate.Sometimes

	cpuMeter   flow.CPUMeter
	fetchMeter flow.QueueMeter

	entries     waitQueue[pendingEntry]
	batches     waitQueue[pendingBatch]
	unconfirmed unconfirmedAppends
	rounds      roundRequests
	fetchQueue  chan *fetchJob
	// leaseSession holds the session of Update while it is not in use.
	leaseSession chan *session
	// maintenanceSession does so for useMaintenanceSession.
	maintenanceSession chan *session
	// logReadSlots has an element for each fetch of old log records.
	logReadSlots chan struct{}
	backupCount  atomic.Int32
	// evidenceSlot has an element while verifyEvidence has a connection.
	evidenceSlot chan struct{}
	// feedCount counts the open change feeds. readLogBytes is the size of all records that rounds have read.
	feedCount    atomic.Int32
	readLogBytes atomic.Int64
	// heartbeatLatency is this gateway's pb.Member.HeartbeatLatency.
	heartbeatLatency atomic.Int64
	// deletedRowCount is its pb.Member.DeletedRowCount.
	deletedRowCount atomic.Uint64
	// releasedPosition is the last record that an erasure has taken from the change feeds.
	releasedPosition atomic.Int64

	// head is the newest confirmed record, and replica has the log up to it or is catching up.
	head       atomic.Pointer[logRecord]
	replica    atomic.Pointer[replica]
	membership atomic.Pointer[membership]
	// newestConfirmed is head, or a later record that Update has confirmed.
	newestConfirmed atomic.Pointer[confirmedRecord]
	// markedStartTime identifies the last run of a server that this gateway has used and then found marked.
	markedStartTime atomic.Int64
	// lastChange is the last head with which an outcome or a version was confirmed, or nil. lastDecision follows it,
	// except for expiries while hasHadClient is false.
	lastChange, lastDecision atomic.Pointer[pb.ConfirmedRecord]
	hasHadClient             atomic.Bool
	// serverRuns are those of the last server that had newestConfirmed.
	serverRuns atomic.Pointer[[]serverRun]
	// Each of these has the result of the last attempt.
	roundError, appendError, heartbeatError, flushError lastError
	isShuttingDown                                      atomic.Bool

	entriesAdded, batchesAdded, batchApplied, viewChanged, heartbeatSent signal
	heartbeatRequested                                                   chan struct{}
}

var _ store.Backend = (*Gateway)(nil)

// Open checks the server's settings and starts the gateway. The schema must come from Initialize.
// ctx bounds only the start. No error or log line of a gateway has the password.
func Open(ctx context.Context, config Config) (*Gateway, error) {
	config.Schema = cmp.Or(config.Schema, DefaultSchema)
	config.MemoryBytes = cmp.Or(config.MemoryBytes, defaultMemoryBytes)
	config.timing = cmp.Or(config.timing, defaultTiming)
	config.timing.stallTimeout = cmp.Or(config.timing.stallTimeout, defaultTiming.stallTimeout)
	if config.WallClock == nil {
		config.WallClock = time.Now
	}
	d, err := newDatabase(config, "seqkv "+config.Name)
	if err != nil {
		return nil, err
	}
	g := &Gateway{
		config:     config,
		database:   d,
		failureLog: rate.Sometimes{Interval: logInterval},
		entries:    waitQueue[pendingEntry]{wake: make(chan struct{}, 1)},
		batches:    waitQueue[pendingBatch]{wake: make(chan struct{}, 1)},
		rounds:     roundRequests{barrier: newBarrier(), wake: make(chan struct{}, 1)},
		fetchQueue: make(chan *fetchJob, maxQueuedFetches), leaseSession: make(chan *session, 1),
		heartbeatRequested: make(chan struct{}, 1), maintenanceSession: make(chan *session, 1),
		logReadSlots: make(chan struct{}, maxConcurrentLogReads), evidenceSlot: make(chan struct{}, 1),
	}
	if err := d.retryOnPrimary(ctx, g.loadCluster); err != nil {
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancelCause(context.Background())
	g.leaseSession <- g.database.newSession()
	g.maintenanceSession <- g.database.newSession()
	g.membership.Store(&membership{})
	g.appendError.set(errNoAppend)
	for _, run := range []func(){
		g.runRounds, g.runEntryAppender, g.runBatchAppender, g.runListener, g.runApplier, g.runKeyOrderer,
		g.runHeartbeats, g.runFlusher, g.runLogCleaner, g.runTableUpgrade, g.runHostComparison, g.runAddressChecks,
	} {
		g.goroutines.Go(run)
	}
	for range fetchSessionCount {
		g.goroutines.Go(g.runFetcher)
	}
	return g, nil
}

func newDatabase(config Config, applicationName string) (*database, error) {
	config.Schema = cmp.Or(config.Schema, DefaultSchema)
	if !schemaPattern.MatchString(config.Schema) {
		return nil, txn.ErrInvalidArgument.Withf("PostgreSQL schema is %.80q, expected a match of %s",
			config.Schema, schemaPattern)
	}
	for _, name := range config.IgnoredSettings {
		if !slices.Contains(IgnorableSettings, name) {
			return nil, txn.ErrInvalidArgument.Withf("ignored PostgreSQL setting is %.80q, expected one of %q",
				name, IgnorableSettings)
		}
	}
	hosts, err := parseURL(config.URL, applicationName)
	if err != nil {
		return nil, txn.ErrInvalidArgument.Withf("%w", err)
	}
	return &database{hosts: hosts, schema: config.Schema, ignoredSettings: config.IgnoredSettings}, nil
}

// retryOnPrimary calls run on each host that accepts writes in turn, until it succeeds, fails permanently or openTimeout ends.
func (d *database) retryOnPrimary(ctx context.Context, run func(context.Context, *session) error) error {
	s := d.newSession()
	defer s.close()
	deadline, failureLog := time.Now().Add(openTimeout), rate.Sometimes{Interval: logInterval}
	for attempt := 0; ; attempt++ {
		err := s.findPrimary(ctx, attempt)
		if err == nil {
			runContext, cancel := context.WithTimeout(ctx, openTimeout/2)
			err = run(runContext, s)
			cancel()
		}
		// The classes are authorization, unknown database, and access rule or syntax.
		if err == nil || errors.Is(err, errIncompatible) || errors.Is(err, errLostCommits) ||
			hasErrorClass(err, "28", "3D", "42") {
			return err
		}
		if time.Now().After(deadline) {
			return txn.ErrUnavailable.Withf("PostgreSQL confirmed no commit within %s: %w", openTimeout, err)
		}
		failureLog.Do(func() { slog.Warn("waiting for PostgreSQL", "error", err) })
		if !wakeup.Sleep(ctx, retryDelay) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

func (g *Gateway) loadCluster(ctx context.Context, s *session) error {
	hasTables, err := s.hasTables(ctx)
	if err != nil {
		return err
	} else if !hasTables {
		// The error is not final, because another host may have the schema, or the address may move.
		return fmt.Errorf("schema %q has no cluster; make the URL lead to the server that has it, "+
			"or start a new, empty one with 'seqkv init --backend postgres'", g.config.Schema)
	}
	if err := s.checkServer(ctx); err != nil {
		return err
	}
	if err := s.addRelations(ctx); err != nil {
		return err
	}
	if g.clusterID, err = g.database.readControl(ctx, s.connection); err != nil {
		return err
	}
	if g.clusterID == g.config.AcceptLostCommits {
		if g.clusterID, err = g.acceptLostCommits(ctx, s); err != nil {
			return err
		}
	}
	if err := g.compareHostsAtStart(ctx, s); err != nil {
		return err
	}
	g.database.setPrimary(s.server)
	var head *logRecord
	var runs []serverRun
	if err := s.runConfirmed(ctx, roundTimeout, func(batch *pgx.Batch) {
		queueHeadQuery(batch, &head)
		batch.Queue(registerRunStatement)
		batch.Queue(serverRunsQuery).QueryRow(scanInto(&runs))
	}); hasErrorClass(err, lostCommitsCode) {
		// Only a confirmation shows that this server is the primary, and not a deposed one.
		return g.describeLoss(s.runConfirmed(ctx, roundTimeout, func(*pgx.Batch) {}))
	} else if err != nil {
		return err
	}
	current, err := s.loadReplica(ctx)
	if err != nil {
		return err
	}
	g.noteConfirmed(s, head)
	g.head.Store(head)
	g.serverRuns.Store(&runs)
	g.replica.Store(current)
	g.clock.ObservePosition(clustertime.GetPosition(head.state))
	g.clock.Observe(head.time)
	return g.startClock(ctx, s)
}

// GetClusterID returns the ID that the schema got when it was created.
func (g *Gateway) GetClusterID() string { return g.clusterID }

// Context ends when the gateway is closed or has stopped for good, with the reason as its cause:
// a committed record cannot be decoded, or the database has lost confirmed commits.
func (g *Gateway) Context() context.Context { return g.ctx }

// Now implements store.Log.
func (g *Gateway) Now() int64 { return g.clock.Now() }

// ReadClock implements store.Log.
func (g *Gateway) ReadClock() clustertime.Reading { return g.clock.Read() }

// MeasureQueues implements store.Backend. All gateways have the same work, apart from that of their own nodes.
func (g *Gateway) MeasureQueues() flow.Delays {
	defer g.cpuMeter.StartProbe()
	delays := flow.Delays{flow.Log: g.entries.meter.GetDelay(), flow.ClusterCPU: g.cpuMeter.GetDelay()}
	// Concurrent departures may reach the meter out of order.
	if len(g.fetchQueue) > 0 {
		delays[flow.Tables] = g.fetchMeter.GetDelay()
	}
	return delays
}

func (g *Gateway) getStopError() error {
	return txn.ErrUnavailable.Withf("gateway has stopped: %v", context.Cause(g.ctx))
}

// PrepareShutdown implements store.Backend. It tells the other gateways, one of which takes over
// the flush.
func (g *Gateway) PrepareShutdown(context.Context) error {
	g.isShuttingDown.Store(true)
	wakeup.Notify(g.heartbeatRequested)
	return nil
}

// Close implements store.Backend.
func (g *Gateway) Close() error {
	g.cancel(errors.New("closed"))
	g.goroutines.Wait()
	g.unconfirmed.failAll(g.getStopError())
	for _, sessions := range []chan *session{g.leaseSession, g.maintenanceSession} {
		s := <-sessions
		s.close()
		sessions <- s
	}
	return nil
}

// stop ends the gateway because continuing could give a wrong answer.
func (g *Gateway) stop(err error) {
	slog.Error("gateway stops", "error", err)
	g.cancel(err)
}

func (g *Gateway) logFailure(message string, err error) {
	if !errors.Is(err, context.Canceled) {
		g.failureLog.Do(func() { slog.Warn(message, "error", err) })
	}
}

// wrapUnavailable classifies an error of the database. It promises nothing about the effect.
func wrapUnavailable(err error) error {
	if err == nil {
		return nil
	}
	return txn.ErrUnavailable.Withf("PostgreSQL: %s", err.Error())
}
