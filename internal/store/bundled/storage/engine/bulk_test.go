package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

const bulkKeyCount = 40

// bulkModel drives an engine through bulk loads, and has the rows that each version must show.
type bulkModel struct {
	*rand.Rand
	t      *testing.T
	engine *Engine
	// log has every batch, and states the rows after each. The first state is empty.
	log    []*store.Changes
	states []map[string]string
	load   *pb.BulkLoad
	// loadedRows are those of load.
	loadedRows                  map[string]string
	missingCount, completeCount int
}

func (m *bulkModel) getRows() map[string]string { return m.states[len(m.states)-1] }

func (m *bulkModel) pickRange(within txn.Range) txn.Range {
	for {
		keyRange := txn.Range{Start: makeKey(m.IntN(bulkKeyCount)), End: makeKey(m.IntN(bulkKeyCount + 1))}
		if !keyRange.IsEmpty() && (txn.RangeSet{within}).Covers(keyRange) {
			return keyRange
		}
	}
}

func (m *bulkModel) applyBatch(step *pb.BulkLoad, writes ...store.Write) {
	version, rows := uint64(len(m.states)), maps.Clone(m.getRows())
	for index := range writes {
		write := &writes[index]
		switch write.Version = version; write.Kind {
		case txn.MutationPut:
			rows[string(write.Key)] = string(write.Value)
		case txn.MutationDelete:
			delete(rows, string(write.Key))
		default:
			maps.DeleteFunc(rows, func(key, _ string) bool {
				return txn.Range{Start: write.Key, End: write.Value}.Contains([]byte(key))
			})
		}
	}
	if step.GetPhase() == pb.BulkLoad_PHASE_ACTIVE {
		maps.Copy(rows, m.loadedRows)
	}
	changes := &store.Changes{Batch: &pb.Batch{Sequence: version, LastVersion: version, BulkLoad: step}, Writes: writes}
	m.log, m.states = append(m.log, changes), append(m.states, rows)
	require.NoError(m.t, m.engine.Apply(m.t.Context(), changes, nil))
}

func (m *bulkModel) enterPhase(phase pb.BulkLoad_Phase) {
	requested, version := m.load.CloneVT(), uint64(len(m.states))
	requested.RequestedPhase = phase
	m.load = store.PlanBulkStep(m.load, requested, version, version)
	m.applyBatch(m.load)
}

func (m *bulkModel) writeKey() {
	write := makePut(makeKey(m.IntN(bulkKeyCount)), fmt.Append(nil, len(m.states)))
	if m.IntN(2) == 0 {
		write.Kind, write.Value = txn.MutationDelete, nil
	}
	if !store.IsBulkLoadOpen(m.load) || !store.GetBulkRange(m.load).Contains(write.Key) {
		m.applyBatch(nil, write)
	}
}

// beginLoad deletes a range just before it reserves that, so the runs must end up above the delete.
func (m *bulkModel) beginLoad() {
	keyRange := m.pickRange(txn.Range{})
	m.applyBatch(nil, store.Write{Kind: txn.MutationDeleteRange, Key: keyRange.Start, Value: keyRange.End})
	m.load = &pb.BulkLoad{
		Number: m.load.GetNumber() + 1, Start: keyRange.Start, End: keyRange.End,
		ActivationSequence: m.load.GetActivationSequence(),
	}
	m.loadedRows = make(map[string]string)
	for index := range bulkKeyCount {
		if keyRange.Contains(makeKey(index)) && m.IntN(3) > 0 {
			m.loadedRows[string(makeKey(index))] = fmt.Sprint("load ", m.load.Number)
		}
	}
	m.enterPhase(pb.BulkLoad_PHASE_RESERVED)
	m.enterPhase(pb.BulkLoad_PHASE_STAGING)
}

func listRows(rows map[string]string, keyRange txn.Range) (selected []*pb.Row) {
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		if keyRange.Contains([]byte(key)) {
			selected = append(selected, &pb.Row{Key: []byte(key), Value: []byte(rows[key]), Version: 1})
		}
	}
	return selected
}

func newRunChunk(t *testing.T, number uint64, keyRange txn.Range, rows []*pb.Row) *clusterpb.RunChunk {
	var output bytes.Buffer
	builder := RunBuilder{Output: &output}
	for _, row := range rows {
		require.NoError(t, builder.AddRow(row))
	}
	deadlines, err := builder.FinishRun()
	table := output.Bytes()
	require.NoError(t, err)
	return &clusterpb.RunChunk{
		LoadNumber: number, Range: &clusterpb.KeyRange{Start: keyRange.Start, End: keyRange.End},
		Table: table, Deadlines: deadlines, IsLast: true, Checksum: xxh3.Hash(table),
	}
}

// runWhileAging lets the snapshots expire that task waits for.
func runWhileAging(t *testing.T, e *Engine, task func() error) (err error) {
	result := make(chan error, 1)
	go func() { result <- task() }()
	waitUntil(t, func() bool {
		select {
		case err = <-result:
			return true
		default:
			ageSnapshots(e, 0)
			return false
		}
	})
	return err
}

func addRun(t *testing.T, e *Engine, chunk *clusterpb.RunChunk) error {
	receiver, err := e.NewRunReceiver()
	require.NoError(t, err)
	defer receiver.Close()
	return runWhileAging(t, e, func() error { return receiver.AddChunk(t.Context(), chunk) })
}

func (m *bulkModel) advanceLoad() {
	switch choice := m.IntN(8); {
	case !store.IsBulkLoadOpen(m.load):
		m.beginLoad()
	case choice == 0:
		m.enterPhase(pb.BulkLoad_PHASE_ABANDONED)
	case choice <= 2:
		isComplete := m.engine.GetReadyRanges(m.load.Number).Covers(store.GetBulkRange(m.load))
		wasMissing := m.engine.GetApplied().Bulk.checkRange(store.GetBulkRange(m.load)) != nil
		m.enterPhase(pb.BulkLoad_PHASE_ACTIVE)
		isMissing := m.engine.GetApplied().Bulk.checkRange(store.GetBulkRange(m.load)) != nil
		require.Equal(m.t, !isComplete || wasMissing, isMissing)
		if !isMissing {
			m.completeCount++
		}
	case choice == 3:
		// A move drops a part of the range and copies it again.
		require.NoError(m.t, m.engine.DropRange(m.t.Context(), m.pickRange(store.GetBulkRange(m.load))))
	default:
		keyRange := store.GetBulkRange(m.load)
		if m.IntN(2) == 0 {
			keyRange = m.pickRange(keyRange)
		}
		require.NoError(m.t, addRun(m.t, m.engine, newRunChunk(m.t, m.load.Number, keyRange, listRows(m.loadedRows, keyRange))))
	}
}

func (m *bulkModel) importMissingRows() {
	bulk := m.engine.GetApplied().Bulk
	for _, keyRange := range bulk.GetMissing() {
		importer := m.engine.NewImporter(keyRange)
		dump := &pb.Dump{Rows: listRows(m.getRows(), keyRange)}
		require.NoError(m.t, importer.Add(m.t.Context(), dump, func([]byte) bool { return false }))
		require.NoError(m.t, runWhileAging(m.t, m.engine, func() error { return importer.Close(m.t.Context()) }))
		m.missingCount++
	}
	require.NoError(m.t, m.engine.ClearMissing(bulk, bulk.GetMissing()))
}

func (m *bulkModel) crash() {
	require.NoError(m.t, m.engine.Close())
	m.engine = openEngine(m.t, m.engine.options)
	for _, changes := range m.log[m.engine.GetApplied().Sequence:] {
		require.NoError(m.t, m.engine.Apply(m.t.Context(), changes, nil))
		m.checkReads()
	}
}

func (m *bulkModel) requireRows(version uint64, keyRange txn.Range, actual []*pb.Row) {
	isEqual := func(a, b *pb.Row) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }
	expected := listRows(m.states[version], keyRange)
	require.True(m.t, slices.EqualFunc(expected, actual, isEqual), "version %d: expected %v, actual %v", version, expected, actual)
}

// checkRead requires that read answers with the rows of version, unless some are missing or the snapshot has expired.
func (m *bulkModel) checkRead(version uint64, read func(*pb.ReadRequest) *pb.ReadResult) {
	key, keyRange := makeKey(m.IntN(bulkKeyCount)), m.pickRange(txn.Range{})
	scan := &pb.ScanRange{Start: keyRange.Start, End: keyRange.End, Limit: 1 + m.Uint32N(bulkKeyCount), Reverse: m.IntN(2) == 0}
	result := read(&pb.ReadRequest{Keys: [][]byte{key}, Scan: scan, Version: &version})
	if result.Error != nil {
		if err := wire.DecodeError(result.Error); result.Error.Reason != txn.ErrSnapshotExpired.Reason {
			require.ErrorContains(m.t, err, errMissingRows.Message)
		}
		return
	}
	_, value := store.ReadValue(new(txn.NewReader(result.Values)))
	require.Equal(m.t, m.states[version][string(key)], string(value), "%s at version %d", key, version)
	scanned := GetScannedRange(scan, result)
	if scan.Reverse {
		slices.Reverse(result.Rows)
	}
	m.requireRows(version, scanned, result.Rows)
}

func (m *bulkModel) checkReads() {
	latest := m.engine.GetApplied().Version
	m.checkRead(latest, m.engine.Read)
	m.checkRead(latest-m.Uint64N(min(latest, 5)+1), m.engine.Read)
}

func (m *bulkModel) checkExports() {
	version, keyRange := m.engine.GetApplied().Version, m.pickRange(txn.Range{})
	missingErr := m.engine.GetApplied().Bulk.checkRange(keyRange)
	export, err := m.engine.OpenExport(nil)
	require.NoError(m.t, err)
	defer export.Close()
	var emitted, paged []*pb.Row
	require.Equal(m.t, missingErr, export.Emit(m.t.Context(), Selection{Ranges: []txn.Range{keyRange}}, func(dump *pb.Dump) error {
		emitted = append(emitted, dump.Rows...)
		return nil
	}))
	m.checkRead(version, func(request *pb.ReadRequest) *pb.ReadResult { return export.Read(m.t.Context(), request) })
	for pages := m.engine.NewRowReader(keyRange, PageOptions{MaxBytes: 100}); ; {
		page, err := pages.ReadPage()
		require.Equal(m.t, missingErr, err)
		if err != nil {
			return
		} else if paged = append(paged, page.Rows...); page.Last {
			break
		}
	}
	m.requireRows(version, keyRange, emitted)
	m.requireRows(version, keyRange, paged)
}

func TestBulkLoadsMatchModel(t *testing.T) {
	var missingCount, completeCount int
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &bulkModel{Rand: rand.New(rand.NewPCG(seed, 0)), t: t, states: []map[string]string{{}}}
			m.engine = openEngine(t, Options{hasAllImages: true})
			for range 150 {
				switch choice := m.IntN(20); {
				case choice < 6:
					m.writeKey()
				case choice < 12:
					m.advanceLoad()
				case choice < 15:
					makeCheckpoint(t, m.engine)
					ageSnapshots(m.engine, m.IntN(2))
				case choice == 15:
					m.engine.rows.NewSweeper().Purge(t.Context(), rowcache.EvictAll, 0)
				case choice == 16:
					m.crash()
				case choice == 17:
					m.checkExports()
				default:
					m.importMissingRows()
				}
				m.checkReads()
			}
			missingCount, completeCount = missingCount+m.missingCount, completeCount+m.completeCount
		})
	}
	require.Positive(t, missingCount)
	require.Positive(t, completeCount)
}

func TestInvalidRunsAreRefused(t *testing.T) {
	m := &bulkModel{t: t, engine: openEngine(t, Options{}), states: []map[string]string{{}}}
	keyRange := txn.Range{Start: makeKey(10), End: makeKey(20)}
	m.load = &pb.BulkLoad{Number: 1, Start: keyRange.Start, End: keyRange.End}
	m.enterPhase(pb.BulkLoad_PHASE_RESERVED)
	makeRows := func(index int) []*pb.Row { return []*pb.Row{{Key: makeKey(index), Version: 1}} }
	require.ErrorIs(t, addRun(t, m.engine, newRunChunk(t, 1, keyRange, makeRows(10))), txn.ErrFenced)
	m.enterPhase(pb.BulkLoad_PHASE_STAGING)
	require.ErrorIs(t, addRun(t, m.engine, newRunChunk(t, 2, keyRange, makeRows(10))), txn.ErrFenced)
	require.ErrorIs(t, addRun(t, m.engine, newRunChunk(t, 1, keyRange, makeRows(20))), txn.ErrMalformed)
	require.ErrorIs(t, addRun(t, m.engine, newRunChunk(t, 1, txn.Range{}, makeRows(20))), txn.ErrInvalidArgument)
	damaged := newRunChunk(t, 1, keyRange, makeRows(10))
	damaged.Table[0] ^= 1
	require.ErrorContains(t, addRun(t, m.engine, damaged), "checksum")
	require.Empty(t, m.engine.GetApplied().Bulk.Staged)
	m.enterPhase(pb.BulkLoad_PHASE_ABANDONED)
	require.Empty(t, m.engine.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 1}}).Rows)
}

func TestRunAddsItsDeadlinesToTheIndex(t *testing.T) {
	m := &bulkModel{t: t, engine: openEngine(t, Options{}), states: []map[string]string{{}}}
	m.load = &pb.BulkLoad{Number: 1, Start: makeKey(0), End: makeKey(9)}
	m.enterPhase(pb.BulkLoad_PHASE_STAGING)
	rows := []*pb.Row{{Key: makeKey(1), Version: 1}, {Key: makeKey(2), Version: 1, ExpireTime: 500}}
	require.NoError(t, addRun(t, m.engine, newRunChunk(t, 1, store.GetBulkRange(m.load), rows)))
	m.engine = reopenEngine(t, m.engine)
	m.enterPhase(pb.BulkLoad_PHASE_ACTIVE)
	result := m.engine.Read(&pb.ReadRequest{ExpiryScan: &pb.ExpiryScan{
		Start: store.AppendExpiryEntry(nil, 0, nil), End: store.AppendExpiryEntry(nil, 1000, nil), Limit: 10,
	}})
	require.Equal(t, [][]byte{store.AppendExpiryEntry(nil, 500, makeKey(2))}, result.ExpiryEntries)
	require.EqualValues(t, 500, m.engine.Read(&pb.ReadRequest{Scan: &pb.ScanRange{Limit: 2}}).Rows[1].ExpireTime)
}
