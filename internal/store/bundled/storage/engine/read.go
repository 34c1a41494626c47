package engine

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/storage/rowcache"
	"github.com/seqkv/seqkv/internal/txn"
)

const (
	// When several siblings are missing, all rows with their common prefix are loaded, within these limits.
	maxSiblingRows  = 32
	maxSiblingBytes = 16 << 10

	// maxPooledBytes is the largest buffer that is kept for the next read.
	maxPooledBytes = 1 << 20
)

// miss is a requested key that memory could not answer.
type miss struct {
	key []byte
	// offset is where the key's record belongs in reader.values.
	offset int
	// record is the key's store.AppendValue record.
	record []byte
}

// reader has the reusable buffers of one Read.
type reader struct {
	engine    *Engine
	snapshot  *snapshot
	scanner   scanner
	keyReader rowcache.KeyReader

	values, loadedValues      []byte
	storedKey                 []byte
	misses                    []miss
	loads                     []*miss
	valueBytes, maxValueBytes int
	summarize, isMemoryOnly   bool
	omitsValues               bool
	summarizedBytes           uint64
}

var readerPool = sync.Pool{New: func() any { return new(reader) }}

// Read serves request from the latest snapshot or from request.Version. It does not wait for
// batches and ignores MinSequence: call WaitForSequence first.
func (e *Engine) Read(request *pb.ReadRequest) *pb.ReadResult {
	if err := validateRequest(request); err != nil {
		return store.NewFailedResult(err)
	}
	s, err := e.pinSnapshot(request.Version)
	if err != nil {
		return store.NewFailedResult(err)
	}
	defer e.unpinSnapshot(s)
	return e.readPinned(s, request)
}

// readPinned serves a valid request from s, which the caller has pinned.
func (e *Engine) readPinned(s *snapshot, request *pb.ReadRequest) *pb.ReadResult {
	result := &pb.ReadResult{Version: s.Version}
	if request.Version == nil {
		result.Sequence = s.Sequence
	}
	r := readerPool.Get().(*reader)
	r.engine, r.snapshot, r.isMemoryOnly = e, s, request.IsMemoryOnly
	r.scanner.missTimeout = time.Duration(request.Timeout) * time.Millisecond
	err := r.read(request, result)
	if err == nil {
		err = s.Bulk.checkRead(request, result)
	}
	bufferBytes := max(cap(r.values), cap(r.loadedValues))
	if max(bufferBytes, r.scanner.Result.GetCapacity(), r.scanner.window.GetCapacity()) <= maxPooledBytes {
		r.engine, r.snapshot, r.scanner.Table, r.scanner.stored.engine, r.scanner.stored.base = nil, nil, nil, nil, nil
		readerPool.Put(r)
	}
	if err != nil {
		return store.NewFailedResult(e.reportError(err))
	}
	return result
}

func validateRequest(request *pb.ReadRequest) error {
	for index, key := range request.Keys {
		if len(key) > txn.MaxKeyBytes {
			return txn.ErrInvalidArgument.Withf("keys[%d] has %d bytes, limit is %d", index, len(key), txn.MaxKeyBytes)
		}
	}
	for index, id := range request.OutcomeIds {
		if len(id) != idBytes {
			return txn.ErrInvalidArgument.Withf("outcome_ids[%d] has %d bytes, expected %d", index, len(id), idBytes)
		}
	}
	if len(request.OutcomeIds) > 0 && request.Version != nil {
		return txn.ErrInvalidArgument.Withf("outcome_ids cannot be combined with version")
	}
	if err := store.ValidateExpiryScan(request); err != nil {
		return err
	}
	scan := request.Scan
	if scan == nil {
		return nil
	}
	if scan.Limit < 1 || scan.Limit > txn.MaxScanRows {
		return txn.ErrInvalidArgument.Withf("limit is %d, expected 1 to %d", scan.Limit, txn.MaxScanRows)
	}
	return txn.Range{Start: scan.Start, End: scan.End}.Validate()
}

func (r *reader) read(request *pb.ReadRequest, result *pb.ReadResult) (err error) {
	if request.ExpiryScan != nil {
		r.scanner.isMemoryOnly = false
		return r.scanDeadlines(request.ExpiryScan, result)
	}
	if len(request.Keys) > 0 {
		r.maxValueBytes, r.summarizedBytes = store.GetKeyByteLimit(request), 0
		r.omitsValues = request.OmitsValues
		if result.Values, err = r.readValues(r.engine.rows, request.Keys, request.Summarize); err != nil {
			return err
		}
		result.SummarizedBytes = r.summarizedBytes
	}
	if len(request.OutcomeIds) > 0 {
		r.maxValueBytes, r.omitsValues = store.GetByteLimit(request, store.MaxOutcomeBytes), false
		if result.Outcomes, err = r.readOutcomes(request.OutcomeIds); err != nil {
			return err
		}
	}
	if scan, s := request.Scan, &r.scanner; scan != nil {
		s.configure(r.engine.rows, r.snapshot.stamp, int(scan.Limit), store.GetByteLimit(request, txn.MaxScanBytes))
		s.Reverse, s.IsCached, s.isMemoryOnly = scan.Reverse, true, request.IsMemoryOnly
		s.Prefetch(scan.Start)
		err = r.engine.scanVisible(s, txn.Range{Start: scan.Start, End: scan.End}, r.snapshot.Bulk)
		if result.More = s.HasMore; s.Result.GetCapacity() > maxPooledBytes {
			result.Rows = s.Result.TakeRows()
		} else {
			result.Rows = s.Result.CloneRows()
		}
		store.OmitRowValues(request, result)
	}
	return err
}

func (r *reader) readOutcomes(ids [][]byte) ([][]byte, error) {
	values, err := r.readValues(r.engine.outcomes, ids, false)
	if err != nil {
		return nil, err
	}
	outcomes, decoder := make([][]byte, len(ids)), txn.NewReader(values)
	for index, id := range ids {
		var record txn.Record
		if version, value := store.ReadValue(&decoder); version != rowcache.VersionAbsent {
			record = slices.Concat(id, value)
		}
		outcomes[index] = store.SelectOutcome(txn.ID(id), record, r.snapshot.Horizon, r.snapshot.RestoreTime)
	}
	return outcomes, nil
}

// readValues returns one store.AppendValue record per key, in new memory.
func (r *reader) readValues(t table, keys [][]byte, summarize bool) ([]byte, error) {
	r.values, r.misses, r.valueBytes, r.summarize = r.values[:0], r.misses[:0], 0, summarize
	r.keyReader.ReadKeys(t.Table, r.snapshot.stamp, keys, func(key, value []byte, version uint64) bool {
		if t.keyspace == rowKeyspace && r.snapshot.Bulk.isHidden(key) {
			value, version = nil, rowcache.VersionAbsent
		}
		if version == rowcache.VersionUncached {
			r.misses = append(r.misses, miss{key: key, offset: len(r.values)})
		} else {
			r.values = r.appendRecord(r.values, version, value)
		}
		return !r.isTooLarge()
	})
	r.loadedValues = r.loadedValues[:0]
	if r.listLoads(t); t.keyspace == rowKeyspace {
		if len(r.loads) > 0 && r.isMemoryOnly {
			return nil, store.ErrCacheMiss
		}
		r.engine.recordReads(len(keys)-len(r.loads), len(r.loads))
	}
	if len(r.loads) > 0 {
		if err := r.loadMisses(t); err != nil {
			return nil, err
		}
	}
	if r.isTooLarge() {
		return nil, store.ErrReadTooLarge
	}
	values, offset := make([]byte, 0, len(r.values)+len(r.loadedValues)), 0
	for _, m := range r.misses {
		values, offset = append(append(values, r.values[offset:m.offset]...), m.record...), m.offset
	}
	return append(values, r.values[offset:]...), nil
}

// listLoads sets r.loads to the misses that need the disk, in key order. It sets the records of those that the tables'
// filters prove absent, and does not cache them.
func (r *reader) listLoads(t table) {
	r.loads = r.loads[:0]
	for index := range r.misses {
		r.loads = append(r.loads, &r.misses[index])
	}
	slices.SortFunc(r.loads, func(a, b *miss) int { return bytes.Compare(a.key, b.key) })
	if len(r.loads) == 0 || t.keyspace != rowKeyspace {
		return
	}
	_, view := r.engine.getBaseView()
	var lastLoad *miss
	r.loads = slices.DeleteFunc(r.loads, func(m *miss) bool {
		// A sibling is loaded in the same read anyway.
		if lastLoad == nil || !areSiblings(lastLoad.key, m.key, rowcache.GetCommonPrefixLength(lastLoad.key, m.key)) {
			if r.storedKey = rowKeyspace.appendKey(r.storedKey[:0], m.key); view.IsAbsent(r.storedKey) {
				r.setRecord(m, rowcache.VersionAbsent, nil)
				return true
			}
		}
		lastLoad = m
		return false
	})
}

func (r *reader) isTooLarge() bool { return r.valueBytes > r.maxValueBytes }

func (r *reader) appendRecord(values []byte, version uint64, value []byte) []byte {
	if r.summarize {
		r.summarizedBytes += uint64(len(value))
		var summary [binary.MaxVarintLen64 * 3]byte
		return store.AppendValue(values, version, store.AppendPackedSummary(summary[:0], version, value))
	}
	if r.valueBytes += len(value); r.omitsValues {
		value = store.OmitValue(version, value)
	}
	return store.AppendValue(values, version, value)
}

// loadMisses reads r.loads from the base. It caches rows, but not outcomes,
// which are rarely read twice.
func (r *reader) loadMisses(t table) error {
	// The sequencer, which reads summaries and outcomes, must not wait behind clients.
	if t.keyspace == rowKeyspace && !r.summarize {
		weight, err := r.engine.admitMiss(r.scanner.missTimeout)
		if err != nil {
			return err
		}
		defer r.engine.finishMiss(weight)
	}
	stored := &r.scanner.stored
	stored.openForMiss(r.engine, t.keyspace)
	defer stored.close()
	for misses, prefetchedCount := r.loads, 0; len(misses) > 0; {
		if prefetchedCount <= 0 && stored.usesIndex {
			prefetchedCount = stored.prefetchMisses(misses)
		}
		siblingCount, prefix := countSiblings(misses)
		if err := r.loadSiblings(stored, misses[:siblingCount], prefix); err != nil {
			return err
		}
		misses, prefetchedCount = misses[siblingCount:], prefetchedCount-1
	}
	return nil
}

// areSiblings reports whether a and b differ only in a short suffix after prefixLength.
func areSiblings(a, b []byte, prefixLength int) bool {
	return prefixLength > 0 && max(len(a), len(b))-prefixLength <= rowcache.MaxSiblingSuffixBytes
}

// countSiblings returns how many of the first misses are siblings, and their common prefix.
func countSiblings(misses []*miss) (count int, prefix []byte) {
	prefix = misses[0].key
	for count = 1; count < len(misses); count++ {
		length := rowcache.GetCommonPrefixLength(prefix, misses[count].key)
		if !areSiblings(misses[0].key, misses[count].key, length) {
			break
		}
		prefix = prefix[:length]
	}
	return count, prefix
}

// loadSiblings sets the records of siblings, whose common prefix is prefix.
func (r *reader) loadSiblings(stored *storedReader, siblings []*miss, prefix []byte) error {
	w := &r.scanner.window
	w.End = nil
	if stored.keyspace == rowKeyspace {
		if finishLoad := r.engine.loads.startOrWait(prefix); finishLoad == nil {
			siblings = slices.DeleteFunc(siblings, r.readCachedMiss)
		} else {
			defer finishLoad()
		}
		if len(siblings) > 1 {
			if err := r.loadPrefix(stored, prefix); err != nil {
				return err
			}
		}
	}
	for _, m := range siblings {
		if r.isTooLarge() {
			return nil
		}
		if rowcache.IsBelow(m.key, w.Start) || !rowcache.IsBelow(m.key, w.End) {
			if err := stored.readKey(w, m.key); err != nil {
				return err
			}
			if stored.keyspace == rowKeyspace {
				r.engine.cacheMiss(stored.base, w)
			}
		}
		index, isFound := sort.Find(w.GetRowCount(), func(index int) int { return bytes.Compare(m.key, w.GetKey(index)) })
		if isFound {
			r.setRecord(m, w.GetVersion(index), w.GetValue(index))
		} else {
			r.setRecord(m, rowcache.VersionAbsent, nil)
		}
	}
	return nil
}

func (r *reader) setRecord(m *miss, version uint64, value []byte) {
	start := len(r.loadedValues)
	r.loadedValues = r.appendRecord(r.loadedValues, version, value)
	m.record = r.loadedValues[start:]
}

// readCachedMiss sets the record of m if another read has cached its row, and reports whether it did.
func (r *reader) readCachedMiss(m *miss) bool {
	r.keyReader.ReadKeys(r.engine.rows.Table, r.snapshot.stamp, [][]byte{m.key}, func(_, value []byte, version uint64) bool {
		if version != rowcache.VersionUncached && !r.isTooLarge() {
			r.setRecord(m, version, value)
		}
		return true
	})
	return m.record != nil
}

// loadPrefix reads the first rows with prefix into the window, and caches them if they are all.
func (r *reader) loadPrefix(stored *storedReader, prefix []byte) error {
	w, end := &r.scanner.window, rowcache.NormalizeEnd(txn.PrefixRange(prefix).End)
	if err := stored.readWindow(w, prefix, end, false, maxSiblingRows, maxSiblingBytes); err != nil {
		return err
	}
	if bytes.Equal(w.End, end) {
		r.engine.cacheMiss(stored.base, w)
	} else {
		w.End = nil
	}
	return nil
}
