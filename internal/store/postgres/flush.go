package postgres

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"
	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	flushSessionCount = 6
	flushPollInterval = 50 * time.Millisecond
	// A flush is many small transactions, so that a round never waits for much of its WAL.
	maxFlushRows  = 500
	maxFlushBytes = 256 << 10
	flushTimeout  = 30 * time.Second
	// maxDeleteRows limits one transaction of a range delete or of outcome expiry.
	maxDeleteRows = 10_000
	// maxOverdueSegments is the backlog above which a faster gateway claims the checkpoint.
	maxOverdueSegments = 2
	// maxPackedOutcomeBytes keeps a row of the outcomes table within one page.
	maxPackedOutcomeBytes = 7 << 10
)

// mergeQuery is the merged write. Version 0 deletes.
const mergeQuery = `MERGE INTO rows USING unnest($1::bytea[], $2::bytea[], $3::bigint[]) AS new (key, value, version) ON rows.key = new.key
	WHEN MATCHED AND new.version = 0 THEN DELETE
	WHEN MATCHED THEN UPDATE SET value = new.value, version = new.version
	WHEN NOT MATCHED AND new.version <> 0 THEN INSERT VALUES (new.key, new.value, new.version)`

// deleteRangeQuery deletes up to $3 rows, and returns their number and the last key.
const deleteRangeQuery = `WITH deleted AS (
		DELETE FROM rows WHERE key = ANY(ARRAY(SELECT key FROM rows WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3)) RETURNING key)
	SELECT (SELECT count(*) FROM deleted), (SELECT key FROM deleted ORDER BY key DESC LIMIT 1)`

// deleteOutcomesQuery deletes up to $3 rows from time $1 to before $2, and returns the time from which to continue.
const deleteOutcomesQuery = `WITH deleted AS (
		DELETE FROM outcomes WHERE ctid = ANY(ARRAY(
			SELECT ctid FROM outcomes WHERE id_time >= $1 AND id_time < $2 ORDER BY id_time LIMIT $3)) RETURNING id_time)
	SELECT CASE WHEN count(*) = $3 THEN max(id_time) ELSE greatest($1, $2) END FROM deleted`

// terminateFlushesQuery ends the transactions of generation $1, for which a claim would wait. No
// timeout of the server ends one whose gateway was paused while it sent a statement. The query would
// fail for a session that the role may not signal.
const terminateFlushesQuery = `SELECT pg_terminate_backend(pid) FROM pg_locks JOIN pg_stat_activity USING (pid)
	WHERE locktype = 'advisory' AND mode = 'ShareLock' AND classid = 'checkpoint'::regclass AND objid = 0
		AND datname = current_database() AND (SELECT generation FROM checkpoint) = $1
		AND (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
		AND (current_setting('is_superuser')::boolean OR NOT (SELECT rolsuper FROM pg_roles WHERE oid = usesysid))`

// flusher writes segments to the tables while its gateway owns the checkpoint.
//
// A flush raises the target, deletes ranges, writes rows in parallel, and then stores the outcomes
// together with the new checkpoint. Until that last step, every gateway answers the keys in question
// from its overlay, so an interrupted flush is invisible and another owner can repeat it. Each
// transaction is confirmed, and fenced by the generation.
type flusher struct {
	gateway  *Gateway
	sessions [flushSessionCount]*session
	// claimed is the checkpoint as this flusher left it. Its generation is 0 without ownership.
	claimed checkpoint
	// outcomeFloor is a time before which the outcomes table has no row. Without that bound, each flush would visit
	// all deleted rows that an old snapshot retains.
	outcomeFloor int64
}

func (g *Gateway) runFlusher() {
	f := &flusher{gateway: g}
	for index := range f.sessions {
		f.sessions[index] = g.database.newSession()
	}
	defer f.release()
	for wakeup.Sleep(g.ctx, flushPollInterval) {
		err := f.flushDueSegments(g.ctx)
		if err != nil {
			// The new generation of the next claim fences statements that are still running.
			g.logFailure("flush failed", err)
			f.release()
		}
		g.flushError.set(err)
		if err != nil {
			wakeup.Sleep(g.ctx, heartbeatInterval)
		}
	}
}

func (f *flusher) release() {
	f.claimed = checkpoint{}
	for _, s := range f.sessions {
		s.close()
	}
}

func (f *flusher) flushDueSegments(ctx context.Context) error {
	g := f.gateway
	for {
		known := g.membership.Load()
		if known.checkpoint.generation > f.claimed.generation || g.checkActive() != nil {
			f.release()
		}
		if f.claimed.generation == 0 {
			if g.checkActive() != nil || (!known.needsOwner(g.config.Name) && !g.isOwnerTooSlow(known)) {
				return nil
			}
			if err := f.claim(ctx, known.checkpoint.generation); err != nil || f.claimed.generation == 0 {
				return err
			}
		}
		due := g.replica.Load().overlay.getFlushable(f.claimed.state.Sequence, g.config.timing.flushDelay)
		if due == nil {
			return nil
		}
		startTime := time.Now()
		if err := f.flushSegment(ctx, due); err != nil {
			return err
		}
		flushSeconds.Observe(time.Since(startTime).Seconds())
		f.claimed.state = due.getLastState()
	}
}

// isOwnerTooSlow reports whether the flush is overdue on a gateway that is much slower than this one.
func (g *Gateway) isOwnerTooSlow(known *membership) bool {
	maxAge := g.config.timing.flushDelay + maxOverdueSegments*g.config.timing.segmentDuration
	return known.isOwnerSlowerThan(g.config.Name) &&
		g.replica.Load().overlay.getFlushable(known.checkpoint.state.Sequence, maxAge) != nil
}

func (f *flusher) claim(ctx context.Context, expectedGeneration int64) error {
	var generation *int64
	var current checkpoint
	err := f.sessions[0].runConfirmed(ctx, flushTimeout, func(batch *pgx.Batch) {
		batch.Queue(terminateFlushesQuery, expectedGeneration)
		batch.Queue(`SELECT claim_checkpoint($1, $2)`, f.gateway.config.Name, expectedGeneration).QueryRow(
			scanInto(&generation))
		queueCheckpointQuery(batch, &current)
		batch.Queue(`SELECT last_value FROM outcome_floor`).QueryRow(scanInto(&f.outcomeFloor))
	})
	if err == nil && generation != nil {
		// In a pg_dump, a sequence is newer than the tables.
		f.claimed, f.outcomeFloor = current, max(min(f.outcomeFloor, current.state.Horizon), 0)
		wakeup.Notify(f.gateway.heartbeatRequested)
		slog.Info("gateway owns the checkpoint", "generation", current.generation, "sequence", current.state.Sequence)
	}
	return err
}

// runFenced runs one confirmed transaction that fails if another flusher has claimed the checkpoint.
func (f *flusher) runFenced(ctx context.Context, s *session, queue func(*pgx.Batch)) error {
	return s.runConfirmed(ctx, flushTimeout, func(batch *pgx.Batch) {
		batch.Queue(`SELECT check_generation($1)`, f.claimed.generation)
		queue(batch)
	})
}

// flushSegment writes the changes of due that follow the checkpoint, which may lie inside it
// because each gateway cuts its own segments.
func (f *flusher) flushSegment(ctx context.Context, due *segment) error {
	last := due.getLastState()
	if due.states[0].Sequence > f.claimed.state.Sequence+1 {
		return errors.New("overlay starts after the checkpoint")
	}
	if err := f.runFenced(ctx, f.sessions[0], func(batch *pgx.Batch) {
		batch.Queue(`UPDATE checkpoint SET target_sequence = greatest(target_sequence, $1)`, last.Sequence)
	}); err != nil {
		return err
	}
	if err := f.deleteRanges(ctx, due); err != nil {
		return err
	}
	if err := f.writeRows(ctx, due); err != nil {
		return err
	}
	if err := f.deleteExpiries(ctx, last.ExpiredThrough); err != nil {
		return err
	}
	return f.advanceCheckpoint(ctx, due)
}

// advanceCheckpoint stores the outcomes of due, deletes expired ones, and moves the checkpoint to the end of due.
func (f *flusher) advanceCheckpoint(ctx context.Context, due *segment) error {
	last := due.getLastState()
	times, lists := packOutcomes(due, f.claimed.state.Sequence)
	if len(times) > 0 {
		f.outcomeFloor = min(f.outcomeFloor, times[0])
	}
	return f.runFenced(ctx, f.sessions[0], func(batch *pgx.Batch) {
		// A rollback does not undo setval, so it gets a floor that holds without this transaction.
		batch.Queue(`SELECT setval('outcome_floor', $1)`, f.outcomeFloor)
		batch.Queue(`INSERT INTO outcomes SELECT * FROM unnest($1::bigint[], $2::bytea[])`, times, lists)
		// The limit exceeds the number of new rows, so that expiry keeps up with any load.
		batch.Queue(deleteOutcomesQuery, f.outcomeFloor, last.Horizon, len(times)+maxDeleteRows).
			QueryRow(scanInto(&f.outcomeFloor))
		batch.Queue(`UPDATE checkpoint SET sequence = $1, progress = $2`, last.Sequence, encodeProgress(last))
	})
}

// deleteRanges deletes up to maxFlushRows intervals per transaction. One that has more than
// maxDeleteRows rows continues in a later transaction.
func (f *flusher) deleteRanges(ctx context.Context, due *segment) error {
	var ranges []txn.Range
	isOpen := false
	due.getIntervals(due.getLastState().Sequence).Scan(func(key string, deletes *rangeDelete) bool {
		isDeleted := deletes != nil && deletes.sequence > f.claimed.state.Sequence
		if isDeleted && !isOpen {
			ranges = append(ranges, txn.Range{Start: append([]byte{}, key...)})
		} else if !isDeleted && isOpen {
			ranges[len(ranges)-1].End = []byte(key)
		}
		isOpen = isDeleted
		return true
	})
	for len(ranges) > 0 {
		current := ranges[:min(len(ranges), maxFlushRows)]
		ranges = ranges[len(current):]
		deletedCount := 0
		if err := f.runFenced(ctx, f.sessions[0], func(batch *pgx.Batch) {
			limit := maxDeleteRows / len(current)
			for _, keyRange := range current {
				batch.Queue(deleteRangeQuery, keyRange.Start, keyRange.End, limit).QueryRow(func(row pgx.Row) error {
					var count int
					err := row.Scan(&count, &keyRange.Start)
					deletedCount += count
					if count == limit {
						ranges = append(ranges, keyRange)
					}
					return err
				})
			}
		}); err != nil {
			return err
		}
		f.gateway.deletedRowCount.Add(uint64(deletedCount))
	}
	return nil
}

// mergedWrite is the arguments of mergeQuery.
type mergedWrite struct {
	keys, values pgtype.FlatArray[[]byte]
	versions     []int64
	byteCount    int
}

// writeRows writes the last content of each key, in key order, on all sessions.
func (f *flusher) writeRows(ctx context.Context, due *segment) error {
	group, ctx := errgroup.WithContext(ctx)
	idleSessions := make(chan *session, len(f.sessions))
	for _, s := range f.sessions {
		idleSessions <- s
	}
	next := &mergedWrite{}
	submit := func() {
		current, s := next, <-idleSessions
		next = &mergedWrite{}
		group.Go(func() error {
			defer func() { idleSessions <- s }()
			flushedRows.Add(float64(len(current.keys)))
			return f.runFenced(ctx, s, func(batch *pgx.Batch) {
				batch.Queue(mergeQuery, current.keys, current.values, current.versions)
				current.queueExpiries(batch)
			})
		})
	}
	// Unless flushes have fallen behind, the writes are spread over most of the time until the next one.
	timing, startTime := f.gateway.config.timing, time.Now()
	deadline := due.lastApplyTime.Add(timing.flushDelay + timing.segmentDuration*4/5)
	visitedCount := 0
	var keys arena
	due.visitKeys("", false, func(key string) bool {
		visitedCount++
		if write, _ := due.findWrite(key, hashKey(key), due.getLastState().Sequence); write != nil &&
			write.sequence > f.claimed.state.Sequence {
			next.keys, next.values = append(next.keys, keys.clone([]byte(key))), append(next.values, write.value)
			next.versions = append(next.versions, int64(write.version))
			next.byteCount += len(key) + len(write.value)
		}
		if len(next.keys) >= maxFlushRows || next.byteCount >= maxFlushBytes {
			submit()
			pacedDuration := deadline.Sub(startTime) * time.Duration(visitedCount) / time.Duration(len(due.newKeys))
			wakeup.Sleep(ctx, pacedDuration-time.Since(startTime))
		}
		return ctx.Err() == nil
	})
	if len(next.keys) > 0 {
		submit()
	}
	// The scan may have stopped without a failed write. Wait cancels ctx, so it is read first.
	interruption := ctx.Err()
	return cmp.Or(group.Wait(), interruption)
}

// packOutcomes returns the rows of the outcomes table for the batches of due after afterSequence.
func packOutcomes(due *segment, afterSequence uint64) (times []int64, lists pgtype.FlatArray[[]byte]) {
	records := make([]txn.Record, 0, len(due.outcomes))
	for _, outcome := range due.outcomes {
		if outcome.sequence > afterSequence {
			records = append(records, outcome.record)
		}
	}
	slices.SortFunc(records, func(a, b txn.Record) int { return cmp.Compare(a.ID().Time(), b.ID().Time()) })
	for _, record := range records {
		if last := len(times) - 1; last < 0 || times[last] != record.ID().Time() ||
			len(lists[last])+len(record) > maxPackedOutcomeBytes {
			times, lists = append(times, record.ID().Time()), append(lists, nil)
		}
		lists[len(lists)-1] = appendElement(lists[len(lists)-1], record)
	}
	return times, lists
}
