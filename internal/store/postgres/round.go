package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/store/clustertime"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

const (
	// roundTimeout is how long a server may take to confirm before the next host is tried.
	roundTimeout = 2500 * time.Millisecond
	// maxLogReadBytes is the size after which a round reads no further records.
	maxLogReadBytes = 16 << 20
	// minLogReadBytes is the lowest value to which failed rounds reduce that size, for a slow link.
	minLogReadBytes = 64 << 10
)

// barrier is the result of one round for those who asked for it before it began.
type barrier struct {
	done chan struct{}
	// sequence and err are valid once done is closed.
	sequence uint64
	err      error
}

func newBarrier() *barrier { return &barrier{done: make(chan struct{})} }

// roundRequests collects the reasons for the next round.
type roundRequests struct {
	wake chan struct{}

	mutex       sync.Mutex
	barrier     *barrier
	isRequested bool
	// announcedPosition is the highest log position announced since the last round began.
	announcedPosition int64
}

// request returns the barrier of a round that has not begun yet.
func (r *roundRequests) request() *barrier {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRequested = true
	wakeup.Notify(r.wake)
	return r.barrier
}

// announce asks for a round unless one has read the record at position.
func (r *roundRequests) announce(position int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.announcedPosition = max(r.announcedPosition, position)
	wakeup.Notify(r.wake)
}

// beginRound begins a round, or returns nil if a gateway that has read up to position needs none.
func (r *roundRequests) beginRound(position int64) *barrier {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isRequested && r.announcedPosition <= position {
		return nil
	}
	taken := r.barrier
	r.barrier, r.isRequested, r.announcedPosition = newBarrier(), false, 0
	return taken
}

// waitForBarrier returns a sequence number that covers every batch acknowledged before the call.
func (g *Gateway) waitForBarrier(ctx context.Context) (uint64, error) {
	barrier := g.rounds.request()
	if err := g.waitFor(ctx, barrier.done); err != nil {
		return 0, err
	}
	return barrier.sequence, barrier.err
}

// runRounds runs one round at a time. Rounds decide which server is the primary.
func (g *Gateway) runRounds() {
	s := g.database.newSession()
	defer s.close()
	hostIndex, readBytes := g.database.primary.Load().hostIndex, maxLogReadBytes
	for g.ctx.Err() == nil {
		barrier := g.rounds.beginRound(g.replica.Load().position)
		if barrier == nil {
			_ = g.waitFor(g.ctx, g.rounds.wake)
			continue
		}
		startTime := time.Now()
		cause := g.executeRound(s, hostIndex, readBytes)
		barrier.sequence, barrier.err = g.head.Load().state.Sequence, wrapUnavailable(cause)
		previous := g.roundError.get()
		g.roundError.set(barrier.err)
		if previous != nil && cause == nil {
			host := g.database.hosts[s.server.hostIndex]
			slog.Info("PostgreSQL confirms commits again", "host", host.Host, "port", host.Port)
		}
		close(barrier.done)
		if cause == nil {
			roundSeconds.Observe(time.Since(startTime).Seconds())
			// A round that has reached the head does not show that the link carries more.
			if g.replica.Load().position < g.head.Load().position && time.Since(startTime) < roundTimeout/4 {
				readBytes = min(2*readBytes, maxLogReadBytes)
			}
			continue
		}
		readBytes = max(readBytes/4, minLogReadBytes)
		roundFailures.Inc()
		g.logFailure("PostgreSQL did not confirm a round", cause)
		g.unconfirmed.failAll(barrier.err)
		g.entriesAdded.broadcast()
		g.batchesAdded.broadcast()
		if errors.Is(cause, errLostCommits) || errors.Is(cause, txn.ErrMalformed) {
			g.stop(cause)
		}
		if hasErrorClass(cause, lostCommitsCode) {
			g.noteMarked(s)
		}
		// A deposed primary accepts connections but confirms nothing, so it must be tried last.
		s.close()
		hostIndex = s.server.hostIndex + 1
		wakeup.Sleep(g.ctx, retryDelay)
		g.rounds.request()
	}
}

// executeRound reads the new records in a confirmed transaction, and then publishes them.
func (g *Gateway) executeRound(s *session, hostIndex, readBytes int) error {
	if s.connection == nil {
		if err := g.reconnect(s, hostIndex); err != nil {
			return err
		}
	}
	current, known := g.replica.Load(), g.newestConfirmed.Load()
	var head *logRecord
	var records []*logRecord
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN`)
	queueHeadQuery(batch, &head)
	const query = `SELECT * FROM read_log($1, $2)`
	batch.Queue(query, current.position, readBytes).Query(func(rows pgx.Rows) (err error) {
		records, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (*logRecord, error) {
			return scanRecord(row)
		})
		return err
	})
	ctx, cancel := context.WithTimeout(g.ctx, roundTimeout)
	defer cancel()
	if err := s.sendConfirmed(ctx, batch); err != nil {
		return err
	}
	if head.isBehind(known.logRecord) {
		// The next round reconnects, and then marks the server.
		return fmt.Errorf("log ends at position %d, before the record confirmed at position %d",
			head.position, known.position)
	}
	if len(records) > 0 && records[len(records)-1].position > head.position {
		head = records[len(records)-1]
	}
	err := g.publishRecords(s, current, head, records)
	g.unconfirmed.confirm(records)
	return err
}

func (g *Gateway) reconnect(s *session, hostIndex int) error {
	if err := s.findPrimary(g.ctx, hostIndex); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(g.ctx, roundTimeout)
	defer cancel()
	clusterID, err := g.database.readControl(ctx, s.connection)
	if err != nil {
		return err
	}
	if clusterID != g.clusterID {
		return fmt.Errorf("schema %q belongs to cluster %s, expected cluster %s",
			g.config.Schema, clusterID, g.clusterID)
	}
	return g.checkLog(ctx, s)
}

// publishRecords adds the result of a confirmed round.
func (g *Gateway) publishRecords(s *session, current *replica, head *logRecord, records []*logRecord) error {
	g.database.setPrimary(s.server)
	g.clock.ObservePosition(clustertime.GetPosition(head.state))
	g.clock.Observe(head.time)
	g.noteConfirmed(s, head)
	previous := g.head.Swap(head).state
	g.noteDecision(s, previous, head)
	if previous.UpdateCount != head.state.UpdateCount || previous.Restoring != head.state.Restoring {
		g.viewChanged.broadcast()
	}
	for _, record := range records {
		g.readLogBytes.Add(int64(len(record.entries) + len(record.batches)))
	}
	hasEntries, hasBatches, err := current.addRecords(records)
	if errors.Is(err, txn.ErrTruncated) {
		slog.Warn("gateway fell behind the log and restarts from the checkpoint", "error", err)
		var loaded *replica
		if loaded, err = s.loadReplica(g.ctx); err == nil {
			current, hasEntries = loaded, true
			g.replica.Store(current)
			// No round will read the skipped records.
			g.unconfirmed.failAll(errReplaying)
		}
	}
	if current.position < head.position {
		g.rounds.request()
	}
	if hasEntries {
		g.entriesAdded.broadcast()
	}
	// The applier sets isCurrent, and needs a wake-up if there is no batch.
	if hasBatches || !current.isCurrent.Load() {
		g.batchesAdded.broadcast()
	}
	return err
}
