package workload

import (
	"errors"

	"github.com/seqkv/seqkv"
	"github.com/seqkv/seqkv/test/history"
)

var (
	conditionKinds = map[history.ConditionKind]seqkv.ConditionKind{
		history.RequireVersion: seqkv.ConditionVersion, history.RequireExists: seqkv.ConditionExists,
		history.RequireAbsent: seqkv.ConditionAbsent, history.RequireValue: seqkv.ConditionValue,
	}
	mutationKinds = map[history.MutationKind]seqkv.MutationKind{
		history.Put: seqkv.MutationPut, history.Delete: seqkv.MutationDelete,
		history.DeleteRange: seqkv.MutationDeleteRange, history.Add: seqkv.MutationAdd,
	}
	statuses = map[seqkv.Status]history.Status{
		seqkv.StatusCommitted: history.Committed, seqkv.StatusConflict: history.Conflicted,
		seqkv.StatusConditionFailed: history.ConditionFailed, seqkv.StatusDuplicate: history.Duplicate,
		seqkv.StatusAborted: history.Aborted,
	}
	conflictReasons = map[seqkv.ConflictReason]history.ConflictReason{
		seqkv.ConflictKey: history.ConflictKey, seqkv.ConflictRange: history.ConflictRange,
		seqkv.ConflictTooOld: history.ConflictTooOld, seqkv.ConflictFutureVersion: history.ConflictFutureVersion,
	}
	failureReasons = map[seqkv.FailureReason]history.FailureReason{
		seqkv.FailureVersionMismatch: history.VersionMismatch, seqkv.FailureKeyAbsent: history.KeyAbsent,
		seqkv.FailureKeyExists: history.KeyExists, seqkv.FailureValueMismatch: history.ValueMismatch,
		seqkv.FailureNotInteger: history.NotInteger, seqkv.FailureOverflow: history.Overflow,
		seqkv.FailureBelowMin: history.BelowMin, seqkv.FailureAboveMax: history.AboveMax,
	}
)

// mapSlice returns nil for no elements, so that equal outcomes are deeply equal.
func mapSlice[From, To any](elements []From, convert func(From) To) (converted []To) {
	for _, element := range elements {
		converted = append(converted, convert(element))
	}
	return converted
}

func splitOptional[T any](optional *T) (value T, isSet bool) {
	if optional == nil {
		return value, false
	}
	return *optional, true
}

func encodeKey(key string) []byte { return []byte(key) }

func encodeRange(keyRange history.Range) seqkv.Range {
	return seqkv.Range{Start: []byte(keyRange.Start), End: []byte(keyRange.End)}
}

func encodeScan(scan history.Scan) seqkv.ScanRequest {
	return seqkv.ScanRequest{
		Start: []byte(scan.Range.Start), End: []byte(scan.Range.End), Limit: scan.Limit, Reverse: scan.Reverse,
	}
}

func encodeTransaction(id seqkv.ID, transaction *history.Transaction) *seqkv.Transaction {
	encoded := &seqkv.Transaction{
		ID: id, IdempotencyKey: append([]byte(nil), transaction.IdempotencyKey...),
		IdempotencyTTL: transaction.IdempotencyTTL,
		ReadKeys:       mapSlice(transaction.ReadKeys, encodeKey),
		ReadRanges:     mapSlice(transaction.ReadRanges, encodeRange),
		Conditions: mapSlice(transaction.Conditions, func(c history.Condition) seqkv.Condition {
			return seqkv.Condition{
				Kind: conditionKinds[c.Kind], Key: []byte(c.Key), Value: []byte(c.Value), Version: c.Version,
			}
		}),
		Mutations: mapSlice(transaction.Mutations, func(m history.Mutation) seqkv.Mutation {
			mutation := seqkv.Mutation{
				Kind: mutationKinds[m.Kind], Key: []byte(m.Key), Value: []byte(m.Value), End: []byte(m.End),
				Delta: m.Delta, Clamp: m.Clamp,
				TTL: m.TTL,
			}
			mutation.Min, mutation.HasMin = splitOptional(m.Min)
			mutation.Max, mutation.HasMax = splitOptional(m.Max)
			return mutation
		}),
	}
	encoded.ReadVersion, encoded.HasReadVersion = splitOptional(transaction.ReadVersion)
	return encoded
}

func decodeRange(keyRange seqkv.Range) history.Range {
	return history.Range{Start: string(keyRange.Start), End: string(keyRange.End)}
}

func decodeSnapshot(version uint64, items []seqkv.Item) *history.Snapshot {
	return &history.Snapshot{Version: version, Items: mapSlice(items, func(item seqkv.Item) history.Item {
		return history.Item{
			Key: string(item.Key), Value: string(item.Value), Version: item.Version, Exists: item.Exists,
			ExpireTime: item.ExpireTime,
		}
	})}
}

func decodePage(response *seqkv.ScanResponse) *history.Snapshot {
	page := decodeSnapshot(response.ReadVersion, response.Entries)
	page.More, page.ContinueKey, page.Covered = response.More, string(response.ContinueKey),
		decodeRange(response.Covered)
	return page
}

func decodeOutcome(outcome *seqkv.Outcome) *history.Outcome {
	if outcome == nil {
		return nil
	}
	decoded := &history.Outcome{
		ID: outcome.ID.String(), Status: statuses[outcome.Status], Version: outcome.Version,
		CommitTime: outcome.CommitTime,
		AddResults: mapSlice(outcome.AddResults, func(result seqkv.AddResult) history.AddResult {
			return history.AddResult{Index: result.Index, Number: result.Number}
		}),
		Failures: mapSlice(outcome.Failures, func(f seqkv.Failure) history.Failure {
			return history.Failure{
				Reason: failureReasons[f.Reason], Index: f.Index, Key: string(f.Key),
				Version: f.Version, Number: f.Number,
			}
		}),
	}
	if conflict := outcome.Conflict; conflict != nil {
		decoded.Conflict = history.Conflict{
			Reason: conflictReasons[conflict.Reason], Key: string(conflict.Key), Range: decodeRange(conflict.Range),
			Version: conflict.Version,
		}
		if !conflict.WinnerID.IsZero() {
			decoded.Conflict.WinnerID = conflict.WinnerID.String()
		}
	}
	return decoded
}

// classifyError returns what err promises about a call of method.
func classifyError(method history.Method, err error) history.ErrorKind {
	isTransient := errors.Is(err, seqkv.ErrUnavailable) || errors.Is(err, seqkv.ErrDeadlineExceeded) ||
		errors.Is(err, seqkv.ErrCanceled)
	switch {
	case errors.Is(err, ErrNodeLost):
		return history.ErrorUnknown
	case isTransient && method == history.MethodCommit && !errors.Is(err, seqkv.ErrOutcomeUnknown):
		return history.ErrorRefused // The library promises no effect for every other error.
	case isTransient:
		return history.ErrorUnknown
	case errors.Is(err, seqkv.ErrOverloaded), errors.Is(err, seqkv.ErrDiskFull):
		return history.ErrorRefused
	case errors.Is(err, seqkv.ErrHistoryTruncated):
		return history.ErrorTruncated
	case errors.Is(err, seqkv.ErrIDReused):
		return history.ErrorReused
	case errors.Is(err, seqkv.ErrSnapshotExpired):
		return history.ErrorSnapshotExpired
	}
	return history.ErrorUnexpected
}
