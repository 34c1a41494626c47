package frontend

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/seqkv/seqkv/internal/security"
	"github.com/seqkv/seqkv/internal/txn"
)

func newKeyRefusal(field string, key []byte) error {
	return txn.ErrPermissionDenied.Withf("%s: key %.64q is outside the prefixes of the token", field, key)
}

func newRangeRefusal(field string, keyRange txn.Range) error {
	return txn.ErrPermissionDenied.Withf("%s: range from %.64q to %.64q is not within the prefixes of the token",
		field, keyRange.Start, keyRange.End)
}

func checkKeys(principal *security.Principal, field string, keys [][]byte) error {
	if !principal.IsScoped() {
		return nil
	}
	for index, key := range keys {
		if !principal.AllowsKey(key) {
			return newKeyRefusal(fmt.Sprintf("%s[%d]", field, index), key)
		}
	}
	return nil
}

// checkTransaction checks reads as well as writes, because a conflict or a failed condition reveals
// the state of a key.
func checkTransaction(principal *security.Principal, transaction *txn.Transaction) error {
	if !principal.IsScoped() {
		return nil
	}
	if key := transaction.IdempotencyKey; len(key) > 0 && !principal.AllowsKey(key) {
		return newKeyRefusal("idempotency_key", key)
	}
	for index, keyRange := range transaction.ReadRanges {
		if !principal.AllowsRange(keyRange) {
			return newRangeRefusal(fmt.Sprintf("read_ranges[%d]", index), keyRange)
		}
	}
	for index := range transaction.Conditions {
		if key := transaction.Conditions[index].Key; !allowsKeyOrCheckpoint(principal, key) {
			return newKeyRefusal(fmt.Sprintf("conditions[%d]", index), key)
		}
	}
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		keyRange := txn.Range{Start: mutation.Key, End: mutation.End}
		if mutation.Kind == txn.MutationDeleteRange && !principal.AllowsRange(keyRange) {
			return newRangeRefusal(fmt.Sprintf("mutations[%d]", index), keyRange)
		}
		if !allowsKeyOrCheckpoint(principal, mutation.Key) {
			return newKeyRefusal(fmt.Sprintf("mutations[%d]", index), mutation.Key)
		}
	}
	return cmp.Or(checkKeys(principal, "read_keys", transaction.ReadKeys),
		checkKeys(principal, "script.keys", transaction.Script.GetKeys()))
}

// redactOutcome returns outcome without the conflict, the failures and the script result of keys that principal may not use.
// They occur in the outcome of another client's transaction. It omits all add results, because an outcome does
// not have their keys. A resend of the commit gets them, since it has the keys and must match the content hash.
func redactOutcome(principal *security.Principal, outcome *txn.Outcome) *txn.Outcome {
	if outcome == nil || !principal.IsScoped() {
		return outcome
	}
	redacted := *outcome
	redacted.AddResults = nil
	redacted.Failures = slices.DeleteFunc(slices.Clone(outcome.Failures), func(failure txn.Failure) bool {
		return len(failure.Key) > 0 && !allowsKeyOrCheckpoint(principal, failure.Key)
	})
	if outcome.Script != nil && checkKeys(principal, "script.keys", outcome.Script.Keys) != nil {
		redacted.Script = nil
	}
	if conflict := outcome.Conflict; conflict != nil {
		if conflict.Reason == txn.ConflictKey && !principal.AllowsKey(conflict.Key) ||
			conflict.Reason == txn.ConflictRange && !principal.AllowsRange(conflict.Range) {
			redacted.Conflict = &txn.Conflict{Reason: conflict.Reason}
		}
	}
	return &redacted
}

// GetOwnOutcome is GetOutcome without redaction. id must be that of a transaction that s.Commit has accepted,
// and the node must have generated it, so that it cannot name the transaction of another client.
func (s *Session) GetOwnOutcome(ctx context.Context, id txn.ID) (*txn.Outcome, error) {
	return s.getOutcome(MethodGetOutcome, false, id, func(database Database, _ *security.Principal) (*txn.Outcome, error) {
		return database.GetOutcome(ctx, id)
	})
}

// logRangeDeletes writes one line for all range deletes of transaction, with bounds that include them
// all. It precedes the commit, so that a crash cannot lose the line of a transaction that has an effect.
func logRangeDeletes(principal *security.Principal, address string, transaction *txn.Transaction) {
	var bounds txn.Range
	rangeCount := 0
	for index := range transaction.Mutations {
		mutation := &transaction.Mutations[index]
		if mutation.Kind != txn.MutationDeleteRange {
			continue
		}
		if rangeCount == 0 || bytes.Compare(mutation.Key, bounds.Start) < 0 {
			bounds.Start = mutation.Key
		}
		if bytes.Compare(mutation.End, bounds.End) > 0 {
			bounds.End = mutation.End
		}
		rangeCount++
	}
	// An invalid transaction has no effect, and its bounds can have any length.
	if rangeCount > 0 && transaction.Validate() == nil {
		slog.Info("range delete requested", "principal", principal.Name, "address", address,
			"transaction_id", transaction.ID, "range_count", rangeCount, "start", bounds.Start, "end", bounds.End)
	}
}
