package postgres

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

type queueEntry struct {
	entry txn.Entry
	time  int64
}

// replica is a gateway's copy of the confirmed log after a checkpoint, and its expansion.
type replica struct {
	overlay overlay
	// position is that of the last record added. Only runRounds uses it.
	position int64
	// isCurrent is set once the overlay has reached the head for the first time.
	isCurrent atomic.Bool
	logBytes  atomic.Int64

	mutex sync.Mutex
	// entries[0] is at queue position entryStart, and batches[0] has sequence number batchStart.
	entryStart, batchStart uint64
	entries                []queueEntry
	batches                []*pb.Batch
}

func newReplica(flushed *pb.State) *replica {
	r := &replica{entryStart: store.GetCursor(flushed, 0), batchStart: flushed.Sequence + 1}
	r.overlay.reset(flushed)
	return r
}

// replayPositionQuery bisects the log for the last position before the head whose record is deleted or has nothing
// after batch $1 and entry $2. A scan would visit all deleted records that an old snapshot retains.
const replayPositionQuery = `WITH RECURSIVE bounds (low, high) AS (
		SELECT 0::bigint, log_position FROM get_head()
	UNION ALL
		SELECT CASE WHEN is_needed THEN low ELSE middle END, CASE WHEN is_needed THEN middle ELSE high END
		FROM bounds, LATERAL (SELECT (low + high) / 2 AS middle) AS step, LATERAL (SELECT count(*) > 0 AS is_needed FROM (
			SELECT sequence, entry_count FROM log_0 WHERE log_position = middle UNION ALL
			SELECT sequence, entry_count FROM log_1 WHERE log_position = middle UNION ALL
			SELECT sequence, entry_count FROM log_2 WHERE log_position = middle UNION ALL
			SELECT sequence, entry_count FROM log_3 WHERE log_position = middle
		) AS log WHERE sequence > $1 OR entry_count > $2) AS probe
		WHERE low + 1 < high)
	SELECT max(low) FROM bounds`

// loadReplica returns a replica at the checkpoint, which skips the records that are kept only for change feeds.
func (s *session) loadReplica(ctx context.Context) (*replica, error) {
	var flushed checkpoint
	err := s.runConfirmed(ctx, roundTimeout, func(batch *pgx.Batch) { queueCheckpointQuery(batch, &flushed) })
	if err != nil {
		return nil, err
	}
	r := newReplica(flushed.state)
	return r, s.runConfirmed(ctx, roundTimeout, func(batch *pgx.Batch) {
		batch.Queue(replayPositionQuery, flushed.state.Sequence, r.entryStart).QueryRow(scanInto(&r.position))
	})
}

func (r *replica) getRetainedBytes() int64 { return r.logBytes.Load() + r.overlay.byteCount.Load() }

// addRecords adds the entries and batches that r lacks. It returns txn.ErrTruncated if some are
// missing between r and records.
func (r *replica) addRecords(records []*logRecord) (hasEntries, hasBatches bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entryCount, batchCount := len(r.entries), len(r.batches)
	for _, record := range records {
		if err = r.addRecord(record); err != nil {
			break
		}
		r.position = record.position
	}
	return len(r.entries) > entryCount, len(r.batches) > batchCount, err
}

func (r *replica) addRecord(record *logRecord) error {
	entries, err := selectNewElements(record.entries, record.entryCount, r.entryStart+uint64(len(r.entries)))
	if err != nil {
		return err
	}
	batches, err := selectNewElements(record.batches, record.state.Sequence, r.batchStart-1+uint64(len(r.batches)))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		r.entries = append(r.entries, queueEntry{entry, record.time})
		r.logBytes.Add(int64(len(entry)))
	}
	for _, encoded := range batches {
		batch := &pb.Batch{}
		if err := batch.UnmarshalVT(encoded); err != nil {
			return txn.ErrMalformed.Withf("batch in log record %d: %w", record.position, err)
		}
		r.batches = append(r.batches, batch)
		r.logBytes.Add(int64(batch.SizeVT()))
	}
	return nil
}

// selectNewElements returns the elements of list after the first knownCount of the whole log, which
// has totalCount up to the end of list.
func selectNewElements(list []byte, totalCount, knownCount uint64) ([][]byte, error) {
	if totalCount <= knownCount {
		return nil, nil
	}
	elements, err := splitList(list)
	if err != nil {
		return nil, err
	}
	if totalCount-knownCount > uint64(len(elements)) {
		return nil, txn.ErrTruncated.Withf("log continues with element %d, expected element %d",
			totalCount-uint64(len(elements)), knownCount)
	}
	return elements[uint64(len(elements))-(totalCount-knownCount):], nil
}

// appendEntries appends up to maxCount entries from queue position start.
func (r *replica) appendEntries(buffer []queueEntry, start uint64, maxCount int) ([]queueEntry, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if start < r.entryStart {
		return nil, txn.ErrTruncated.Withf("queue position %d is before the oldest retained position %d",
			start, r.entryStart)
	}
	entries := r.entries[min(start-r.entryStart, uint64(len(r.entries))):]
	return append(buffer, entries[:min(len(entries), maxCount)]...), nil
}

// getBatch returns the batch with sequence, or nil if there is none yet.
func (r *replica) getBatch(sequence uint64) (*pb.Batch, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if sequence < r.batchStart {
		return nil, txn.ErrTruncated.Withf("batch %d is before the oldest retained batch %d", sequence, r.batchStart)
	}
	if sequence-r.batchStart >= uint64(len(r.batches)) {
		return nil, nil
	}
	return r.batches[sequence-r.batchStart], nil
}

// trim forgets what the tables have, given a confirmed checkpoint.
func (r *replica) trim(flushedSequence uint64) {
	r.forgetThrough(r.overlay.dropSegments(flushedSequence))
}

// forgetThrough drops the batches through floor, and their entries.
func (r *replica) forgetThrough(floor *pb.State) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entryCount, batchCount := store.GetCursor(floor, 0)-r.entryStart, floor.Sequence+1-r.batchStart
	byteCount := 0
	for _, queued := range r.entries[:entryCount] {
		byteCount += len(queued.entry)
	}
	for _, batch := range r.batches[:batchCount] {
		byteCount += batch.SizeVT()
	}
	r.logBytes.Add(-int64(byteCount))
	clear(r.entries[:entryCount])
	clear(r.batches[:batchCount])
	r.entries, r.batches = r.entries[entryCount:], r.batches[batchCount:]
	r.entryStart, r.batchStart = r.entryStart+entryCount, r.batchStart+batchCount
}

// waitForRecords ends a stream while rounds fail, so that its client moves to another gateway.
func (g *Gateway) waitForRecords(ctx context.Context, added <-chan struct{}) error {
	if err := g.roundError.get(); err != nil {
		return err
	}
	return g.waitFor(ctx, added)
}

// Drain implements store.Log.
func (g *Gateway) Drain(ctx context.Context, request *pb.DrainRequest, emit func(*pb.Chunk) error) error {
	if request.Partition != 0 {
		return txn.ErrInvalidArgument.Withf("partition is %d, but the PostgreSQL backend has only partition 0",
			request.Partition)
	}
	var summarizer txn.Summarizer
	var entries []queueEntry
	var scratch []byte
	var ends []int
	for start := request.Start; ctx.Err() == nil; {
		added := g.entriesAdded.getChannel()
		var err error
		if entries, err = g.replica.Load().appendEntries(entries[:0], start, store.MaxChunkEntries); err == nil &&
			len(entries) == 0 {
			err = g.waitForRecords(ctx, added)
		}
		chunk := &pb.Chunk{
			Start: start, Times: make([]int64, 0, len(entries)), Entries: make([][]byte, 0, len(entries)),
		}
		scratch, ends = scratch[:0], ends[:0]
		for index := 0; err == nil && index < len(entries) && len(scratch) < store.MaxChunkBytes; index++ {
			scratch, err = summarizer.AppendSummary(scratch, entries[index].entry)
			chunk.Times, ends = append(chunk.Times, entries[index].time), append(ends, len(scratch))
		}
		summaries, offset := slices.Clone(scratch), 0
		for _, end := range ends {
			chunk.Entries, offset = append(chunk.Entries, summaries[offset:end:end]), end
		}
		if err == nil && len(ends) > 0 {
			err = emit(chunk)
		}
		if err != nil {
			return err
		}
		start += uint64(len(ends))
	}
	return txn.AsError(ctx.Err())
}

// Follow implements store.Log.
func (g *Gateway) Follow(ctx context.Context, request *pb.FollowRequest, emit func(*pb.Batch) error) error {
	for sequence := request.AfterSequence + 1; ctx.Err() == nil; {
		added := g.batchesAdded.getChannel()
		batch, err := g.replica.Load().getBatch(sequence)
		if batch != nil {
			err = emit(batch)
			sequence++
		} else if err == nil {
			err = g.waitForRecords(ctx, added)
		}
		if err != nil {
			return err
		}
	}
	return txn.AsError(ctx.Err())
}
