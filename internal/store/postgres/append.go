package postgres

import (
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wakeup"
)

// Limits of admission. Outcome queries may exceed each by 1/queryAllowanceDivisor, and 1/smallReserveDivisor
// of each is only for entries of up to lane.MaxUnpacedBytes.
const (
	maxPendingBytes = 64 << 20
	maxQueueDepth   = 200_000
	// maxRetainedBytes bounds the log that a new gateway replays, however much memory there is.
	maxRetainedBytes      = 2 << 30
	queryAllowanceDivisor = 8
	smallReserveDivisor   = 4
)

const (
	// maxAppendBytes is the size after which a record takes no further entry or batch.
	maxAppendBytes = 2 << 20
	// minEntryInterval limits the rate of appends of entries, each of which has a fixed cost under
	// the lock of the log. An entry that arrives at an idle gateway does not wait.
	minEntryInterval = 2 * time.Millisecond
	diskFullCode     = "53100"
)

// Enqueue implements store.Backend.
func (g *Gateway) Enqueue(entry txn.Entry, done func(error)) {
	exceeds := func(value, limit int64) bool {
		if entry.IsQuery() {
			limit += limit / queryAllowanceDivisor
		} else if len(entry) > lane.MaxUnpacedBytes {
			limit -= limit / smallReserveDivisor
		}
		return value > limit
	}
	g.entries.add(pendingEntry{entry, done}, func(pendingBytes int64) error {
		switch depth, retained := int64(g.getQueueDepth()), g.replica.Load().getRetainedBytes(); {
		case exceeds(pendingBytes, maxPendingBytes):
			return txn.ErrOverloaded.Withf("%d bytes are waiting for PostgreSQL, limit is %d",
				pendingBytes, maxPendingBytes)
		case exceeds(depth, maxQueueDepth):
			return txn.ErrOverloaded.Withf("queue has %d entries, limit is %d", depth, maxQueueDepth)
		case exceeds(retained, g.getRetentionLimit()):
			return g.newRetentionError(retained)
		}
		return nil
	})
}

func (g *Gateway) newRetentionError(retained int64) error {
	return txn.ErrOverloaded.Withf("%d bytes are not yet flushed to PostgreSQL's tables, limit is %d",
		retained, g.getRetentionLimit())
}

// getRetentionLimit leaves half of the memory budget to the garbage collector.
func (g *Gateway) getRetentionLimit() int64 { return min(g.config.MemoryBytes/2, maxRetainedBytes) }

func (g *Gateway) getQueueDepth() uint64 {
	head := g.head.Load()
	return head.entryCount - store.GetCursor(head.state, 0)
}

// Commit implements store.Log.
func (g *Gateway) Commit(batch *pb.Batch, done func(error)) {
	if err := store.ValidateBatch(batch); err != nil {
		go done(err)
		return
	}
	g.batches.add(pendingBatch{batch, marshal(batch), done}, func(pendingBytes int64) error {
		if pendingBytes > maxPendingBytes {
			return txn.ErrUnavailable.Withf("%d bytes of batches are waiting for PostgreSQL, limit is %d",
				pendingBytes, maxPendingBytes)
		}
		return nil
	})
}

// appendRecord calls a procedure whose leading parameters are the time and the token. finish is
// called when the record is confirmed or its fate is unknown, unless the fence refused it.
func (g *Gateway) appendRecord(
	s *session,
	finish func(error),
	call string,
	arguments ...any,
) (isRefused bool, err error) {
	report := func(err error) {
		if previous := g.appendError.get(); (previous == nil) != (err == nil) {
			// The other gateways and the nodes learn of the change without delay.
			defer wakeup.Notify(g.heartbeatRequested)
		}
		g.appendError.set(err)
		finish(err)
	}
	token, startTime := g.unconfirmed.add(report), time.Now()
	ctx, cancel := g.database.limitContext(g.ctx, roundTimeout)
	defer cancel()
	var position *int64
	if err = s.followPrimary(ctx); err == nil {
		batch := &pgx.Batch{}
		batch.Queue(call, append([]any{g.Now(), token}, arguments...)...).QueryRow(scanInto(&position))
		err = s.send(ctx, batch)
	}
	switch {
	case err != nil:
		// A round finds the new primary, if there is one.
		g.rounds.request()
		if g.unconfirmed.remove(token) {
			report(classifyAppendError(err))
		}
		return false, wrapUnavailable(err)
	case position == nil:
		return g.unconfirmed.remove(token), nil
	}
	appendSeconds.Observe(time.Since(startTime).Seconds())
	g.rounds.announce(*position)
	return false, nil
}

func classifyAppendError(err error) error {
	// The procedure was rolled back: an error after its commit record is a panic of the server.
	if hasErrorClass(err, diskFullCode) {
		return txn.ErrDiskFull
	}
	return wrapUnavailable(err)
}

func (g *Gateway) runEntryAppender() {
	s := g.database.newSession()
	defer s.close()
	defer func() { g.entries.stop(g.getStopError()) }()
	var buffer []byte
	// Without entries, an empty record is appended at intervals, so that CheckReady knows whether
	// the log can be written.
	probeTimer := time.NewTimer(0)
	defer probeTimer.Stop()
	for g.ctx.Err() == nil {
		entries := g.entries.takeItems(maxAppendBytes)
		if len(entries) == 0 {
			select {
			case <-probeTimer.C:
			case <-g.entries.wake:
				continue
			case <-g.ctx.Done():
				return
			}
		}
		startTime := time.Now()
		var list []byte
		if len(entries) > 0 {
			buffer = buffer[:0]
			for _, pending := range entries {
				buffer = appendElement(buffer, pending.entry)
			}
			list = buffer
		}
		finish := func(err error) { finishAll(entries, err) }
		if _, err := g.appendRecord(s, finish, `CALL append_entries($1, $2, $3, $4, NULL)`, list,
			len(entries)); err != nil {
			g.entries.failAll(err)
		}
		probeTimer.Reset(heartbeatInterval)
		time.Sleep(minEntryInterval - time.Since(startTime))
	}
}

// batchAppender appends batches without waiting for the confirmation of earlier ones.
type batchAppender struct {
	gateway *Gateway
	session *session
	// tip is the state after the last append, which may be unconfirmed, or nil.
	tip *pb.State
}

func (g *Gateway) runBatchAppender() {
	a := &batchAppender{gateway: g, session: g.database.newSession()}
	defer a.session.close()
	defer func() { g.batches.stop(g.getStopError()) }()
	for g.ctx.Err() == nil {
		batches := g.batches.takeItems(maxAppendBytes)
		if len(batches) == 0 {
			_ = g.waitFor(g.ctx, g.batches.wake)
		}
		for len(batches) > 0 {
			count, err := a.appendLeading(batches)
			if count == 0 && err == nil {
				count, err = a.answerLeading(batches)
			}
			batches = batches[count:]
			if err != nil {
				finishAll(batches, err)
				g.batches.failAll(err)
				break
			}
		}
	}
}

// applyBatch is store.ApplyBatch for a queue of one partition with entryCount entries.
func applyBatch(state *pb.State, batch *pb.Batch, entryCount uint64) (bool, error) {
	for _, span := range batch.Spans {
		if batch.Epoch == state.Epoch && (span.Partition != 0 || span.Start+uint64(span.Count) > entryCount) {
			return false, txn.ErrBatchGap.Withf(
				"batch %d ends partition %d at position %d, but the only partition has %d entries",
				batch.Sequence, span.Partition, span.Start+uint64(span.Count), entryCount)
		}
	}
	return store.ApplyBatch(state, batch)
}

// appendLeading appends the leading batches that continue the last known state, and returns their
// number. append_batches accepts them only if the epoch and the sequence number are still those of
// that state, and these two determine the rest of it.
func (a *batchAppender) appendLeading(batches []pendingBatch) (int, error) {
	g := a.gateway
	head := g.head.Load()
	base := head.state
	if a.tip != nil && a.tip.Epoch == base.Epoch && a.tip.Sequence > base.Sequence {
		base = a.tip
	}
	a.tip = nil
	state := base.CloneVT()
	var list []byte
	count := slices.IndexFunc(batches, func(pending pendingBatch) bool {
		// The data of a restore does not pass through Enqueue, so its memory is limited here.
		if pending.batch.Restore != nil && g.replica.Load().getRetainedBytes() > g.getRetentionLimit() {
			return true
		}
		isNew, _ := applyBatch(state, pending.batch, head.entryCount)
		if isNew {
			list = appendElement(list, pending.encoded)
		}
		return !isNew
	})
	if count == 0 {
		return 0, nil
	} else if count < 0 {
		count = len(batches)
	}
	isRefused, err := g.appendRecord(a.session, func(err error) { finishAll(batches[:count], err) },
		`CALL append_batches($1, $2, $3, $4, $5, $6, $7, $8, NULL)`, list, state.Epoch, base.Sequence, state.Sequence,
		state.Restoring, encodeProgress(state))
	if isRefused {
		return 0, nil
	}
	if err == nil {
		a.tip = state
	}
	return count, err
}

// answerLeading reads a confirmed head, answers the leading batches that it refuses or has already,
// and returns their number.
func (a *batchAppender) answerLeading(batches []pendingBatch) (int, error) {
	if _, err := a.gateway.waitForBarrier(a.gateway.ctx); err != nil {
		return 0, wrapUnavailable(err)
	}
	head := a.gateway.head.Load()
	for index, pending := range batches {
		isNew, err := applyBatch(head.state.CloneVT(), pending.batch, head.entryCount)
		if isNew {
			return index, nil
		}
		pending.finish(err)
	}
	return len(batches), nil
}
