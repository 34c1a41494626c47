# The last attempt of a Go client hid the cause of a failure

**Found by** `TestTransactionFailsIfExpiredKeyCannotBeChecked` under the race detector on a loaded machine.

**Symptom.** A read that a node had answered with `UNAVAILABLE` for 5 s failed with `DEADLINE_EXCEEDED`, "no answer within 0s".

**Cause.** The client checked the remaining time before its pause between attempts. A pause that ended late left the next attempt no time.

**Fix.** The client checks again after the pause. If an attempt with less than 500 ms times out, the call reports the previous error. A commit that was refused before still reports the timeout, because its last attempt may have been enqueued.
