package engine

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

// Values around these sizes change how the cache stores a row.
const maxRowBytes, overflowPageBytes = 2032, 4092

// modelRow is a state of a key from the batch with sequence on. Version 0 means absent.
type modelRow struct {
	sequence, version uint64
	value             []byte
}

// model is a plain map with the whole history of every key. It shares no code with the engine.
type model struct {
	mutex sync.RWMutex
	// keys is the sorted universe of keys.
	keys     []string
	rows     map[string][]modelRow
	outcomes map[txn.ID]modelRow
	ids      []txn.ID
	// batches[n] has sequence n.
	batches []*store.Changes
}

func newModel(random *rand.Rand, playerCount int) *model {
	keys := map[string]bool{"": true, "\x00": true, "\xff": true, strings.Repeat("\xff", txn.MaxKeyBytes): true}
	for player := range playerCount {
		prefix := fmt.Sprintf("player/%06d/", player*7)
		if random.IntN(50) == 0 {
			prefix += strings.Repeat("x", random.IntN(txn.MaxKeyBytes-30))
		}
		for range 1 + random.IntN(12) {
			key := fmt.Sprintf("%sitem/%d", prefix, random.IntN(20))
			keys[key], keys[key+strings.Repeat("\x00", random.IntN(8)/6)] = true, true
		}
	}
	return &model{
		keys: slices.Sorted(maps.Keys(keys)), rows: map[string][]modelRow{}, outcomes: map[txn.ID]modelRow{},
		batches: []*store.Changes{{Batch: &pb.Batch{}}},
	}
}

func (m *model) getRow(key string, sequence uint64) modelRow {
	for _, state := range slices.Backward(m.rows[key]) {
		if state.sequence <= sequence {
			return state
		}
	}
	return modelRow{}
}

func (m *model) getKeysInRange(start, end []byte) []string {
	first, _ := slices.BinarySearch(m.keys, string(start))
	if len(end) == 0 {
		return m.keys[first:]
	}
	last, _ := slices.BinarySearch(m.keys, string(end))
	return m.keys[first:max(first, last)]
}

func (m *model) getRows(start, end []byte, sequence uint64) (rows []*pb.Row) {
	for _, key := range m.getKeysInRange(start, end) {
		if state := m.getRow(key, sequence); state.version != 0 {
			rows = append(rows, &pb.Row{Key: []byte(key), Value: state.value, Version: state.version})
		}
	}
	return rows
}

func (m *model) getOutcomes(sequence uint64) (records [][]byte) {
	for id, outcome := range m.outcomes {
		if outcome.sequence <= sequence && id.Time() >= m.batches[sequence].Batch.Horizon {
			records = append(records, outcome.value)
		}
	}
	slices.SortFunc(records, bytes.Compare)
	return records
}

func (m *model) generateRange(random *rand.Rand, maxKeyCount int) txn.Range {
	index := random.IntN(len(m.keys))
	keyRange := txn.Range{Start: []byte(m.keys[index])}
	if last := index + random.IntN(maxKeyCount); last < len(m.keys) && m.keys[last] != "" {
		keyRange.End = []byte(m.keys[last])
		if random.IntN(3) == 0 {
			keyRange.End = append(keyRange.End, 0)
		}
	}
	if length := len(keyRange.Start); length > 0 && random.IntN(3) == 0 {
		keyRange.Start = keyRange.Start[:length-1]
	}
	return keyRange
}

func generateValue(random *rand.Rand) []byte {
	length := []int{0, 8, 100, 100, 100, random.IntN(300)}[random.IntN(6)]
	switch random.IntN(400) {
	case 0:
		length = random.IntN(20_000)
	case 1, 2:
		length = maxRowBytes - 80 + random.IntN(60)
	case 3:
		length = overflowPageBytes*(1+random.IntN(2)) + random.IntN(3) - 1
	}
	value := make([]byte, length)
	for index := range value {
		value[index] = byte(random.Uint32())
	}
	return value
}

// appendRandomBatch generates the next batch and applies it to the model.
func (m *model) appendRandomBatch(random *rand.Rand) *store.Changes {
	return m.appendBatch(random, true)
}

func (m *model) appendBatch(random *rand.Rand, allowsRangeDeletes bool) *store.Changes {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous := m.batches[len(m.batches)-1].Batch
	batch := &pb.Batch{Sequence: previous.Sequence + 1, LastVersion: previous.LastVersion}
	// A partition of outcomes expires every 37 batches.
	now := int64(1e15 + batch.Sequence*7_000_700)
	batch.Horizon = now - 500e6
	changes := &store.Changes{Batch: batch}
	transactionCount, isParallel := random.IntN(12), random.IntN(12) == 0
	if isParallel {
		transactionCount = 40
	}
	for range transactionCount {
		id := txn.NewID(now + 40e6 - random.Int64N(600e6))
		record := txn.AppendRecord(nil, id, txn.Hash{}, txn.StatusAborted, 0, 0, generateValue(random))
		changes.Outcomes, m.ids = append(changes.Outcomes, record), append(m.ids, id)
		m.outcomes[id] = modelRow{sequence: batch.Sequence, value: record}
		if random.IntN(5) > 0 {
			batch.LastVersion++
			changes.Writes = m.appendRandomWrites(changes.Writes, random, batch.LastVersion)
		}
	}
	if isParallel || !allowsRangeDeletes {
		// A range delete would make the engine apply the batch with one writer.
		changes.Writes = slices.DeleteFunc(
			changes.Writes,
			func(w store.Write) bool { return w.Kind == txn.MutationDeleteRange },
		)
	}
	for _, write := range changes.Writes {
		keys, state := []string{string(write.Key)}, modelRow{sequence: batch.Sequence}
		switch write.Kind {
		case txn.MutationPut:
			state.version, state.value = write.Version, write.Value
		case txn.MutationDeleteRange:
			keys = m.getKeysInRange(write.Key, write.Value)
		}
		for _, key := range keys {
			m.rows[key] = append(m.rows[key], state)
		}
	}
	m.batches = append(m.batches, changes)
	return changes
}

func (m *model) appendRandomWrites(writes []store.Write, random *rand.Rand, version uint64) []store.Write {
	index, count := random.IntN(len(m.keys)), 1+random.IntN(10)
	switch random.IntN(60) {
	case 0, 1:
		count = 400
	case 2:
		// The engine merges such a run into a range delete.
		for _, key := range m.keys[index:min(index+random.IntN(4*rowcache.MinTombstoneRun), len(m.keys))] {
			writes = append(writes, store.Write{Kind: txn.MutationDelete, Key: []byte(key), Version: version})
		}
	}
	for range count {
		index = (index + random.IntN(3)) % len(m.keys)
		write := store.Write{Kind: txn.MutationPut, Key: []byte(m.keys[index]), Version: version}
		switch choice := random.IntN(2000); {
		case choice < 20:
			keyRange := m.generateRange(random, 20)
			if choice == 0 {
				// Half of these cover whole segments.
				keyRange = m.generateRange(random, len(m.keys)/[]int{8, 1}[random.IntN(2)])
			}
			write.Kind, write.Key, write.Value = txn.MutationDeleteRange, keyRange.Start, keyRange.End
		case choice < 250:
			write.Kind = txn.MutationDelete
		default:
			write.Value = generateValue(random)
		}
		writes = append(writes, write)
	}
	return writes
}

// generateRequest returns a request for the latest snapshot or for one up to maxAge batches before
// the batch with sequence applied.
func (m *model) generateRequest(random *rand.Rand, applied uint64, maxAge uint64) *pb.ReadRequest {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	request := &pb.ReadRequest{Summarize: random.IntN(8) == 0}
	for range random.IntN(3) {
		index := random.IntN(len(m.keys))
		for range 1 + random.IntN(6) {
			request.Keys = append(request.Keys, []byte(m.keys[(index+random.IntN(8))%len(m.keys)]))
		}
	}
	if random.IntN(2) == 0 {
		keyRange := m.generateRange(random, []int{15, 15, 100, len(m.keys)}[random.IntN(4)])
		limit := []int{1, 3, 20, 20, 300, txn.MaxScanRows}[random.IntN(6)]
		request.Scan = &pb.ScanRange{
			Start:   keyRange.Start,
			End:     keyRange.End,
			Limit:   uint32(limit),
			Reverse: random.IntN(2) == 0,
		}
	}
	if random.IntN(2) == 0 {
		request.Version = new(m.batches[applied-random.Uint64N(min(applied, maxAge)+1)].Batch.LastVersion)
	} else if len(m.ids) > 0 {
		known, unknown := m.ids[len(m.ids)-1-random.IntN(min(len(m.ids), 600))], txn.NewID(m.ids[len(m.ids)-1].Time())
		request.OutcomeIds = [][]byte{known[:], unknown[:]}
	}
	return request
}

// checkResult returns an error unless result is the model's answer at the snapshot that it names.
func (m *model) checkResult(request *pb.ReadRequest, result *pb.ReadResult) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	sequence := result.Sequence
	if request.Version != nil {
		sequence = uint64(
			slices.IndexFunc(m.batches, func(c *store.Changes) bool { return c.Batch.LastVersion == *request.Version }),
		)
	}
	batch := m.batches[sequence].Batch
	if result.Version != batch.LastVersion {
		return fmt.Errorf("version is %d, expected %d", result.Version, batch.LastVersion)
	}
	values := txn.NewReader(result.Values)
	for _, key := range request.Keys {
		expected := m.getRow(string(key), sequence)
		if request.Summarize {
			expected.value = txn.AppendValueSummary(nil, expected.value)
		}
		if version, value := store.ReadValue(
			&values,
		); values.Failed() || version != expected.version ||
			!bytes.Equal(value, expected.value) {
			return fmt.Errorf(
				"key %.40q at sequence %d has version %d, expected %d",
				key,
				sequence,
				version,
				expected.version,
			)
		}
	}
	for index, id := range request.OutcomeIds {
		var expected txn.Record
		if outcome := m.outcomes[txn.ID(id)]; outcome.sequence <= sequence {
			expected = outcome.value
		}
		if expected = store.SelectOutcome(
			txn.ID(id),
			expected,
			batch.Horizon,
			0,
		); !bytes.Equal(
			result.Outcomes[index],
			expected,
		) {
			return fmt.Errorf(
				"outcome %x at sequence %d has %d bytes, expected %d",
				id,
				sequence,
				len(result.Outcomes[index]),
				len(expected),
			)
		}
	}
	scan := request.Scan
	if scan == nil {
		return nil
	}
	rows := m.getRows(scan.Start, scan.End, sequence)
	if scan.Reverse {
		slices.Reverse(rows)
	}
	if hasMore := len(rows) > int(scan.Limit); result.More != hasMore {
		return fmt.Errorf("scan %.200v at sequence %d has more=%t, expected %t", scan, sequence, result.More, hasMore)
	}
	if err := compareRows(result.Rows, rows[:min(len(rows), int(scan.Limit))]); err != nil {
		return fmt.Errorf("scan %.200v at sequence %d: %w", scan, sequence, err)
	}
	return nil
}

func compareRows(actual, expected []*pb.Row) error {
	for index := range min(len(actual), len(expected)) {
		a, e := actual[index], expected[index]
		if !bytes.Equal(a.Key, e.Key) || a.Version != e.Version || !bytes.Equal(a.Value, e.Value) {
			return fmt.Errorf(
				"row %d is %.40q at version %d, expected %.40q at version %d",
				index,
				a.Key,
				a.Version,
				e.Key,
				e.Version,
			)
		}
	}
	if len(actual) != len(expected) {
		return fmt.Errorf("got %d rows, expected %d", len(actual), len(expected))
	}
	return nil
}
