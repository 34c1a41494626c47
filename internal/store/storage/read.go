package storage

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

// Read serves request from the latest snapshot or from request.Version. It does not wait for
// batches and ignores MinSequence: call WaitForSequence or WaitForVersion first.
func (e *Engine) Read(request *pb.ReadRequest) *pb.ReadResult {
	s, err := e.acquire(request.Version, func(s *snapshot) uint64 { return s.Version })
	if err != nil {
		return store.NewFailedResult(err)
	}
	defer e.release(s)
	result := &pb.ReadResult{Version: s.Version}
	if request.Version == nil {
		result.Sequence = s.Sequence
	}
	if err := s.read(request, result); err != nil {
		return store.NewFailedResult(classifyError(err))
	}
	return result
}

func (s *snapshot) read(request *pb.ReadRequest, result *pb.ReadResult) error {
	iterator, err := s.data.NewIter(nil)
	if err != nil {
		return err
	}
	defer iterator.Close()
	var buffer []byte
	get := func(space keyspace, key []byte) (uint64, []byte, error) {
		if buffer = space.appendKey(buffer[:0], key); !iterator.SeekPrefixGE(buffer) {
			return 0, nil, iterator.Error()
		}
		return decodeStoredValue(iterator.Value())
	}
	valueBytes := 0
	for _, key := range request.Keys {
		version, value, err := get(rowKeyspace, key)
		if err != nil {
			return err
		}
		if request.Summarize {
			value = txn.AppendValueSummary(nil, value)
		}
		if valueBytes += len(value); valueBytes > txn.MaxReadBytes {
			return store.ErrReadTooLarge
		}
		result.Values = store.AppendValue(result.Values, version, value)
	}
	for _, id := range request.OutcomeIds {
		if len(id) != idBytes {
			return txn.ErrInvalidArgument.Withf("outcome ID has %d bytes, expected %d", len(id), idBytes)
		}
		version, value, err := get(outcomeKeyspace, id)
		if err != nil {
			return err
		}
		var record txn.Record
		if version != 0 {
			record = append(bytes.Clone(id), value...)
		}
		result.Outcomes = append(result.Outcomes, store.SelectOutcome(txn.ID(id), record, s.Horizon, s.RestoreTime))
	}
	if request.Scan == nil {
		return nil
	}
	scanBytes := 0
	return iterate(s.data, rowKeyspace, txn.Range{Start: request.Scan.Start, End: request.Scan.End}, request.Scan.Reverse,
		func(key, value []byte, version uint64) bool {
			scanBytes += len(key) + len(value)
			result.More = len(result.Rows) > 0 && (len(result.Rows) >= int(request.Scan.Limit) || scanBytes > txn.MaxScanBytes)
			if !result.More {
				result.Rows = append(result.Rows, &pb.Row{Key: bytes.Clone(key), Value: bytes.Clone(value), Version: version})
			}
			return !result.More
		})
}

// iterate calls visit for the stored rows in keyRange until it returns false.
func iterate(reader pebble.Reader, space keyspace, keyRange txn.Range, reverse bool, visit func(key, value []byte, version uint64) bool) error {
	lower, upper := space.appendKey(nil, keyRange.Start), space.appendEnd(nil, keyRange.End)
	if bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	defer iterator.Close()
	first, next := iterator.First, iterator.Next
	if reverse {
		first, next = iterator.Last, iterator.Prev
	}
	for valid := first(); valid; valid = next() {
		version, value, err := decodeStoredValue(iterator.Value())
		if err != nil || !visit(iterator.Key()[1:], value, version) {
			return err
		}
	}
	return iterator.Error()
}
