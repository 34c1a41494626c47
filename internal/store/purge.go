package store

import (
	"context"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/txn"
)

// MaxErasureRanges limits Erasure.Ranges.
const MaxErasureRanges = 1000

// Erasure is a commit that has deleted key ranges.
type Erasure struct {
	// Ranges are bounded.
	Ranges []txn.Range
	// Version is that of the commit. Sequence is its batch, or a later one.
	Version, Sequence uint64
}

// Purge removes what one store process retains of deleted rows: in its log, its snapshots and its files. It changes
// no current row, and may be abandoned at any time.
type Purge interface {
	// Advance does what is possible with PurgeRequest.ReleasedSequence, which may take minutes. It returns nil if nothing
	// remains, and otherwise the reason. Calls must not overlap.
	Advance(ctx context.Context, releasedSequence uint64) error
}

// ErrLogRetained is in the chain of an error of Purge.Advance that a higher releasedSequence may resolve.
var ErrLogRetained = &txn.Error{
	Code: txn.CodeUnavailable, Reason: "LOG_RETAINED", Message: "the log has records from before the erasure",
}

// ErrOldBackup is the error of Purge.Advance while a backup can read the deleted rows.
var ErrOldBackup = txn.ErrUnavailable.Withf("a backup that may have begun before the erasure is running")

// Encode returns the request for the purge of e.
func (e Erasure) Encode(releasedSequence uint64) *pb.PurgeRequest {
	request := &pb.PurgeRequest{Version: e.Version, Sequence: e.Sequence, ReleasedSequence: releasedSequence}
	for _, keyRange := range e.Ranges {
		request.Ranges = append(request.Ranges, &pb.Deletion{Key: keyRange.Start, End: keyRange.End})
	}
	return request
}

// DecodeErasure is the inverse of Erasure.Encode. It refuses an invalid request.
func DecodeErasure(request *pb.PurgeRequest) (Erasure, error) {
	e := Erasure{Version: request.Version, Sequence: request.Sequence}
	if len(request.Ranges) > MaxErasureRanges {
		return e, txn.ErrInvalidArgument.Withf("erasure has %d ranges, limit is %d", len(request.Ranges), MaxErasureRanges)
	}
	for _, deletion := range request.Ranges {
		keyRange := txn.Range{Start: deletion.Key, End: deletion.End}
		if len(keyRange.End) == 0 || !keyRange.Contains(keyRange.Start) {
			return e, txn.ErrInvalidArgument.Withf("erasure has the range from %.64q to %.64q", deletion.Key, deletion.End)
		} else if err := keyRange.Validate(); err != nil {
			return e, err
		}
		e.Ranges = append(e.Ranges, keyRange)
	}
	return e, nil
}
