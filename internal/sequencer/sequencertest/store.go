package sequencertest

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

type queuedEntry struct {
	entry, summary txn.Entry
	time           int64
}

type storedOutcome struct {
	record   txn.Record
	sequence uint64
}

// Store is a backing database in memory that keeps every snapshot. It compares each batch that it
// applies with the model, so it suits small key spaces only. It is not safe for concurrent use.
type Store struct {
	State *pb.State
	// Batches[i] has sequence i+1.
	Batches []*pb.Batch
	// MaxFloor is the version below which a read may be refused as too old. The test raises it.
	MaxFloor uint64
	// PrefetchTimeout, unless it is zero, is the wait after which an entry may be deferred. It may then be
	// aborted only if it is large, or if its ID was first enqueued txn.MaxQueueWait ago.
	PrefetchTimeout time.Duration
	// AllowsAbortAfterDeferral permits the abort of any deferred entry whose ID was first enqueued txn.MaxQueueWait ago.
	AllowsAbortAfterDeferral bool
	// Coverage counts the kinds of outcome, so that a test can assert which ones it reached.
	Coverage map[string]int

	partitions [][]queuedEntry
	// snapshots[i] has the rows after batch i.
	snapshots []map[string]row
	outcomes  map[txn.ID]storedOutcome
	// deferralTimes has the earliest enqueue time of each ID that was skipped without an outcome.
	deferralTimes map[txn.ID]int64
	// failedIDs has the IDs whose outcome a failed read requested, or one for which its batch may not have waited.
	failedIDs map[txn.ID]bool
	// awaitedIDs has, for a batch, the IDs whose outcomes were being read when it was sent.
	awaitedIDs  map[*pb.Batch][]txn.ID
	model       model
	expiryIndex []indexedDeadline
}

// NewStore returns an empty Store.
func NewStore(partitionCount int) *Store {
	return &Store{
		State: &pb.State{}, Coverage: map[string]int{}, partitions: make([][]queuedEntry, partitionCount),
		snapshots: []map[string]row{{}}, outcomes: map[txn.ID]storedOutcome{}, model: model{rows: map[string]row{}},
		deferralTimes: map[txn.ID]int64{}, failedIDs: map[txn.ID]bool{}, awaitedIDs: map[*pb.Batch][]txn.ID{},
	}
}

// Summarize returns the summary form of entry, which must be valid.
func Summarize(entry txn.Entry) txn.Entry {
	summary, err := new(txn.Summarizer).AppendSummary(nil, entry)
	if err != nil {
		panic(err)
	}
	return summary
}

// Enqueue appends entry to partition at the cluster time now.
func (s *Store) Enqueue(partition int, entry txn.Entry, now int64) {
	s.partitions[partition] = append(s.partitions[partition],
		queuedEntry{entry: entry, summary: Summarize(entry), time: now})
}

// GetChunk returns up to maxEntries entries of partition from start, or nil if there are none.
func (s *Store) GetChunk(partition uint32, start uint64, maxEntries int) *pb.Chunk {
	entries := s.partitions[partition][start:]
	if len(entries) == 0 {
		return nil
	}
	chunk := &pb.Chunk{Partition: partition, Start: start}
	for _, queued := range entries[:min(len(entries), maxEntries)] {
		chunk.Entries, chunk.Times = append(chunk.Entries, queued.summary), append(chunk.Times, queued.time)
	}
	return chunk
}

// GetQueueDepth returns the number of entries that no batch has consumed.
func (s *Store) GetQueueDepth() (depth int) {
	for partition, entries := range s.partitions {
		depth += len(entries) - int(store.GetCursor(s.State, uint32(partition)))
	}
	return depth
}

// GetVersion returns the last version of the batch with sequence.
func (s *Store) GetVersion(sequence uint64) uint64 {
	if sequence == 0 {
		return 0
	}
	return s.Batches[sequence-1].LastVersion
}

// GetRow returns the current version and value of key.
func (s *Store) GetRow(key []byte) (version uint64, value []byte) {
	current := s.snapshots[s.State.Sequence][string(key)]
	return current.version, current.value
}

// Update applies update and returns a copy of the state, as store.Log.Update does.
func (s *Store) Update(update *pb.Update) (*pb.State, error) {
	err := store.ApplyUpdate(s.State, update)
	return s.State.CloneVT(), err
}

// Read answers a prefetch from the snapshot after the batch with sequence.
func (s *Store) Read(request *pb.ReadRequest, sequence uint64) *pb.ReadResult {
	result := &pb.ReadResult{Sequence: sequence, Version: s.GetVersion(sequence)}
	for _, key := range request.Keys {
		current := s.snapshots[sequence][string(key)]
		if request.Summarize {
			current.value = txn.AppendValueSummary(nil, current.value)
		}
		version, value := store.PackValue(new([]byte), current.version, current.value, current.expireTime)
		result.Values = store.AppendValue(result.Values, version, value)
	}
	if request.Scan != nil {
		s.scanRows(request.Scan, sequence, result)
	}
	if request.ExpiryScan != nil {
		s.readExpiryIndex(request.ExpiryScan, sequence, result)
	}
	var horizon int64
	if sequence > 0 {
		horizon = s.Batches[sequence-1].Horizon
	}
	for _, id := range request.OutcomeIds {
		stored := s.outcomes[txn.ID(id)]
		if stored.sequence > sequence {
			stored.record = nil
		}
		result.Outcomes = append(result.Outcomes,
			store.SelectOutcome(txn.ID(id), stored.record, horizon, s.State.RestoreTime))
	}
	return result
}

// Commit applies batch. refusal is the answer of the fence. violation is not nil if batch differs
// from running its entries one at a time.
func (s *Store) Commit(batch *pb.Batch) (refusal, violation error) {
	isApplied, refusal := store.ApplyBatch(s.State, batch)
	if !isApplied {
		return refusal, nil
	}
	s.Batches = append(s.Batches, batch)
	var queued []queuedEntry
	var entries []txn.Entry
	for _, span := range batch.Spans {
		for _, element := range s.partitions[span.Partition][span.Start:][:span.Count] {
			queued, entries = append(queued, element), append(entries, element.entry)
		}
	}
	var changes store.Changes
	if err := changes.Expand(batch, entries); err != nil {
		return nil, err
	}
	s.applyWrites(changes.Writes)
	if err := s.checkOutcomes(batch, queued, changes.Outcomes); err != nil {
		return nil, fmt.Errorf("batch %d: %w", batch.Sequence, err)
	}
	return nil, s.model.compareRows(s.snapshots[batch.Sequence])
}

func (s *Store) applyWrites(writes []store.Write) {
	rows := maps.Clone(s.snapshots[len(s.snapshots)-1])
	for _, write := range writes {
		switch write.Kind {
		case txn.MutationPut:
			rows[string(write.Key)] = row{write.Value, write.Version, write.ExpireTime}
			if write.ExpireTime != 0 {
				entry := store.AppendExpiryEntry(nil, write.ExpireTime, write.Key)
				s.expiryIndex = append(s.expiryIndex, indexedDeadline{entry: entry, sequence: s.State.Sequence})
			}
		case txn.MutationDelete:
			delete(rows, string(write.Key))
		default:
			maps.DeleteFunc(rows, func(key string, _ row) bool {
				return key >= string(write.Key) && key < string(write.Value)
			})
		}
	}
	s.snapshots = append(s.snapshots, rows)
}

func (s *Store) checkOutcomes(batch *pb.Batch, queued []queuedEntry, records []txn.Record) error {
	if err := s.model.expireKeys(batch); err != nil {
		return err
	}
	s.Coverage["expired key"] += len(batch.ExpiredKeys)
	s.Coverage["add keeps deadline"] += len(batch.AddExpiries)
	if len(records) > 0 && s.CountExpiredKeys(batch.Time) > 0 {
		s.Coverage["outcome during expiry backlog"]++
	}
	results := txn.NewReader(batch.Results)
	for _, element := range queued {
		id := element.entry.ID()
		status, _ := store.ReadResult(&results)
		_, isResend := s.outcomes[id]
		isExpired := id.Time() < max(batch.Horizon, s.State.RestoreTime)
		mayDefer := !element.entry.IsQuery() || s.failedIDs[id]
		queueWait := time.Duration(store.GetClusterTime(batch)-element.time) * time.Microsecond
		mayTimeOut := s.PrefetchTimeout != 0 && queueWait >= s.PrefetchTimeout
		firstEnqueueTime := min(element.time, cmp.Or(s.deferralTimes[id], element.time))
		if status == store.StatusSkipped && !isResend && !isExpired && (mayDefer || mayTimeOut) {
			s.deferralTimes[id] = firstEnqueueTime
			if slices.Contains(s.awaitedIDs[batch], id) {
				s.Coverage["waited for outcome"]++
			} else {
				s.Coverage["deferred"]++
			}
			continue
		}
		if (status == store.StatusSkipped) != (isResend || isExpired) {
			return fmt.Errorf("transaction %s has result %s with resend=%t and expired=%t", id, status,
				isResend, isExpired)
		}
		if status == store.StatusSkipped {
			s.Coverage[fmt.Sprintf("skipped expired=%t", isExpired)]++
			continue
		}
		record := records[0]
		records = records[1:]
		if id.Time() > s.State.MaxIdTime {
			return fmt.Errorf("transaction %s is dated after max_id_time %d", id, s.State.MaxIdTime)
		}
		isOverdue := store.GetClusterTime(batch)-firstEnqueueTime > txn.MaxQueueWait.Microseconds()
		isAborted := queueWait > txn.MaxQueueWait ||
			(s.AllowsAbortAfterDeferral && isOverdue && status == txn.StatusAborted)
		if !isAborted && mayTimeOut && status == txn.StatusAborted && !element.entry.IsQuery() &&
			(isOverdue || isLarge(element.entry)) {
			isAborted = true
			s.Coverage["aborted after prefetch timeout"]++
		}
		if !isAborted && isOverdue && status == txn.StatusAborted && hasOperands(element.entry) {
			isAborted = true
			s.Coverage["aborted after deferral"]++
		}
		if err := s.model.check(element.entry, isAborted, batch, record, s.MaxFloor); err != nil {
			return err
		}
		s.outcomes[id] = storedOutcome{record: record, sequence: batch.Sequence}
		s.countOutcome(record)
	}
	return nil
}

// hasOperands reports whether entry may wait for the value of a key.
func hasOperands(entry txn.Entry) bool {
	var decoder txn.Decoder
	var t txn.Transaction
	return decoder.Decode(entry, &t) == nil && (len(t.IdempotencyKey)+len(t.Conditions) > 0 || t.Script != nil ||
		slices.ContainsFunc(t.Mutations, func(m txn.Mutation) bool { return m.Kind == txn.MutationAdd }))
}

// isLarge reports whether entry may need more than the documented 256 reads.
func isLarge(entry txn.Entry) bool {
	var decoder txn.Decoder
	var t txn.Transaction
	return decoder.Decode(entry, &t) == nil &&
		len(t.ReadKeys)+len(t.ReadRanges)+len(t.Conditions)+len(t.Mutations)+min(len(t.IdempotencyKey), 1) > 256
}

func (s *Store) countOutcome(record txn.Record) {
	outcome, _ := record.Decode()
	s.Coverage[outcome.Status.String()]++
	if outcome.Conflict != nil {
		s.Coverage[fmt.Sprintf("conflict %d", outcome.Conflict.Reason)]++
	}
	for _, failure := range outcome.Failures {
		s.Coverage[fmt.Sprintf("failure %d", failure.Reason)]++
	}
}

// FailRead returns a result with err for request. From then on even a query for one of its outcomes may be deferred.
func (s *Store) FailRead(request *pb.ReadRequest, err error) *pb.ReadResult {
	s.ObserveOutcomeReads([]*pb.ReadRequest{request})
	return store.NewFailedResult(err)
}

// ObserveOutcomeReads lets even a query for one of the outcomes of requests be deferred from now on. It returns their IDs.
func (s *Store) ObserveOutcomeReads(requests []*pb.ReadRequest) (ids []txn.ID) {
	for _, request := range requests {
		for _, id := range request.OutcomeIds {
			s.failedIDs[txn.ID(id)], ids = true, append(ids, txn.ID(id))
		}
	}
	return ids
}

// ObserveSend takes a batch that is being sent, and the reads that its sequencer has outstanding.
func (s *Store) ObserveSend(batch *pb.Batch, outstanding []*pb.ReadRequest) {
	s.awaitedIDs[batch] = s.ObserveOutcomeReads(outstanding)
}

// GetOutcome returns the outcome of id, or nil.
func (s *Store) GetOutcome(id txn.ID) txn.Record { return s.outcomes[id].record }

// ListDeferredIDs returns the ID of each entry that a batch has deferred.
func (s *Store) ListDeferredIDs() iter.Seq[txn.ID] { return maps.Keys(s.deferralTimes) }

// CheckVerdict returns an error unless record is the durable answer for its ID, or a request to
// resend.
func (s *Store) CheckVerdict(record txn.Record) error {
	if record.Status() == txn.StatusDeferred {
		return nil
	}
	if record.Status() == txn.StatusRefused && s.State.ClusterVersion >= wire.ClusterVersion6 {
		s.Coverage["refused"]++
		if stored := s.outcomes[record.ID()].record; stored != nil && stored.Status() == txn.StatusCommitted {
			return fmt.Errorf("transaction %s was refused, but has committed", record.ID())
		}
		return nil
	}
	id := record.ID()
	stored := s.outcomes[id].record
	if bytes.Equal(record, stored) ||
		bytes.Equal(record, store.SelectOutcome(id, stored, s.State.Horizon, s.State.RestoreTime)) {
		return nil
	}
	return fmt.Errorf("verdict for transaction %s is %x, but the stored outcome is %x", id,
		[]byte(record), []byte(stored))
}
