package postgres

import (
	"context"
	"errors"
	"sort"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// maxHistoryReadBytes is the size after which a read of old log records ends. Reads of keys may share its round trip.
	maxHistoryReadBytes = 1 << 20
	// maxConcurrentLogReads leaves the other fetchers to the reads of keys.
	maxConcurrentLogReads = fetchSessionCount / 2
)

// FollowChanges implements store.History. It reads from the log tables what the gateway's replica no
// longer has.
func (g *Gateway) FollowChanges(ctx context.Context, afterSequence uint64, emit func(*store.Changes) error) error {
	a, tables := &applier{}, g.newLogCursor()
	defer tables.close()
	g.feedCount.Add(1)
	defer g.feedCount.Add(-1)
	for ctx.Err() == nil {
		added := g.batchesAdded.getChannel()
		changes, err := a.expandAfter(g.replica.Load(), afterSequence)
		if errors.Is(err, txn.ErrTruncated) {
			changes, err = tables.expandAfter(ctx, a, afterSequence)
		} else if err == nil && len(changes) == 0 {
			tables.close()
			err = g.waitForRecords(ctx, added)
		}
		for index := 0; index < len(changes) && err == nil; index++ {
			err, afterSequence = emit(&changes[index]), afterSequence+1
		}
		if err != nil {
			return err
		}
	}
	return txn.AsError(ctx.Err())
}

// FindSequence implements store.History.
func (g *Gateway) FindSequence(ctx context.Context, version uint64) (uint64, error) {
	if _, err := g.waitForBarrier(ctx); err != nil {
		return 0, err
	}
	if head := g.head.Load().state; head.Version <= version {
		return head.Sequence, nil
	}
	if sequence, ok := g.replica.Load().findSequence(version); ok {
		return sequence, nil
	}
	tables := g.newLogCursor()
	defer tables.close()
	record, err := tables.findLastRecord(ctx, func(r *logRecord) bool { return r.state.Version <= version })
	if err != nil {
		return 0, err
	}
	return record.state.Sequence, nil
}

// findSequence returns the batch before the one that has version+1, if r has that one.
func (r *replica) findSequence(version uint64) (uint64, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := sort.Search(len(r.batches), func(index int) bool { return r.batches[index].LastVersion > version })
	if index == len(r.batches) || r.batches[index].FirstVersion > version+1 {
		return 0, false
	}
	return r.batches[index].Sequence - 1, true
}

// logCursor reads confirmed records from the log tables, on the connections of the fetchers.
type logCursor struct {
	gateway *Gateway
	// replica has the records that were read but not expanded, or is nil. state is the state before them.
	replica *replica
	state   *pb.State
}

func (g *Gateway) newLogCursor() *logCursor {
	return &logCursor{gateway: g}
}

// close releases the records. The cursor stays usable.
func (c *logCursor) close() { c.replica = nil }

// readRecords returns confirmed records after position. The server that confirmed them, and every
// later primary, has the same ones, so the read needs no confirmation of its own.
func (c *logCursor) readRecords(ctx context.Context, position int64, maxBytes int) ([]*logRecord, error) {
	g := c.gateway
	select {
	case g.logReadSlots <- struct{}{}:
		defer func() { <-g.logReadSlots }()
	case <-ctx.Done():
		return nil, wrapUnavailable(ctx.Err())
	}
	result := &logPage{afterPosition: position, lastPosition: g.head.Load().position, maxBytes: maxBytes}
	if _, err := g.fetch(ctx, &lookup{log: result}); err != nil {
		return nil, err
	}
	return result.records, nil
}

// logPage is the records after afterPosition, through lastPosition or the one that exceeds maxBytes.
type logPage struct {
	afterPosition, lastPosition int64
	maxBytes                    int
	records                     []*logRecord
}

func (p *logPage) queueQuery(batch *pgx.Batch) {
	const query = `SELECT * FROM read_log($1, $2) WHERE log_position <= $3`
	batch.Queue(query, p.afterPosition, p.maxBytes, p.lastPosition).Query(func(rows pgx.Rows) (err error) {
		scan := func(row pgx.CollectableRow) (*logRecord, error) { return scanRecord(row) }
		p.records, err = pgx.CollectRows(rows, scan)
		return err
	})
}

// findLastRecord bisects the log for the last record that satisfies matches, which holds for a prefix of
// it. Without such a record it returns one with the empty state at position 0.
func (c *logCursor) findLastRecord(ctx context.Context, matches func(*logRecord) bool) (*logRecord, error) {
	found := &logRecord{state: &pb.State{}}
	for high := c.gateway.head.Load().position; found.position < high; {
		middle := found.position + (high-found.position)/2
		records, err := c.readRecords(ctx, middle, 0)
		if err != nil {
			return nil, err
		}
		if len(records) > 0 && matches(records[0]) {
			found = records[0]
		} else {
			high = middle
		}
	}
	return found, nil
}

// seek positions c at or before the batch after sequence, and before the entries of that batch.
func (c *logCursor) seek(ctx context.Context, sequence uint64) error {
	before, err := c.findLastRecord(ctx, func(r *logRecord) bool { return r.state.Sequence <= sequence })
	if err != nil {
		return err
	}
	consumed, err := c.findLastRecord(ctx, func(r *logRecord) bool {
		return r.position <= before.position && r.entryCount <= store.GetCursor(before.state, 0)
	})
	if err != nil {
		return err
	}
	c.replica, c.state = newReplica(before.state), before.state
	c.replica.position = consumed.position
	return nil
}

// expandAfter is applier.expandAfter on the log tables. It returns at least one batch.
func (c *logCursor) expandAfter(ctx context.Context, a *applier, sequence uint64) ([]store.Changes, error) {
	if c.replica == nil || c.state.Sequence != sequence {
		if err := c.seek(ctx, sequence); err != nil {
			return nil, err
		}
	}
	for {
		changes, err := a.expandAfter(c.replica, sequence)
		if err != nil {
			return nil, err
		}
		if len(changes) > 0 {
			c.forgetBatches(changes)
			return changes, nil
		}
		records, err := c.readRecords(ctx, c.replica.position, maxHistoryReadBytes)
		if err == nil && len(records) == 0 {
			err = txn.ErrUnavailable.Withf("log has no confirmed record after position %d", c.replica.position)
		}
		if err == nil {
			_, _, err = c.replica.addRecords(records)
		}
		if err != nil {
			return nil, err
		}
	}
}

func (c *logCursor) forgetBatches(changes []store.Changes) {
	cursor := store.GetCursor(c.state, 0)
	for index := range changes {
		for _, span := range changes[index].Batch.Spans {
			cursor = span.Start + uint64(span.Count)
		}
	}
	c.state = &pb.State{Sequence: changes[len(changes)-1].Batch.Sequence, Cursors: []uint64{cursor}}
	c.replica.forgetThrough(c.state)
}
