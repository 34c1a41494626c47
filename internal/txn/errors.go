package txn

import (
	"context"
	"errors"
	"fmt"
)

// Code classifies an Error. The values equal the gRPC status codes.
type Code uint32

// Error codes.
const (
	CodeCanceled           Code = 1
	CodeInvalidArgument    Code = 3
	CodeDeadlineExceeded   Code = 4
	CodeAlreadyExists      Code = 6
	CodePermissionDenied   Code = 7
	CodeResourceExhausted  Code = 8
	CodeFailedPrecondition Code = 9
	CodeOutOfRange         Code = 11
	CodeInternal           Code = 13
	CodeUnavailable        Code = 14
	CodeUnauthenticated    Code = 16
)

// Error is a failed request. It is never an outcome.
type Error struct {
	Code Code
	// Reason is stable and machine-readable. errors.Is compares it.
	Reason  string
	Message string
	// TransactionID is set on errors of commits and outcome queries.
	TransactionID ID

	cause error
}

// The table of error reasons.
var (
	ErrInvalidArgument  = define(CodeInvalidArgument, "INVALID_ARGUMENT", "invalid request")
	ErrIDReused         = define(CodeAlreadyExists, "ID_REUSED", "transaction ID was used with different content")
	ErrIDExpired        = define(CodeOutOfRange, "ID_EXPIRED", "transaction ID is older than outcome retention")
	ErrSnapshotExpired  = define(CodeOutOfRange, "SNAPSHOT_EXPIRED", "snapshot is gone")
	ErrSnapshotUnknown  = define(CodeOutOfRange, "SNAPSHOT_UNKNOWN", "version is in the future or inside a batch")
	ErrHistoryTruncated = define(CodeOutOfRange, "HISTORY_TRUNCATED",
		"changes after this version are no longer retained")
	ErrOverloaded       = define(CodeResourceExhausted, "OVERLOADED", "overloaded; the request was not enqueued")
	ErrDiskFull         = define(CodeResourceExhausted, "DISK_FULL", "store disk is full; the request was not enqueued")
	ErrUnavailable      = define(CodeUnavailable, "UNAVAILABLE", "unavailable")
	ErrDeadlineExceeded = define(CodeDeadlineExceeded, "DEADLINE_EXCEEDED", "deadline exceeded")
	ErrCanceled         = define(CodeCanceled, "CANCELED", "canceled")
	ErrUnauthenticated  = define(CodeUnauthenticated, "UNAUTHENTICATED", "missing or unknown token")
	ErrPermissionDenied = define(CodePermissionDenied, "PERMISSION_DENIED", "token does not allow this method")
	ErrIncompatible     = define(CodeFailedPrecondition, "INCOMPATIBLE", "incompatible peer")
	ErrStandby          = define(CodeFailedPrecondition, "STANDBY", "cluster is not the primary; the request had no effect")
	ErrMalformed        = define(CodeInternal, "MALFORMED", "malformed encoding")

	// These occur on internal links only.
	ErrFenced    = define(CodeFailedPrecondition, "FENCED", "epoch or lease slot is not current")
	ErrBatchGap  = define(CodeFailedPrecondition, "BATCH_GAP", "batch does not continue the commit log")
	ErrTruncated = define(CodeOutOfRange, "TRUNCATED", "log position was truncated")
)

func define(code Code, reason, message string) *Error {
	return &Error{Code: code, Reason: reason, Message: message}
}

func (e *Error) Error() string {
	if e.TransactionID.IsZero() {
		return e.Message
	}
	return fmt.Sprintf("transaction %s: %s", e.TransactionID, e.Message)
}

// Is reports whether target is an Error with the same Reason.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Reason == e.Reason
}

func (e *Error) Unwrap() error { return e.cause }

// Withf returns a copy of e with a new message. The format may use %w.
func (e *Error) Withf(format string, arguments ...any) *Error {
	cause := fmt.Errorf(format, arguments...)
	return &Error{Code: e.Code, Reason: e.Reason, Message: cause.Error(), TransactionID: e.TransactionID, cause: cause}
}

// WithID returns a copy of e that carries id.
func (e *Error) WithID(id ID) *Error {
	clone := *e
	clone.TransactionID = id
	return &clone
}

// errResultTooLarge is a cause and not a reason, because clients know its errors as ErrInvalidArgument.
var errResultTooLarge = errors.New("result is too large")

// MarkResultTooLarge returns a copy of err for which IsResultTooLarge is true.
func MarkResultTooLarge(err *Error) *Error {
	clone := *err
	clone.cause = errResultTooLarge
	return &clone
}

// IsResultTooLarge reports whether err refuses a read for the size of its result.
func IsResultTooLarge(err error) bool { return errors.Is(err, errResultTooLarge) }

// AsError converts a non-nil err to an Error. An unclassified error becomes ErrUnavailable,
// which promises nothing about the outcome.
func AsError(err error) *Error {
	if classified, ok := errors.AsType[*Error](err); ok {
		return classified
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return ErrDeadlineExceeded.Withf("%w", err)
	case errors.Is(err, context.Canceled):
		return ErrCanceled.Withf("%w", err)
	default:
		return ErrUnavailable.Withf("%w", err)
	}
}
