package resp

import (
	"fmt"
	"strings"

	seqkvv1 "github.com/seqkv/seqkv/gen/seqkv/v1"
	"github.com/seqkv/seqkv/internal/txn"
)

// writeReason writes the name of a reason of kv.proto, whose numbers equal those in package txn.
func (e *encoder) writeReason(reason fmt.Stringer) {
	e.writeString(strings.TrimPrefix(reason.String(), "REASON_"))
}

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
//
// The result of a script, if there is one, is a further element.
func (e *encoder) writeOutcomeUnlessError(outcome *txn.Outcome, err error) error {
	if err != nil {
		return err
	}
	if outcome == nil {
		e.writeNull('*')
		return nil
	}
	elementCount := 7
	if outcome.Script != nil {
		elementCount++
	}
	e.writeArrayHeader(elementCount)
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
		e.writeReason(seqkvv1.Failure_Reason(failure.Reason))
		e.writeInteger(int64(failure.Index))
		e.writeBulk(failure.Key)
		e.writeVersion(failure.Version)
		e.writeInteger(failure.Number)
	}
	if outcome.Script != nil {
		e.writeBulk(outcome.Script.Result)
	}
	return nil
}

func (e *encoder) writeConflict(conflict *txn.Conflict) {
	if conflict == nil {
		e.writeNull('*')
		return
	}
	e.writeArrayHeader(6)
	e.writeReason(seqkvv1.Conflict_Reason(conflict.Reason))
	e.writeBulk(conflict.Key)
	e.writeBulk(conflict.Range.Start)
	e.writeBulk(conflict.Range.End)
	e.writeVersion(conflict.Version)
	e.writeID(conflict.WinnerID)
}
