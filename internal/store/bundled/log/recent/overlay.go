package recent

import (
	"bytes"
	"slices"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/store/bundled/clusterpb"
	"github.com/seqkv/seqkv/internal/store/bundled/log/partition"
	"github.com/seqkv/seqkv/internal/txn"
)

// ScanMarginRows is the number of rows beyond its limit that a scan asks of a copy, so that recent deletes leave a full
// page.
const ScanMarginRows = 4

// Answer is the log's answer to one Query.
type Answer struct {
	// A copy must be at or after floor in both fields.
	floor                         partition.Head
	keyWrites, scanWrites, ranges []byte
	horizon                       int64
}

// ParseAnswer returns the answer to the query at index. It returns false if reply, which may be nil, has none.
func ParseAnswer(reply *clusterpb.RecentWrites, index int) (Answer, bool) {
	if index < 0 || index >= len(reply.GetAnswers()) {
		return Answer{}, false
	}
	reader := txn.NewReader(reply.Answers[index])
	answer := Answer{ranges: reply.Ranges, horizon: reply.Horizon}
	answer.floor = partition.Head{Sequence: reader.ReadUvarint(), Version: reply.FloorVersion}
	answer.keyWrites = reader.ReadBytes()
	answer.scanWrites = reader.ReadFixed(uint64(reader.Len()))
	return answer, !reader.Failed()
}

// Apply turns result, a copy's answer to request from a batch that is not after the snapshot of the query, into the
// values and rows of that snapshot. request has some keys or IDs of the query, or a part of its range with a margin
// beyond rowLimit. If Apply returns false, result is unusable and the copy must be read at the snapshot.
func (a *Answer) Apply(request *pb.ReadRequest, result *pb.ReadResult, rowLimit int) bool {
	if result.Sequence < a.floor.Sequence || result.Version < a.floor.Version || a.isReplaced(request, result.Sequence) {
		return false
	}
	switch {
	case request.Scan != nil:
		defer store.OmitRowValues(request, result)
		return a.applyToRows(request.Scan, result, rowLimit)
	case len(request.OutcomeIds) > 0:
		return a.applyToOutcomes(request.OutcomeIds, result.Outcomes)
	default:
		return a.applyToValues(request, result)
	}
}

// isReplaced reports whether a batch after sequence has replaced a range that overlaps request.
func (a *Answer) isReplaced(request *pb.ReadRequest, sequence uint64) bool {
	reader := txn.NewReader(a.ranges)
	for reader.Len() > 0 {
		rangeSequence, keyRange := readRange(&reader)
		if scan := request.Scan; rangeSequence > sequence && (slices.ContainsFunc(request.Keys, keyRange.Contains) ||
			(scan != nil && keyRange.Overlaps(txn.Range{Start: scan.Start, End: scan.End}))) {
			return true
		}
	}
	return reader.Failed()
}

// appendWritesAfter appends those of the encoded writes that follow version.
func appendWritesAfter(writes []decodedWrite, encoded []byte, version uint64) (_ []decodedWrite, isValid bool) {
	reader := txn.NewReader(encoded)
	for reader.Len() > 0 {
		if write := readWrite(&reader); write.version > version {
			writes = append(writes, write)
		}
	}
	return writes, !reader.Failed()
}

func (a *Answer) applyToValues(request *pb.ReadRequest, result *pb.ReadResult) bool {
	writes, isValid := appendWritesAfter(make([]decodedWrite, 0, 16), a.keyWrites, result.Version)
	if len(writes) == 0 || !isValid {
		return isValid
	}
	var buffer []byte
	reader, values := txn.NewReader(result.Values), make([]byte, 0, len(result.Values))
	for _, key := range request.Keys {
		version, value := store.ReadValue(&reader)
		if index := slices.IndexFunc(writes, func(write decodedWrite) bool { return bytes.Equal(write.key, key) }); index >= 0 {
			switch write := &writes[index]; write.kind {
			case writeDelete:
				version, value = 0, nil
			case writePut:
				if version, value = store.PackValue(&buffer, write.version, write.value, write.expireTime); request.Summarize {
					value = store.AppendPackedSummary(nil, version, value)
				} else if request.OmitsValues {
					value = store.OmitValue(version, value)
				}
			default:
				return false
			}
		}
		values = store.AppendValue(values, version, value)
	}
	result.Values = values
	return !reader.Failed()
}

func (a *Answer) applyToOutcomes(ids, outcomes [][]byte) bool {
	if len(ids) != len(outcomes) {
		return false
	}
	for index, id := range ids {
		outcomes[index] = store.SelectOutcome(txn.ID(id), outcomes[index], a.horizon, 0)
	}
	reader := txn.NewReader(a.keyWrites)
	for reader.Len() > 0 {
		write := readWrite(&reader)
		for index, id := range ids {
			// An outcome changes only by expiring.
			if write.version == 0 && len(outcomes[index]) == 0 && bytes.Equal(write.key, id) {
				if outcomes[index] = write.value; write.kind != writePut {
					return false
				}
			}
		}
	}
	return !reader.Failed()
}

func (a *Answer) applyToRows(scan *pb.ScanRange, result *pb.ReadResult, rowLimit int) bool {
	writes, isValid := appendWritesAfter(nil, a.scanWrites, result.Version)
	if len(writes) == 0 || !isValid || (result.More && len(result.Rows) == 0) {
		return isValid && len(writes) == 0
	}
	compareKeys := bytes.Compare
	if scan.Reverse {
		slices.Reverse(writes)
		compareKeys = func(left, right []byte) int { return bytes.Compare(right, left) }
	}
	rows, remaining, hasDeletedRow := make([]*pb.Row, 0, len(result.Rows)+len(writes)), result.Rows, false
	for _, write := range writes {
		if !(txn.Range{Start: scan.Start, End: scan.End}).Contains(write.key) {
			continue
		}
		for len(remaining) > 0 && compareKeys(remaining[0].Key, write.key) < 0 {
			rows, remaining = append(rows, remaining[0]), remaining[1:]
		}
		hasDeletedRow = hasDeletedRow || write.kind == writeDelete
		if len(remaining) == 0 && result.More {
			// The copy has not sent the rows between its page and this key.
			continue
		} else if len(remaining) > 0 && bytes.Equal(remaining[0].Key, write.key) {
			remaining = remaining[1:]
		}
		if write.kind == writePut {
			rows = append(rows, &pb.Row{Key: write.key, Value: write.value, Version: write.version, ExpireTime: write.expireTime})
		} else if write.kind != writeDelete {
			return false
		}
	}
	result.Rows = append(rows, remaining...)
	// Only a row beyond the limit proves that the page is full and that the deletes have left more.
	return !result.More || !hasDeletedRow || len(result.Rows) > rowLimit
}
