package recent

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

// modelSnapshot is all rows after one batch.
type modelSnapshot struct {
	partition.Head
	rows     map[string]*pb.Row
	outcomes map[string][]byte
}

// read answers request as a copy at s does.
func (s modelSnapshot) read(request *pb.ReadRequest) *pb.ReadResult {
	result := &pb.ReadResult{Sequence: s.Sequence, Version: s.Version}
	for _, key := range request.Keys {
		row := s.rows[string(key)]
		version, value := store.PackValue(new([]byte), row.GetVersion(), row.GetValue(), row.GetExpireTime())
		if request.Summarize && row != nil {
			value = store.AppendPackedSummary(nil, version, value)
		}
		result.Values = store.AppendValue(result.Values, version, value)
	}
	for _, id := range request.OutcomeIds {
		result.Outcomes = append(result.Outcomes, s.outcomes[string(id)])
	}
	if scan := request.Scan; scan != nil {
		keys := slices.Sorted(maps.Keys(s.rows))
		if scan.Reverse {
			slices.Reverse(keys)
		}
		for _, key := range keys {
			if (txn.Range{Start: scan.Start, End: scan.End}).Contains([]byte(key)) {
				result.Rows = append(result.Rows, s.rows[key])
			}
		}
		limitRows(result, int(scan.Limit))
	}
	return result
}

func limitRows(result *pb.ReadResult, limit int) {
	if len(result.Rows) > limit {
		result.Rows, result.More = result.Rows[:limit], true
	}
}

// model applies random batches to an Index and keeps every snapshot.
type model struct {
	random    *rand.Rand
	keys      [][]byte
	index     *Index
	snapshots []modelSnapshot
	// hasOpaqueWrites enables range deletes, large values and the batches of a restore.
	hasOpaqueWrites bool
}

// findCollidingKeys returns two keys with the same hash.
func findCollidingKeys() [][]byte {
	keysByHash := map[uint32][]byte{}
	for number := 0; ; number++ {
		key := fmt.Appendf(nil, "k%d", number)
		if other := keysByHash[hashKey(key)]; other != nil {
			return [][]byte{other, key}
		}
		keysByHash[hashKey(key)] = key
	}
}

var collidingKeys = findCollidingKeys()

func newModel(seed uint64, capacityBytes int, hasOpaqueWrites bool) *model {
	m := &model{
		random: rand.New(rand.NewPCG(seed, 0)), keys: slices.Clone(collidingKeys), hasOpaqueWrites: hasOpaqueWrites,
		index: NewIndex(capacityBytes, partition.Head{}), snapshots: []modelSnapshot{{rows: map[string]*pb.Row{}, outcomes: map[string][]byte{}}},
	}
	for number := range 5 + m.random.IntN(200) {
		m.keys = append(m.keys, fmt.Appendf(nil, "k%d", number))
	}
	return m
}

// drawKey prefers the first keys, so that some are written by most batches.
func (m *model) drawKey() []byte { return m.keys[m.random.IntN(1+m.random.IntN(len(m.keys)))] }

func (m *model) drawRange() txn.Range {
	switch left, right := m.drawKey(), m.drawKey(); bytes.Compare(left, right) {
	case -1:
		return txn.Range{Start: left, End: right}
	case 1:
		return txn.PrefixRange(left[:min(len(left), 2)])
	default:
		return txn.Range{Start: left}
	}
}

func (m *model) drawWrite(version uint64) store.Write {
	write := store.Write{Kind: txn.MutationPut, Key: m.drawKey(), Version: version}
	switch choice := m.random.IntN(200); {
	case choice == 0 && m.hasOpaqueWrites:
		keyRange := m.drawRange()
		write.Kind, write.Key, write.Value = txn.MutationDeleteRange, keyRange.Start, keyRange.End
	case choice == 1 && m.hasOpaqueWrites:
		write.Value = bytes.Repeat([]byte{byte(version)}, maxValueBytes+m.random.IntN(2))
	case choice < 60:
		write.Kind = txn.MutationDelete
	default:
		write.Value = bytes.Repeat([]byte{byte(m.random.Uint32())}, m.random.IntN(100))
		write.ExpireTime = m.random.Int64N(2) * m.random.Int64N(txn.MaxExpireTime)
	}
	return write
}

func (m *model) addBatch() { m.index.Add(m.drawBatch()) }

// drawBatch adds a snapshot, and returns its changes.
func (m *model) drawBatch() *store.Changes {
	last := m.snapshots[len(m.snapshots)-1]
	batch := &pb.Batch{Sequence: last.Sequence + 1, FirstVersion: last.Version + 1, LastVersion: last.Version}
	changes, rows := &store.Changes{Batch: batch}, maps.Clone(last.rows)
	for range m.random.IntN(4) {
		batch.LastVersion++
		for range m.random.IntN(6) {
			changes.Writes = append(changes.Writes, m.drawWrite(batch.LastVersion))
		}
	}
	if m.hasOpaqueWrites && m.random.IntN(200) == 0 {
		// The rows of a restore have earlier versions.
		batch.Restore, batch.LastVersion = &pb.Dump{}, batch.LastVersion+1
		changes.Writes = append(changes.Writes, store.Write{Kind: txn.MutationPut, Key: m.drawKey(), Version: 1})
	}
	outcomes := maps.Clone(last.outcomes)
	if m.random.IntN(2) == 0 {
		id := getBatchID(batch.Sequence)
		record := slices.Concat(id, make([]byte, m.random.IntN(30)))
		changes.Outcomes, outcomes[string(id)] = append(changes.Outcomes, record), record
		if batch.LastVersion > last.Version {
			changes.Writes = append(changes.Writes, store.Write{Kind: txn.MutationPut, Key: id, Version: batch.LastVersion})
		}
	}
	for _, write := range changes.Writes {
		switch write.Kind {
		case txn.MutationPut:
			rows[string(write.Key)] = &pb.Row{
				Key: write.Key, Value: write.Value, Version: write.Version, ExpireTime: write.ExpireTime,
			}
		case txn.MutationDelete:
			delete(rows, string(write.Key))
		default:
			maps.DeleteFunc(rows, func(key string, _ *pb.Row) bool {
				return txn.Range{Start: write.Key, End: write.Value}.Contains([]byte(key))
			})
		}
	}
	m.snapshots = append(m.snapshots, modelSnapshot{
		Head: partition.Head{Sequence: batch.Sequence, Version: batch.LastVersion}, rows: rows, outcomes: outcomes,
	})
	return changes
}

// getBatchID returns the ID that the batch with sequence may decide. It may also write a row with that key.
func getBatchID(sequence uint64) []byte { return fmt.Appendf(nil, "k%015d", sequence) }

// drawEarlier returns a snapshot up to maxDistance batches before later.
func (m *model) drawEarlier(later modelSnapshot, maxDistance uint64) modelSnapshot {
	return m.snapshots[later.Sequence-m.random.Uint64N(min(later.Sequence, maxDistance)+1)]
}

// modelRead is a request for the snapshot, which the copy answers from an earlier batch.
type modelRead struct {
	request        *pb.ReadRequest
	snapshot, copy modelSnapshot
}

// drawRead returns a read and its query. Unless isAfterCorrect is set, the copy may be behind Query.After.
func (m *model) drawRead(head modelSnapshot, maxLag uint64, isAfterCorrect bool) (modelRead, []byte) {
	read, query := modelRead{request: &pb.ReadRequest{}, snapshot: head}, Query{}
	if m.random.IntN(2) == 0 {
		read.snapshot = m.drawEarlier(head, 5)
		query.Version = &read.snapshot.Version
	}
	read.copy = m.drawEarlier(read.snapshot, maxLag)
	if query.After = m.drawEarlier(read.copy, 5).Sequence; !isAfterCorrect {
		query.After += m.random.Uint64N(4)
	}
	if choice := m.random.IntN(8); choice < 2 && query.Version == nil {
		query.OutcomeIDs = [][]byte{getBatchID(m.drawEarlier(head, 5).Sequence), getBatchID(head.Sequence)}
		if query.Keys, read.request.OutcomeIds = query.OutcomeIDs, query.OutcomeIDs; choice == 0 {
			read.request.Keys, read.request.OutcomeIds = query.Keys, nil
		}
	} else if choice < 5 {
		keyRange := m.drawRange()
		query.Scan = &pb.ScanRange{
			Start: keyRange.Start, End: keyRange.End, Limit: 1 + m.random.Uint32N(20), Reverse: m.random.IntN(2) == 0,
		}
		// As for a shard that has a part of the range.
		if read.request.Scan = query.Scan.CloneVT(); m.random.IntN(4) == 0 {
			query.Scan.Start, query.Scan.End = nil, nil
		}
	} else {
		for range 1 + m.random.IntN(12) {
			query.Keys = append(query.Keys, m.drawKey())
		}
		read.request.Keys, read.request.Summarize = query.Keys[m.random.IntN(len(query.Keys)):], m.random.IntN(4) == 0
	}
	return read, query.Encode()
}

// checkReads requires each read of one probe to be right or refused, and returns those that were refused.
func (m *model) checkReads(t *testing.T, maxLag uint64, isAfterCorrect bool) (refused []modelRead) {
	head := m.drawEarlier(m.snapshots[len(m.snapshots)-1], 2)
	reads, queries := make([]modelRead, readsPerProbe), make([][]byte, readsPerProbe)
	for index := range reads {
		reads[index], queries[index] = m.drawRead(head, maxLag, isAfterCorrect)
	}
	reply := m.index.Answer(head.Head, queries)
	for index, read := range reads {
		expected, rowLimit := read.snapshot.read(read.request), int(read.request.Scan.GetLimit())
		if read.request.Scan != nil {
			read.request.Scan.Limit += ScanMarginRows
		}
		actual := read.copy.read(read.request)
		if answer, isFound := ParseAnswer(reply, index); !isFound || !answer.Apply(read.request, actual, rowLimit) {
			refused = append(refused, read)
			continue
		}
		limitRows(actual, rowLimit)
		actual.Sequence, actual.Version = expected.Sequence, expected.Version
		if !expected.EqualVT(actual) {
			require.Failf(t, "wrong result", "request %v from batch %d to batch %d:\nexpected %v\nactual %v",
				read.request, read.copy.Sequence, read.snapshot.Sequence, expected, actual)
		}
	}
	return refused
}

const (
	seedCount     = 20
	batchCount    = 400
	readsPerProbe = 4
)

// The index is small enough to evict by count and by size, and to wrap many times.
func TestOverlayEqualsSnapshotOrIsRefused(t *testing.T) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m, refusedCount := newModel(seed, 12<<10<<(seed%4), true), 0
			for range batchCount {
				m.addBatch()
				refusedCount += len(m.checkReads(t, 20, false))
			}
			require.Positive(t, refusedCount)
			require.Less(t, refusedCount, batchCount*readsPerProbe*9/10)
		})
	}
}

func TestOverlayOfBatchesThatAreAddedTogether(t *testing.T) {
	m, refusedCount := newModel(1, 128<<10, false), 0
	for range batchCount {
		m.index.Add(m.drawBatch(), m.drawBatch(), m.drawBatch())
		require.Equal(t, m.snapshots[len(m.snapshots)-1].Head, m.index.GetHead())
		refusedCount += len(m.checkReads(t, 10, true))
	}
	require.Less(t, refusedCount, batchCount*readsPerProbe/20)
}

func TestOverlayIsRefusedOnlyForPageThatDeletesHaveShortened(t *testing.T) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m, refusedCount := newModel(seed, 128<<10, false), 0
			for range batchCount {
				m.addBatch()
				for _, read := range m.checkReads(t, 10, true) {
					require.True(t, read.copy.read(read.request).More, "request %v", read.request)
					refusedCount++
				}
			}
			require.Less(t, refusedCount, batchCount*readsPerProbe/20)
		})
	}
}
