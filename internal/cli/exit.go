package cli

import (
	"errors"
	"fmt"

	"github.com/seqkv/seqkv/internal/txn"
)

// Exit codes. docs/api.md lists them.
const (
	exitFailure         = 1
	exitUsage           = 2
	exitNotFound        = 3
	exitConflict        = 4
	exitConditionFailed = 5
	exitAborted         = 6
	exitUnavailable     = 7
	exitOverloaded      = 8
	exitDenied          = 9
	exitExpired         = 10
	exitIDReused        = 11
	// exitBrokenPipe is what a shell reports for a process that SIGPIPE has killed.
	exitBrokenPipe = 141
)

// exitError selects an exit code. With a nil cause, nothing is printed.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string {
	if e.cause == nil {
		return fmt.Sprintf("exit code %d", e.code)
	}
	return e.cause.Error()
}

func (e *exitError) Unwrap() error { return e.cause }

// newUsageError returns an error that exits with exitUsage.
func newUsageError(format string, arguments ...any) error {
	return &exitError{code: exitUsage, cause: fmt.Errorf(format, arguments...)}
}

func getExitCode(err error) int {
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.code
	}
	classified, ok := errors.AsType[*txn.Error](err)
	if !ok {
		return exitFailure
	}
	switch classified.Code {
	case txn.CodeInvalidArgument:
		return exitUsage
	case txn.CodeUnavailable, txn.CodeDeadlineExceeded, txn.CodeCanceled:
		return exitUnavailable
	case txn.CodeResourceExhausted:
		return exitOverloaded
	case txn.CodeUnauthenticated, txn.CodePermissionDenied:
		return exitDenied
	case txn.CodeOutOfRange:
		return exitExpired
	case txn.CodeAlreadyExists:
		return exitIDReused
	default:
		return exitFailure
	}
}
