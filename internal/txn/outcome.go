package txn

import "fmt"

// Status is the kind of an outcome.
type Status uint8

// Statuses. The values are part of the stored format.
const (
	StatusCommitted Status = iota + 1
	StatusConflict
	StatusConditionFailed
	StatusDuplicate
	StatusAborted
	// StatusExpired travels on internal links only. It is never stored, and callers get ErrIDExpired.
	StatusExpired
	// StatusDeferred is no outcome. It is a verdict that asks a node to resend its entry, and is never stored.
	StatusDeferred
)

func (s Status) String() string {
	names := [...]string{
		"UNSPECIFIED", "COMMITTED", "CONFLICT", "CONDITION_FAILED", "DUPLICATE", "ABORTED", "EXPIRED", "DEFERRED",
	}
	if int(s) < len(names) {
		return "STATUS_" + names[s]
	}
	return fmt.Sprintf("STATUS_%d", uint8(s))
}

// Outcome is the final, durable result of a transaction.
type Outcome struct {
	ID     ID
	Status Status
	// Version is the commit's version. For StatusDuplicate it is the version of the idempotency key.
	Version uint64
	// CommitTime is in Unix microseconds. It is set for StatusCommitted.
	CommitTime int64
	// AddResults has the number that each add of a committed transaction wrote, in mutation order.
	AddResults []AddResult
	// Conflict is set for StatusConflict.
	Conflict *Conflict
	// Failures is set for StatusConditionFailed.
	Failures []Failure
	// Script is set if a script has committed, or has caused StatusConditionFailed. With StatusAborted it says that
	// the script was refused for overload, which only an outcome query shows: a commit returns ErrOverloaded.
	Script *ScriptOutcome
}

// AddResult is the number that an add wrote.
type AddResult struct {
	// Index is the index of the add in Transaction.Mutations.
	Index  int
	Number int64
}

// ConflictReason says which read could not be validated.
type ConflictReason uint8

// Conflict reasons. The values are part of the stored format.
const (
	ConflictKey ConflictReason = iota + 1
	ConflictRange
	// ConflictTooOld means that the read version is below the conflict window.
	ConflictTooOld
	// ConflictFutureVersion means that the read version is above the last committed version.
	ConflictFutureVersion
)

// Conflict describes why a transaction lost.
type Conflict struct {
	Reason ConflictReason
	// Key is set for ConflictKey and Range for ConflictRange.
	Key   []byte
	Range Range
	// Version is the commit that overwrote Key or wrote into Range.
	Version uint64
	// WinnerID is the ID of that commit. It is zero in outcomes that were stored below cluster version 2.
	WinnerID ID
}

// FailureReason says why a condition or an add failed.
type FailureReason uint8

// Failure reasons. The values are part of the stored format.
const (
	FailureNone FailureReason = iota
	FailureVersionMismatch
	FailureKeyAbsent
	FailureKeyExists
	FailureValueMismatch
	FailureNotInteger
	FailureOverflow
	FailureBelowMin
	FailureAboveMax
	// FailureIdempotencyKeyHasData is the only failure of its outcome, and has no Index.
	FailureIdempotencyKeyHasData
	// FailureScriptRejected and FailureScriptError are the only failure of their outcome, and have no other field.
	FailureScriptRejected
	FailureScriptError
)

// IsAdd reports whether r is the failure of an add instead of a condition.
func (r FailureReason) IsAdd() bool { return r >= FailureNotInteger && r <= FailureAboveMax }

// Failure is one failed condition or add.
type Failure struct {
	Reason FailureReason
	// Index is an index in Transaction.Mutations if Reason.IsAdd, and otherwise in Conditions.
	Index int
	Key   []byte
	// Version is the version of Key before the transaction, or 0 if it was absent.
	Version uint64
	// Number is the number that a failed add started from.
	Number int64
}
