package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// roundTimeout is how long a server may take to confirm before the next host is tried.
	roundTimeout = 2500 * time.Millisecond
	// maxLogReadBytes is the size after which a round reads no further records.
	maxLogReadBytes = 16 << 20
	diskFullCode    = "53100"
)

// errLostCommits is the result of a promotion of a standby that was behind, or of a recovery from
// a backup, under a running gateway.
var errLostCommits = errors.New("PostgreSQL has lost confirmed commits")

// round is one round trip on the log session.
type round struct {
	entries    []pendingEntry
	entryBytes int
	batches    []pendingBatch
	barrier    *barrier

	// sentCount is the number of leading batches that were sent.
	sentCount int
	// hasAppended is set once append_data has returned, and passedFence is its result.
	hasAppended, passedFence bool
	head                     *logRecord
	records                  []*logRecord
}

func (r *round) fail(entryError, otherError error) {
	for _, pending := range r.entries {
		pending.done(entryError)
	}
	for _, pending := range r.batches {
		pending.done(otherError)
	}
	r.barrier.err = otherError
	close(r.barrier.done)
}

// runRounds owns the log session, and decides which server is the primary.
func (g *Gateway) runRounds() {
	s := g.database.newSession()
	defer s.close()
	defer func() { g.pending.failAll(g.getStopError(), true) }()
	hostIndex := g.database.primary.Load().hostIndex
	g.pending.requestRound()
	for g.ctx.Err() == nil {
		r := g.pending.takeRound(g.replica.Load().position)
		if r == nil {
			_ = g.waitFor(g.ctx, g.pending.wake)
			continue
		}
		startTime := time.Now()
		cause := g.executeRound(s, r, hostIndex)
		err := wrapUnavailable(cause)
		if previous := g.roundError.Swap(&err); previous != nil && *previous != nil && err == nil {
			slog.Info("PostgreSQL confirms commits again", "host", g.database.hosts[s.server.hostIndex].Host, "port", g.database.hosts[s.server.hostIndex].Port)
		}
		if err == nil {
			roundSeconds.Observe(time.Since(startTime).Seconds())
			g.finishRound(r)
			continue
		}
		roundFailures.Inc()
		g.logFailure("PostgreSQL did not confirm a round", cause)
		entryError := err
		if !r.hasAppended && hasErrorClass(cause, diskFullCode) {
			entryError = txn.ErrDiskFull
		}
		r.fail(entryError, err)
		g.pending.failAll(err, false)
		if errors.Is(cause, errLostCommits) || errors.Is(cause, txn.ErrMalformed) {
			g.stop(cause)
		}
		// A deposed primary accepts connections but confirms nothing, so it must be tried last.
		s.close()
		hostIndex = s.server.hostIndex + 1
		sleep(g.ctx, retryDelay)
		g.pending.requestRound()
	}
}

// executeRound runs r and, if it is confirmed, publishes the new records and the head.
func (g *Gateway) executeRound(s *session, r *round, hostIndex int) error {
	current := g.replica.Load()
	afterPosition := current.position
	if s.connection == nil {
		if err := g.reconnect(s, hostIndex); err != nil {
			return err
		}
		// The last known record is read again, to compare its token.
		afterPosition--
	}
	batch := &pgx.Batch{}
	g.queueAppend(batch, r)
	batch.Queue(`BEGIN`)
	queueHeadQuery(batch, &r.head)
	batch.Queue(`SELECT * FROM read_log($1, $2)`, afterPosition, maxLogReadBytes).Query(func(rows pgx.Rows) (err error) {
		r.records, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (*logRecord, error) { return scanRecord(row) })
		return err
	})
	ctx, cancel := context.WithTimeout(g.ctx, roundTimeout)
	defer cancel()
	if err := s.sendConfirmed(ctx, batch); err != nil {
		return err
	}
	if known := g.head.Load(); r.head.position < known.position ||
		(len(r.records) > 0 && r.records[0].position == current.position && r.records[0].token != current.token) {
		return fmt.Errorf("%w: its log ends at position %d and lacks the record confirmed at position %d", errLostCommits, r.head.position, known.position)
	}
	g.database.setPrimary(s.server)
	if count := len(r.records); count > 0 && r.records[count-1].position > r.head.position {
		r.head = r.records[count-1]
	}
	g.clock.advance(r.head.time)
	if previous := g.head.Swap(r.head).state; previous.UpdateCount != r.head.state.UpdateCount || previous.Restoring != r.head.state.Restoring {
		g.viewChanged.broadcast()
	}
	return g.publishRecords(s, current, r)
}

func (g *Gateway) reconnect(s *session, hostIndex int) error {
	if err := s.findPrimary(g.ctx, hostIndex); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(g.ctx, roundTimeout)
	defer cancel()
	clusterID, err := g.database.readControl(ctx, s.connection)
	if err == nil && clusterID != g.clusterID {
		err = fmt.Errorf("schema %q belongs to cluster %s, expected cluster %s", g.config.Schema, clusterID, g.clusterID)
	}
	return err
}

func (g *Gateway) publishRecords(s *session, current *replica, r *round) error {
	hasEntries, hasBatches, err := current.addRecords(r.records)
	if errors.Is(err, txn.ErrTruncated) {
		slog.Warn("gateway fell behind the log and restarts from the checkpoint", "error", err)
		var flushed checkpoint
		if err = s.runConfirmed(g.ctx, roundTimeout, func(batch *pgx.Batch) { queueCheckpointQuery(batch, &flushed) }); err == nil {
			current, hasEntries, hasBatches = newReplica(flushed.state), true, true
			g.replica.Store(current)
		}
	}
	if current.position < r.head.position {
		g.pending.requestRound()
	} else if !current.isCurrent.Load() {
		// The applier sets isCurrent, and needs a wake-up if there is no batch.
		hasBatches = true
	}
	if hasEntries {
		g.entriesAdded.broadcast()
	}
	if hasBatches {
		g.batchesAdded.broadcast()
	}
	return err
}

// applyBatch is store.ApplyBatch for a queue of one partition with entryCount entries.
func applyBatch(state *pb.State, batch *pb.Batch, entryCount uint64) (bool, error) {
	for _, span := range batch.Spans {
		if batch.Epoch == state.Epoch && (span.Partition != 0 || span.Start+uint64(span.Count) > entryCount) {
			return false, txn.ErrBatchGap.Withf("batch %d ends partition %d at position %d, but the only partition has %d entries",
				batch.Sequence, span.Partition, span.Start+uint64(span.Count), entryCount)
		}
	}
	return store.ApplyBatch(state, batch)
}

// queueAppend adds the entries of r, and the leading batches that continue the last confirmed
// state. append_data accepts those only if the epoch and the sequence number are still the same.
func (g *Gateway) queueAppend(batch *pgx.Batch, r *round) {
	head := g.head.Load()
	state := head.state.CloneVT()
	var entries, batches []byte
	for _, pending := range r.batches {
		if len(batches) >= maxAppendBytes || g.mustDelay(pending.batch) {
			break
		}
		if isNew, _ := applyBatch(state, pending.batch, head.entryCount); !isNew {
			break
		}
		batches = appendElement(batches, marshal(pending.batch))
		r.sentCount++
	}
	if len(r.entries) > 0 {
		entries = make([]byte, 0, 1+r.entryBytes+4*len(r.entries))
	} else if r.sentCount == 0 {
		return
	}
	for _, pending := range r.entries {
		entries = appendElement(entries, pending.entry)
	}
	batch.Queue(`CALL append_data($1, $2, $3, $4, $5, $6, $7, $8, $9, NULL)`, g.Now(), entries, len(r.entries),
		batches, state.Epoch, head.state.Sequence, state.Sequence, state.Restoring, encodeProgress(state)).QueryRow(func(row pgx.Row) error {
		err := row.Scan(&r.passedFence)
		r.hasAppended = !hasErrorClass(err, diskFullCode)
		return err
	})
}

// mustDelay limits the memory of a restore, whose data does not pass through Enqueue.
func (g *Gateway) mustDelay(batch *pb.Batch) bool {
	return batch.Restore != nil && g.replica.Load().getRetainedBytes() > g.getRetentionLimit()
}

// finishRound answers the work of a confirmed round. A batch that was not appended is judged by the
// head, which was read after the batch arrived; if it continues the head, it goes into the next round.
func (g *Gateway) finishRound(r *round) {
	r.barrier.sequence = r.head.state.Sequence
	close(r.barrier.done)
	for index, pending := range r.batches {
		var err error
		if isNew := false; !r.passedFence || index >= r.sentCount {
			if isNew, err = applyBatch(r.head.state.CloneVT(), pending.batch, r.head.entryCount); isNew {
				g.pending.returnBatches(r.batches[index:])
				break
			}
		}
		pending.done(err)
	}
	for _, pending := range r.entries {
		pending.done(nil)
	}
}

// runListener starts a round when another gateway appends. Heartbeats cover a lost notification.
func (g *Gateway) runListener() {
	s := g.database.newSession()
	defer s.close()
	for g.ctx.Err() == nil {
		if err := g.receiveNotifications(s); err != nil {
			s.close()
			sleep(g.ctx, retryDelay)
			g.pending.requestRound()
		}
	}
}

// receiveNotifications returns after heartbeatInterval, so that the next call follows a new primary.
func (g *Gateway) receiveNotifications(s *session) error {
	previous := s.connection
	if err := s.followPrimary(g.ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(g.ctx, heartbeatInterval)
	defer cancel()
	if s.connection != previous {
		if _, err := s.connection.Exec(ctx, "LISTEN "+pgx.Identifier{g.config.Schema}.Sanitize()); err != nil {
			return err
		}
		g.pending.requestRound()
	}
	for {
		notification, err := s.connection.WaitForNotification(ctx)
		if err != nil {
			if ctx.Err() != nil && !s.connection.IsClosed() {
				return nil
			}
			return err
		}
		position, _ := strconv.ParseInt(notification.Payload, 10, 64)
		g.pending.announce(position)
	}
}
