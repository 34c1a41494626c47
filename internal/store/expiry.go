package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// A key with a deadline is stored and read in packed form: its version has expiryFlag, and its value
// starts with the deadline. The packed form of any other key is its version and its value.
// See journal/expiry.md.
const (
	expiryFlag = 1 << 63
	// ExpireTimeBytes is the length of the deadline in a packed value and in an entry of the expiry index.
	ExpireTimeBytes = 8
)

// PackValue returns the packed form of a key. It uses the memory of *buffer if the key has a deadline.
func PackValue(buffer *[]byte, version uint64, value []byte, expireTime int64) (uint64, []byte) {
	if expireTime == 0 {
		return version, value
	}
	*buffer = AppendExpiryEntry((*buffer)[:0], expireTime, value)
	return version | expiryFlag, *buffer
}

// UnpackValue is the inverse of PackValue.
func UnpackValue(packedVersion uint64, packedValue []byte) (version uint64, value []byte, expireTime int64) {
	if packedVersion&expiryFlag == 0 || len(packedValue) < ExpireTimeBytes {
		return packedVersion, packedValue, 0
	}
	expireTime, value = SplitExpiryEntry(packedValue)
	return UnpackVersion(packedVersion), value, expireTime
}

// UnpackVersion returns the version of UnpackValue.
func UnpackVersion(packedVersion uint64) uint64 { return packedVersion &^ expiryFlag }

// AppendPackedSummary is txn.AppendValueSummary for a packed value. It keeps the deadline.
func AppendPackedSummary(buffer []byte, packedVersion uint64, packedValue []byte) []byte {
	_, value, _ := UnpackValue(packedVersion, packedValue)
	return txn.AppendValueSummary(append(buffer, OmitValue(packedVersion, packedValue)...), value)
}

// OmitValue returns the packed form of an empty value with the deadline of packedValue, which it aliases.
func OmitValue(packedVersion uint64, packedValue []byte) []byte {
	_, value, _ := UnpackValue(packedVersion, packedValue)
	return packedValue[:len(packedValue)-len(value)]
}

// AppendExpiryEntry appends the entry of key in the expiry index. Entries sort by deadline. An empty
// key gives the bound between the deadlines before expireTime and the others.
func AppendExpiryEntry(buffer []byte, expireTime int64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(buffer, uint64(expireTime)), key...)
}

// SplitExpiryEntry is the inverse of AppendExpiryEntry.
func SplitExpiryEntry(entry []byte) (expireTime int64, key []byte) {
	return int64(binary.BigEndian.Uint64(entry)), entry[ExpireTimeBytes:]
}

// GetExpireTime returns the deadline that a put of batch with ttl or expireTime gives its key, or 0 if
// it has neither. The deadline is after Batch.Time, which is never before Batch.ExpiredThrough.
func GetExpireTime(batch *pb.Batch, ttl time.Duration, expireTime int64) int64 {
	if ttl != 0 {
		expireTime = batch.Time + (ttl + time.Microsecond - 1).Microseconds()
	} else if expireTime == 0 {
		return 0
	}
	return max(expireTime, batch.Time+1)
}

// GetClusterTime returns the cluster time at which batch was resolved.
func GetClusterTime(batch *pb.Batch) int64 { return batch.Time + batch.CommitClock.GetLag() }

// SetExpiryClockLag dates batch, which belongs to a restore and has cluster time, by an expiry clock with lag.
// The next sequencer continues that clock.
func SetExpiryClockLag(batch *pb.Batch, lag int64) {
	if lag > 0 {
		batch.Time, batch.CommitClock = batch.Time-lag, &pb.CommitClock{Lag: lag}
	}
}

// GetCommitTime returns the commit time in the outcomes and events of batch. It is GetClusterTime, except that
// below cluster version 5 it is the expiry clock: stores of protocol version 4 must derive the same outcomes.
func GetCommitTime(batch *pb.Batch) int64 { return cmp.Or(batch.CommitTime, batch.Time) }

// GetFirstWinnerVersion returns the version of the first transaction that batch commits, if any.
func GetFirstWinnerVersion(batch *pb.Batch) uint64 {
	if batch.BulkLoad != nil {
		return batch.FirstVersion + 1
	}
	return batch.FirstVersion + uint64(min(len(batch.ExpiredKeys), 1))
}

// AddExpiries is the rest of Batch.AddExpiries.
type AddExpiries []*pb.AddExpiry

// TakeExpireTime returns the deadline of the result of the add with mutationIndex in the transaction
// with version, or 0. Calls must be in execution order, and may skip transactions.
func (a *AddExpiries) TakeExpireTime(version uint64, mutationIndex int) int64 {
	for len(*a) > 0 && (*a)[0].Version < version {
		*a = (*a)[1:]
	}
	if len(*a) == 0 || (*a)[0].Version != version || int((*a)[0].Index) != mutationIndex {
		return 0
	}
	expireTime := (*a)[0].ExpireTime
	*a = (*a)[1:]
	return expireTime
}

// ValidateExpiryScan checks the ExpiryScan of request, if it has one.
func ValidateExpiryScan(request *pb.ReadRequest) error {
	switch scan := request.ExpiryScan; {
	case scan == nil:
		return nil
	case len(request.Keys) > 0 || request.Scan != nil || len(request.OutcomeIds) > 0 || request.Version != nil:
		return txn.ErrInvalidArgument.Withf("expiry_scan cannot be combined with keys, scan, outcome_ids or version")
	case scan.Limit < 1 || scan.Limit > txn.MaxScanRows:
		return txn.ErrInvalidArgument.Withf("expiry_scan has limit %d, expected 1 to %d", scan.Limit, txn.MaxScanRows)
	case min(len(scan.Start), len(scan.End)) < ExpireTimeBytes,
		max(len(scan.Start), len(scan.End)) > ExpireTimeBytes+txn.MaxKeyBytes+1:
		return txn.ErrInvalidArgument.Withf("expiry_scan has bounds of %d and %d bytes", len(scan.Start), len(scan.End))
	}
	return nil
}

// SetExpiryEntries sets the answer to scan in result. entries, in any order and with repetitions, has
// all selected entries from scan.Start up to but excluding end, and may have others after scan.Start.
func SetExpiryEntries(result *pb.ReadResult, scan *pb.ExpiryScan, entries [][]byte, end []byte) {
	keyRange := txn.Range{Start: scan.KeyStart, End: scan.KeyEnd}
	entries = slices.DeleteFunc(entries, func(entry []byte) bool {
		return bytes.Compare(entry, end) >= 0 || !keyRange.Contains(entry[ExpireTimeBytes:])
	})
	slices.SortFunc(entries, bytes.Compare)
	entries = slices.CompactFunc(entries, bytes.Equal)
	byteCount := 0
	for index, entry := range entries {
		byteCount += len(entry)
		if index == int(scan.Limit) || byteCount > txn.MaxScanBytes {
			entries, end = entries[:index], entry
			break
		}
	}
	result.ExpiryEntries, result.ExpiryEnd = entries, end
}
