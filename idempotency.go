package seqkv

import (
	"context"

	"github.com/seqkv/seqkv/internal/node"
	"github.com/seqkv/seqkv/internal/txn"
)

// checkIdempotencyKey ends the attempt if item, its idempotency key, exists. The key stays out of
// the read set because the commit checks it again.
func (tx *Txn) checkIdempotencyKey(item Item) {
	tx.isIdempotencyKeyUnread = false
	switch {
	case !item.Exists:
	case txn.IsIDText(item.Value):
		_ = tx.decideLocally(&Outcome{Status: StatusDuplicate, Version: item.Version})
	default:
		tx.localOutcome, tx.err = nil, txn.NewIdempotencyKeyDataError(item.Key)
	}
}

// readIdempotencyKey reads the latest value of key for a transaction that has already been admitted.
func (db *DB) readIdempotencyKey(ctx context.Context, key []byte) (*ReadResponse, error) {
	return db.backend.Read(node.MarkContinuation(ctx), ReadRequest{Keys: [][]byte{key}})
}

// checkIdempotencyOutcome returns outcome, or an error if transaction got it because its idempotency
// key holds ordinary data, or because it writes into the range of a bulk load.
func (db *DB) checkIdempotencyOutcome(
	ctx context.Context, transaction *Transaction, outcome *Outcome,
) (*Outcome, error) {
	if len(outcome.Failures) > 0 && outcome.Failures[0].Reason == FailureRangeReserved {
		return nil, ErrInvalidArgument.Withf("%s; the transaction had no effect; wait until the load has ended, or run "+
			"'seqkv cluster abandon-load'", outcome.Failures[0]).WithID(transaction.ID)
	}
	key := transaction.IdempotencyKey
	hasData := len(outcome.Failures) > 0 && outcome.Failures[0].Reason == FailureIdempotencyKeyHasData
	if outcome.Status == StatusDuplicate {
		// The first release, which Dial can still reach, reports a duplicate for any value.
		response, err := db.readIdempotencyKey(ctx, key)
		if err != nil {
			readErr := ErrUnavailable.Withf("cannot read idempotency_key: %v", err)
			return nil, newUnknownOutcomeError(transaction.ID, readErr)
		}
		item := response.Entries[0]
		hasData = item.Version == outcome.Version && !txn.IsIDText(item.Value)
	}
	if hasData {
		return nil, txn.NewIdempotencyKeyDataError(key).WithID(transaction.ID)
	}
	return outcome, nil
}
