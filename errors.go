package seqkv

import (
	"errors"
	"fmt"
	"strings"

	"github.com/seqkv/seqkv/internal/txn"
)

// Error is a failed request, with a gRPC status Code, a machine-readable Reason, a Message and,
// for commits and outcome queries, the TransactionID. Get it with errors.As.
type Error = txn.Error

// Reasons of an [Error], for errors.Is.
var (
	// ErrInvalidArgument is a malformed request or one over a limit.
	ErrInvalidArgument = txn.ErrInvalidArgument
	// ErrIDReused means that the ID was used for a transaction with different content.
	ErrIDReused = txn.ErrIDReused
	// ErrIDExpired means that the ID is older than outcome retention.
	ErrIDExpired = txn.ErrIDExpired
	// ErrSnapshotExpired means that the read version was superseded more than 5 s ago, or that a
	// long snapshot is gone.
	ErrSnapshotExpired = txn.ErrSnapshotExpired
	// ErrSnapshotUnknown means that no read has returned the read version.
	ErrSnapshotUnknown = txn.ErrSnapshotUnknown
	// ErrIncompatible means that the backend or the version of the cluster lacks a feature.
	ErrIncompatible = txn.ErrIncompatible
	// ErrOverloaded and ErrDiskFull mean that this request was refused, and has no effect and no outcome. The message
	// of ErrOverloaded names the resource or the key that has too much load.
	ErrOverloaded = txn.ErrOverloaded
	ErrDiskFull   = txn.ErrDiskFull
	// ErrStandby means that the cluster is not the primary of its pair, and that this request has no effect. The message
	// names the primary.
	ErrStandby = txn.ErrStandby
	// ErrUnavailable, ErrDeadlineExceeded and ErrCanceled mean that no answer arrived.
	ErrUnavailable      = txn.ErrUnavailable
	ErrDeadlineExceeded = txn.ErrDeadlineExceeded
	ErrCanceled         = txn.ErrCanceled
	// ErrUnauthenticated and ErrPermissionDenied mean that the token is unknown or insufficient.
	ErrUnauthenticated  = txn.ErrUnauthenticated
	ErrPermissionDenied = txn.ErrPermissionDenied
)

// ErrOutcomeUnknown matches an [Error] of [DB.Commit] or [DB.RunTransaction] after which the
// transaction may or may not have committed. Pass Error.TransactionID to [DB.GetOutcome], or repeat
// the operation with the same idempotency key. After any other error, the call had no effect.
var ErrOutcomeUnknown = errors.New("outcome is unknown")

// Statuses of an [OutcomeError], for errors.Is.
var (
	ErrConflict        = errors.New("conflict")
	ErrConditionFailed = errors.New("condition failed")
	ErrAborted         = errors.New("transaction was aborted")
)

// errDuplicate stops a transaction function whose idempotency key exists.
var errDuplicate = errors.New("idempotency key was committed before")

// OutcomeError is returned by [DB.RunTransaction] for a final outcome without effect.
type OutcomeError struct {
	Outcome *Outcome
}

// Unwrap returns ErrConflict, ErrConditionFailed or ErrAborted.
func (e *OutcomeError) Unwrap() error {
	switch e.Outcome.Status {
	case StatusConflict:
		return ErrConflict
	case StatusConditionFailed:
		return ErrConditionFailed
	case StatusDuplicate:
		return errDuplicate
	default:
		return ErrAborted
	}
}

func (e *OutcomeError) Error() string {
	switch failures := e.Outcome.Failures; {
	case e.Outcome.Conflict != nil:
		return fmt.Sprintf("%v: %v", e.Unwrap(), e.Outcome.Conflict)
	case len(failures) == 1 && e.Outcome.Script != nil:
		return fmt.Sprintf("%v: %.512q", failures[0], e.Outcome.Script.Result)
	case len(failures) == 1:
		return fmt.Sprintf("%v: %v", e.Unwrap(), failures[0])
	case len(failures) > 1:
		return fmt.Sprintf("%v: %v, and %d more", e.Unwrap(), failures[0], len(failures)-1)
	default:
		return e.Unwrap().Error()
	}
}

// newUnknownOutcomeError returns cause as an error that matches ErrOutcomeUnknown and carries id.
func newUnknownOutcomeError(id ID, cause error) error {
	classified := txn.AsError(cause).WithID(ID{})
	// A node's answer to a dialed client says so already.
	classified.Message = strings.Replace(classified.Message, ErrOutcomeUnknown.Error()+": ", "", 1)
	switch classified.Code {
	case txn.CodeUnavailable, txn.CodeDeadlineExceeded, txn.CodeCanceled, txn.CodeOutOfRange:
		return classified.Withf("%w: %w", ErrOutcomeUnknown, classified).WithID(id)
	default:
		// The result must not match a reason, such as ErrOverloaded, that implies "no effect".
		return ErrUnavailable.Withf("%w: %s", ErrOutcomeUnknown, classified.Message).WithID(id)
	}
}
