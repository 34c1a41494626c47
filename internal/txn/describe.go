package txn

import "fmt"

// String describes c with quoted keys.
func (c Conflict) String() string {
	winner := fmt.Sprintf("at version %d", c.Version)
	if !c.WinnerID.IsZero() {
		winner += " by transaction " + c.WinnerID.String()
	}
	switch c.Reason {
	case ConflictKey:
		return fmt.Sprintf("key %q was written %s", c.Key, winner)
	case ConflictRange:
		return fmt.Sprintf("range from %q to %q was written %s", c.Range.Start, c.Range.End, winner)
	case ConflictTooOld:
		return "read version is too old"
	case ConflictFutureVersion:
		return "read version is in the future"
	default:
		return fmt.Sprintf("conflict reason %d", c.Reason)
	}
}

// String describes f with a quoted key.
func (f Failure) String() string {
	var problem string
	switch f.Reason {
	case FailureIdempotencyKeyHasData:
		return fmt.Sprintf("idempotency_key %q holds ordinary data at version %d", f.Key, f.Version)
	case FailureRangeReserved:
		return fmt.Sprintf("key %.64q is in a range that is reserved for a bulk load", f.Key)
	case FailureScriptRejected:
		return "script rejected the transaction"
	case FailureScriptError:
		return "script failed"
	case FailureVersionMismatch:
		problem = fmt.Sprintf("has version %d", f.Version)
	case FailureKeyAbsent:
		problem = "is absent"
	case FailureKeyExists:
		problem = fmt.Sprintf("exists at version %d", f.Version)
	case FailureValueMismatch:
		problem = fmt.Sprintf("has another value at version %d", f.Version)
	case FailureNotInteger:
		problem = "is not a decimal int64"
	case FailureOverflow:
		problem = fmt.Sprintf("is %d and the sum overflows int64", f.Number)
	case FailureBelowMin:
		problem = fmt.Sprintf("is %d and the sum is below min", f.Number)
	case FailureAboveMax:
		problem = fmt.Sprintf("is %d and the sum is above max", f.Number)
	default:
		problem = fmt.Sprintf("failed with reason %d", f.Reason)
	}
	field := "conditions"
	if f.Reason.IsAdd() {
		field = "mutations"
	}
	return fmt.Sprintf("%s[%d]: key %q %s", field, f.Index, f.Key, problem)
}
