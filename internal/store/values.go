package store

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/seqkv/seqkv/internal/lane"
	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
	"github.com/seqkv/seqkv/internal/wire"
)

// AppendValue appends the result for one key to ReadResult.Values. Version 0 means absent.
// version and value are in packed form (PackValue).
func AppendValue(values []byte, version uint64, value []byte) []byte {
	values = binary.AppendUvarint(values, version)
	if version == 0 {
		return values
	}
	return txn.AppendBytes(values, value)
}

// ReadValue reads one record written by AppendValue.
func ReadValue(reader *txn.Reader) (version uint64, value []byte) {
	version = reader.ReadUvarint()
	if version != 0 {
		value = reader.ReadBytes()
	}
	return version, value
}

// ErrReadTooLarge is the error of a read whose values exceed txn.MaxReadBytes, or whose outcomes are too large.
var ErrReadTooLarge = txn.MarkResultTooLarge(txn.ErrInvalidArgument.Withf(
	"values of the requested keys exceed the limit of %d bytes per read", txn.MaxReadBytes))

// ErrLargeResult answers a node's read that exceeds its max_bytes. The node sends it again with more.
var ErrLargeResult = &txn.Error{
	Code: txn.CodeOutOfRange, Reason: "LARGE_RESULT", Message: "result exceeds max_bytes",
}

// ErrCacheMiss answers a read with is_memory_only that needs the disk, or a shard whose copies are behind.
// It never reaches a node.
var ErrCacheMiss = &txn.Error{Code: txn.CodeFailedPrecondition, Reason: "CACHE_MISS", Message: "rows are not in memory"}

// ErrReadExpired answers a read whose node no longer waits, so no other copy is asked.
var ErrReadExpired = &txn.Error{
	Code: txn.CodeDeadlineExceeded, Reason: "READ_EXPIRED", Message: "read has waited for the disk until its timeout",
}

// IsCacheMiss reports whether result is ErrCacheMiss.
func IsCacheMiss(result *pb.ReadResult) bool { return result.Error.GetReason() == ErrCacheMiss.Reason }

// CanDeferMiss reports whether request is a node's read of rows in the small lane, which may first be tried with
// is_memory_only.
func CanDeferMiss(request *pb.ReadRequest) bool {
	return request.MaxBytes > 0 && request.MaxBytes <= lane.MaxSmallBytes && request.SnapshotId == 0 &&
		!request.Summarize && len(request.OutcomeIds) == 0 && request.ExpiryScan == nil
}

// MaxOutcomeBytes limits the outcomes that one copy returns for one read. It exceeds the largest
// outcome. Above it the read fails with ErrReadTooLarge, early enough to waste little work.
const MaxOutcomeBytes = 2 * txn.MaxTransactionBytes

// GetByteLimit returns limit, or request.MaxBytes if that is set and lower.
func GetByteLimit(request *pb.ReadRequest, limit int) int {
	return min(limit, cmp.Or(int(request.MaxBytes), limit))
}

// ExceedsMaxBytes reports whether result, which has resultBytes, is larger than request.MaxBytes or was
// cut by it. The limits of the API do not count.
func ExceedsMaxBytes(request *pb.ReadRequest, result *pb.ReadResult, resultBytes int) bool {
	return GetByteLimit(request, txn.MaxScanBytes) < txn.MaxScanBytes && (resultBytes > int(request.MaxBytes) ||
		result.Error.GetIsResultTooLarge() ||
		(result.More && len(result.Rows) < int(request.Scan.GetLimit())))
}

// GetKeyByteLimit returns the limit on the stored values of request.Keys. Omitted values are still work for a store, so
// the small lane takes up to txn.MaxScanBytes of them.
func GetKeyByteLimit(request *pb.ReadRequest) int {
	limit := GetByteLimit(request, txn.MaxReadBytes)
	switch {
	case !request.OmitsValues:
		return limit
	case limit < txn.MaxScanBytes:
		return txn.MaxScanBytes
	default:
		return math.MaxInt
	}
}

// OmitRowValues removes the values from the rows of result if request asks for that.
func OmitRowValues(request *pb.ReadRequest, result *pb.ReadResult) {
	if request.OmitsValues {
		for _, row := range result.Rows {
			row.Value = nil
		}
	}
}

// NewFailedResult returns a result that carries err.
func NewFailedResult(err error) *pb.ReadResult { return &pb.ReadResult{Error: wire.EncodeError(err)} }

// ValidateRead refuses a request that a backend cannot route.
func ValidateRead(request *pb.ReadRequest) error {
	for _, id := range request.OutcomeIds {
		if len(id) != len(txn.ID{}) || request.Version != nil {
			return txn.ErrInvalidArgument.Withf("outcome_ids requires IDs of %d bytes and no version", len(txn.ID{}))
		}
	}
	if scan := request.Scan; scan != nil {
		if scan.Limit == 0 || scan.Limit > txn.MaxScanRows {
			return txn.ErrInvalidArgument.Withf("scan limit is %d, expected 1 to %d", scan.Limit, txn.MaxScanRows)
		}
		return txn.Range{Start: scan.Start, End: scan.End}.Validate()
	}
	return nil
}

// IsFresh reports whether request needs a freshness barrier.
func IsFresh(request *pb.ReadRequest) bool {
	return request.Version == nil && request.MinSequence == nil
}

// SelectOutcome returns the element of ReadResult.Outcomes for id, given its stored record (nil
// if none) and the horizon and restore time of the snapshot.
func SelectOutcome(id txn.ID, stored txn.Record, horizon, restoreTime int64) txn.Record {
	if id.Time() < horizon || (len(stored) == 0 && id.Time() < restoreTime) {
		return txn.NewExpiredRecord(id)
	}
	return stored
}
