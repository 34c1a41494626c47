package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// roundTimeout is how long a server may take to confirm before the next host is tried.
	roundTimeout = 2500 * time.Millisecond
	// maxLogReadBytes is the size after which a round reads no further records.
	maxLogReadBytes = 16 << 20
)

// roundSessionCount is the number of rounds in flight. With two, a request seldom waits for the end
// of a round that began before it.
const roundSessionCount = 2

// errLostCommits is the result of a promotion of a standby that was behind, or of a recovery from
// a backup, under a running gateway.
var errLostCommits = errors.New("PostgreSQL has lost confirmed commits")

// barrier is the result of one round for those who asked for it before it began.
type barrier struct {
	done chan struct{}
	// announcedPosition is the highest announced position when the round began.
	announcedPosition int64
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
	// announcedPosition is the highest log position known to exist, and coveredPosition the highest
	// that was known when a round began.
	announcedPosition, coveredPosition int64
}

// request returns the barrier of a round that has not begun yet.
func (r *roundRequests) request() *barrier {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isRequested = true
	notify(r.wake)
	return r.barrier
}

// announce asks for a round unless one reads or has read the record at position.
func (r *roundRequests) announce(position int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.announcedPosition = max(r.announcedPosition, position)
	notify(r.wake)
}

// resetPositions forgets the announcements of records that a crash or a failover has discarded.
func (r *roundRequests) resetPositions() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.announcedPosition, r.coveredPosition = 0, 0
}

// take begins a round, or returns nil if a gateway that has read up to position needs none.
func (r *roundRequests) take(position int64) *barrier {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isRequested && r.announcedPosition <= max(position, r.coveredPosition) {
		return nil
	}
	taken := r.barrier
	taken.announcedPosition = r.announcedPosition
	r.barrier, r.isRequested, r.coveredPosition = newBarrier(), false, r.announcedPosition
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

// runRounds runs rounds on one session. Rounds decide which server is the primary.
func (g *Gateway) runRounds() {
	s := g.database.newSession()
	defer s.close()
	hostOffset := 0
	for g.ctx.Err() == nil {
		barrier := g.rounds.take(g.replica.Load().last.Load().position)
		if barrier == nil {
			_ = g.waitFor(g.ctx, g.rounds.wake)
			continue
		}
		startTime := time.Now()
		cause := g.executeRound(s, hostOffset)
		barrier.sequence, barrier.err = g.head.Load().state.Sequence, wrapUnavailable(cause)
		if previous := g.roundError.Swap(&barrier.err); previous != nil && *previous != nil && cause == nil {
			host := g.database.hosts[s.server.hostIndex]
			slog.Info("PostgreSQL confirms commits again", "host", host.Host, "port", host.Port)
		}
		close(barrier.done)
		if g.head.Load().position < barrier.announcedPosition {
			g.rounds.resetPositions()
			g.rounds.request()
		}
		if hostOffset = 0; cause == nil {
			roundSeconds.Observe(time.Since(startTime).Seconds())
			continue
		}
		roundFailures.Inc()
		g.logFailure("PostgreSQL did not confirm a round", cause)
		g.unconfirmed.failAll(barrier.err)
		if errors.Is(cause, errLostCommits) || errors.Is(cause, txn.ErrMalformed) {
			g.stop(cause)
		}
		// A deposed primary accepts connections but confirms nothing, so it must be tried last.
		s.close()
		hostOffset = 1
		sleep(g.ctx, retryDelay)
		g.rounds.request()
	}
}

// executeRound reads the new records in a confirmed transaction, and then publishes them.
func (g *Gateway) executeRound(s *session, hostOffset int) error {
	current, known := g.replica.Load(), g.head.Load()
	last := current.last.Load()
	afterPosition := last.position
	if primary := g.database.primary.Load().server; s.connection == nil || s.server != primary {
		if err := g.reconnect(s, primary, hostOffset); err != nil {
			return err
		}
		// The last known record is read again, to compare its token.
		afterPosition = max(0, afterPosition-1)
	}
	var head *logRecord
	var records []*logRecord
	batch := &pgx.Batch{}
	batch.Queue(`BEGIN`)
	queueHeadQuery(batch, &head)
	batch.Queue(`SELECT * FROM read_log($1, $2)`, afterPosition, maxLogReadBytes).Query(func(rows pgx.Rows) (err error) {
		records, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (*logRecord, error) { return scanRecord(row) })
		return err
	})
	ctx, cancel := g.database.limitContext(g.ctx, roundTimeout)
	defer cancel()
	if err := s.sendConfirmed(ctx, batch); err != nil {
		return err
	}
	if head.position < known.position || (len(records) > 0 && records[0].position == last.position && records[0].token != last.token) {
		return fmt.Errorf("%w: its log ends at position %d and lacks the record confirmed at position %d", errLostCommits, head.position, known.position)
	}
	if len(records) > 0 && records[len(records)-1].position > head.position {
		head = records[len(records)-1]
	}
	err := g.publishRecords(s, current, head, records)
	g.unconfirmed.confirm(records)
	return err
}

// reconnect tries the hosts from that of primary on. After a failed round it starts hostOffset after
// the host that failed, unless another session has confirmed a round on a different server.
func (g *Gateway) reconnect(s *session, primary server, hostOffset int) error {
	firstIndex := primary.hostIndex
	if roundError := g.roundError.Load(); hostOffset > 0 && *roundError != nil {
		firstIndex = s.server.hostIndex + hostOffset
	}
	if err := s.findPrimary(g.ctx, firstIndex); err != nil {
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

// publishRecords adds the result of a confirmed round, which read the log after the last record
// of current. Rounds may end out of order.
func (g *Gateway) publishRecords(s *session, current *replica, head *logRecord, records []*logRecord) error {
	g.publishMutex.Lock()
	defer g.publishMutex.Unlock()
	g.database.setPrimary(s.server)
	g.clock.advance(head.time)
	if previous := g.head.Load(); head.position > previous.position {
		g.head.Store(head)
		if previous.state.UpdateCount != head.state.UpdateCount || previous.state.Restoring != head.state.Restoring {
			g.viewChanged.broadcast()
		}
	}
	hasEntries, hasBatches, err := current.addRecords(records)
	if errors.Is(err, txn.ErrTruncated) {
		hasEntries, hasBatches, err = true, true, g.replaceReplica(s, current)
	}
	current = g.replica.Load()
	if current.last.Load().position < head.position {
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

func (g *Gateway) replaceReplica(s *session, behind *replica) error {
	if g.replica.Load() != behind {
		return nil
	}
	slog.Warn("gateway fell behind the log and restarts from the checkpoint")
	var flushed checkpoint
	err := s.runConfirmed(g.ctx, roundTimeout, func(batch *pgx.Batch) { queueCheckpointQuery(batch, &flushed) })
	if err == nil {
		g.replica.Store(newReplica(flushed.state))
	}
	return err
}
