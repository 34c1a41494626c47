package resp

import (
	"strings"

	"github.com/seqkv/seqkv/internal/txn"
)

var (
	conflictReasonNames = map[txn.ConflictReason]string{
		txn.ConflictKey: "KEY", txn.ConflictRange: "RANGE",
		txn.ConflictTooOld: "TOO_OLD", txn.ConflictFutureVersion: "FUTURE_VERSION",
	}
	failureReasonNames = map[txn.FailureReason]string{
		txn.FailureVersionMismatch: "VERSION_MISMATCH", txn.FailureKeyAbsent: "KEY_ABSENT",
		txn.FailureKeyExists: "KEY_EXISTS", txn.FailureValueMismatch: "VALUE_MISMATCH",
		txn.FailureNotInteger: "NOT_INTEGER", txn.FailureOverflow: "OVERFLOW",
		txn.FailureBelowMin: "BELOW_MIN", txn.FailureAboveMax: "ABOVE_MAX",
	}
)

// writeID writes the text form of id, which is empty for the zero ID.
func (e *encoder) writeID(id txn.ID) {
	if id.IsZero() {
		e.writeBulk(nil)
	} else {
		e.writeString(id.String())
	}
}

// writeOutcomeUnlessError returns err if it is set. Otherwise it writes outcome, which may be nil, as
//
//	[status, id, version, commit time, [[index, number]...], conflict or null, [failure...]]
func (e *encoder) writeOutcomeUnlessError(outcome *txn.Outcome, err error) error {
	if err != nil {
		return err
	}
	if outcome == nil {
		e.writeNull('*')
		return nil
	}
	e.writeArrayHeader(7)
	e.writeString(strings.TrimPrefix(outcome.Status.String(), "STATUS_"))
	e.writeID(outcome.ID)
	e.writeVersion(outcome.Version)
	e.writeInteger(outcome.CommitTime)
	e.writeArrayHeader(len(outcome.AddResults))
	for _, result := range outcome.AddResults {
		e.writeArrayHeader(2)
		e.writeInteger(int64(result.Index))
		e.writeInteger(result.Number)
	}
	e.writeConflict(outcome.Conflict)
	e.writeArrayHeader(len(outcome.Failures))
	for _, failure := range outcome.Failures {
		e.writeArrayHeader(5)
		e.writeString(failureReasonNames[failure.Reason])
		e.writeInteger(int64(failure.Index))
		e.writeBulk(failure.Key)
		e.writeVersion(failure.Version)
		e.writeInteger(failure.Number)
	}
	return nil
}

func (e *encoder) writeConflict(conflict *txn.Conflict) {
	if conflict == nil {
		e.writeNull('*')
		return
	}
	e.writeArrayHeader(6)
	e.writeString(conflictReasonNames[conflict.Reason])
	e.writeBulk(conflict.Key)
	e.writeBulk(conflict.Range.Start)
	e.writeBulk(conflict.Range.End)
	e.writeVersion(conflict.Version)
	e.writeID(conflict.WinnerID)
}
