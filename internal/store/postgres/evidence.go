package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// A gateway that restarts forgets what it has confirmed. Its clients and the other servers keep evidence of that.
// See journal/bugs/postgres-loss-without-witness.md.

// hostComparisonInterval is how often a running gateway asks the other hosts of the URL.
const hostComparisonInterval = 5 * time.Second

// noteDecision updates lastDecision if head, which s has confirmed, has more outcomes or versions than previous.
// Other records are no evidence, so that a cluster can return from a server on which it decided nothing. Nor is the
// version of an expiry, until a client can have seen it.
func (g *Gateway) noteDecision(s *session, previous *pb.State, head *logRecord) {
	hasOutcomes := store.GetCursor(head.state, 0) != store.GetCursor(previous, 0)
	if hasOutcomes || head.state.Version != previous.Version {
		g.lastChange.Store(&pb.ConfirmedRecord{
			Position: head.position, Token: head.token, ServerStartTime: s.server.startTime, Version: head.state.Version,
		})
	}
	if hasOutcomes || g.hasHadClient.Load() {
		g.lastDecision.Store(g.lastChange.Load())
	}
}

// preparePositionUpdate returns a function that queues the update of changed_position and confirmed_position, because
// the log does not show which records were confirmed. It must be called before the session selects its server, so that
// a deposed primary gets no position of its successor.
func (g *Gateway) preparePositionUpdate() func(*pgx.Batch) {
	change, decision, hasHadClient := g.lastChange.Load(), g.lastDecision.Load(), g.hasHadClient.Load()
	return func(batch *pgx.Batch) {
		batch.Queue(`SELECT setval('changed_position', $1) FROM changed_position WHERE last_value < $1`,
			change.GetPosition())
		// A client can also see an expiry that was confirmed before this gateway started.
		batch.Queue(`SELECT setval('confirmed_position', target) FROM confirmed_position,
			greatest($1::bigint, (SELECT last_value FROM changed_position WHERE $2)) AS target WHERE last_value < target`,
			decision.GetPosition(), hasHadClient)
	}
}

// convertRecord accepts nil, for which every log is sufficient.
func convertRecord(record *pb.ConfirmedRecord) *confirmedRecord {
	return &confirmedRecord{
		&logRecord{position: record.GetPosition(), token: record.GetToken(), state: &pb.State{Version: record.GetVersion()}},
		record.GetServerStartTime(),
	}
}

// CheckHello returns nil if the primary has what the sender of hello has received from any gateway. Otherwise it
// marks the server, which stops all gateways.
func (g *Gateway) CheckHello(hello *pb.Hello) error {
	// Only another gateway has an address.
	if hello.Address == "" {
		g.hasHadClient.Store(true)
	}
	if hello.ClusterId != g.clusterID {
		return nil
	}
	return wrapUnavailable(g.verifyEvidence(hello.Name, []*confirmedRecord{
		convertRecord(&pb.ConfirmedRecord{Version: hello.ConfirmedVersion}), convertRecord(hello.ConfirmedRecord),
	}))
}

// mayLackRecord returns false only if the log up to newestConfirmed has had known.
func (g *Gateway) mayLackRecord(known *confirmedRecord) bool {
	// The runs are loaded last, because they are stored before any record of their server.
	return g.newestConfirmed.Load().isBehind(known.logRecord) ||
		(known.position != 0 && !known.isContinuedBy(*g.serverRuns.Load()))
}

// verifyEvidence is checkEvidence on the primary. It needs a connection only if a round leaves a doubt.
func (g *Gateway) verifyEvidence(source string, records []*confirmedRecord) error {
	if !slices.ContainsFunc(records, g.mayLackRecord) {
		return nil
	}
	ctx, cancel := context.WithTimeout(g.ctx, 2*roundTimeout)
	defer cancel()
	if _, err := g.waitForBarrier(ctx); err != nil || !slices.ContainsFunc(records, g.mayLackRecord) {
		return err
	}
	select {
	case g.evidenceSlot <- struct{}{}:
		defer func() { <-g.evidenceSlot }()
	case <-ctx.Done():
		return ctx.Err()
	}
	s := g.database.newSession()
	defer s.close()
	if err := s.followPrimary(ctx); err != nil {
		return err
	}
	return g.checkEvidence(ctx, s, source, records)
}

// checkEvidence returns nil if the server of s has had all of records. Otherwise it marks the server.
func (g *Gateway) checkEvidence(ctx context.Context, s *session, source string, records []*confirmedRecord) error {
	for _, known := range records {
		checkContext, cancel := context.WithTimeout(ctx, roundTimeout)
		_, err := g.checkRecord(checkContext, s, known, true)
		cancel()
		if err != nil {
			slog.Warn("cannot find a confirmed record", "source", source, "version", known.state.Version, "error", err)
			return err
		}
	}
	return nil
}

// hostReport is what another host of the URL has of this cluster.
type hostReport struct {
	source  string
	records []*confirmedRecord
	// canConfirm says that the host is a primary with the standbys that it requires.
	canConfirm bool
}

// readOtherHosts returns a report per host. It is empty for current, and for a host that does not answer, because a
// failover must work without the old primary. canConfirm is set only if triesCommit.
func (g *Gateway) readOtherHosts(ctx context.Context, current server, triesCommit bool) []hostReport {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	reports := make([]hostReport, len(g.database.hosts))
	var group sync.WaitGroup
	for index, host := range g.database.hosts {
		if index == current.hostIndex {
			continue
		}
		group.Go(func() {
			// The settings of that host must not set requiresStandby for the primary.
			other := &database{
				hosts: []*pgx.ConnConfig{host.Copy()}, schema: g.config.Schema, ignoredSettings: g.database.ignoredSettings,
			}
			other.hosts[0].ValidateConnect = nil
			s := other.newSession()
			defer s.close()
			// Two hosts can lead to one server.
			if s.connect(ctx, 0, connectTimeout) != nil || s.server.startTime == current.startTime {
				return
			}
			if clusterID, err := other.readControl(ctx, s.connection); err != nil || clusterID != g.clusterID {
				return
			}
			isPrimary := s.connection.PgConn().ParameterStatus("in_hot_standby") != "on"
			reports[index] = hostReport{
				source: fmt.Sprintf("host %s, port %d", host.Host, host.Port), records: s.readEvidence(ctx),
				canConfirm: triesCommit && isPrimary && s.commitConfirmed(ctx, func(batch *pgx.Batch) {
					// This fails on a marked server.
					batch.Queue(`SELECT get_head()`)
				}) == nil,
			}
		})
	}
	group.Wait()
	return reports
}

// readEvidence returns the records of which the server of s shows that they were confirmed. A query that fails
// contributes none. A marked server still shows its last decision, because two histories can each lack the other's.
func (s *session) readEvidence(ctx context.Context) (records []*confirmedRecord) {
	if known := s.readLastDecision(ctx); known != nil {
		records = append(records, known)
	}
	// A batch may be unconfirmed, but the sequencer gets only confirmed entries.
	if head, err := scanRecord(s.connection.QueryRow(ctx, `SELECT * FROM get_head()`)); err == nil {
		consumed := &logRecord{entryCount: store.GetCursor(head.state, 0), state: &pb.State{}}
		records = append(records, &confirmedRecord{logRecord: consumed})
	}
	return records
}

// readLastDecision returns the record at confirmed_position, or nil. It has no token if it has left the log.
func (s *session) readLastDecision(ctx context.Context) (known *confirmedRecord) {
	var position int64
	var runs []serverRun
	// The list is read after the position, so it has the run that wrote the record.
	if s.connection.QueryRow(ctx, `SELECT last_value FROM confirmed_position`).Scan(&position) != nil || position == 0 ||
		s.connection.QueryRow(ctx, serverRunsQuery).Scan(&runs) != nil {
		return nil
	}
	record, err := scanRecord(s.connection.QueryRow(ctx, `SELECT * FROM read_log($1, 0)`, position-1))
	if err != nil {
		return nil
	}
	if record.position != position {
		record = &logRecord{position: position, state: &pb.State{}}
	}
	for _, run := range runs {
		if run.Position < position {
			known = &confirmedRecord{record, run.StartTime}
		}
	}
	return known
}

// compareHostsAtStart returns an error if another host has confirmed what the server of s lacks, or still can.
func (g *Gateway) compareHostsAtStart(ctx context.Context, s *session) (err error) {
	reports := g.readOtherHosts(ctx, s.server, true)
	for _, report := range reports {
		if err = g.checkEvidence(ctx, s, report.source, report.records); err != nil {
			break
		}
	}
	// This error is not final, because the other primary can be used once this one is marked or confirms nothing.
	for _, report := range reports {
		if host := g.database.hosts[s.server.hostIndex]; report.canConfirm {
			return fmt.Errorf("host %s, port %d is not the only primary: %s confirms commits; stop the old primary",
				host.Host, host.Port, report.source)
		}
	}
	return err
}

// runHostComparison finds the evidence of hosts that did not answer at the start.
func (g *Gateway) runHostComparison() {
	for len(g.database.hosts) > 1 && wakeup.Sleep(g.ctx, hostComparisonInterval) {
		for _, report := range g.readOtherHosts(g.ctx, g.database.primary.Load().server, false) {
			if err := g.verifyEvidence(report.source, report.records); err != nil {
				g.logFailure("comparison with another PostgreSQL server failed", err)
			}
		}
	}
}
