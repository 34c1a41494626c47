# Python and C# reported a failed add that depended on an expired key

Found by a model's comparison of the four libraries.

**Symptom.** While expiry was behind, a transaction read a key that had expired before it began, added to another key, and read that one. If the add failed, Python and C# returned `CONDITION_FAILED`, although its delta or bounds could come from the expired value. Go and C++ retried.

**Cause.** The two libraries ran the [check of expired keys](second-read-of-expired-key.md) only if no read had failed, and an outcome from a read counted as such a failure.

**Fix.** They also run it after such an outcome.

**Tests.** `TestFailedAddAfterReadOfExpiredKeyIsRetried` and `TestTransactionFailsIfExpiredKeyCannotBeChecked`.

**Cost.** That of the check: one fresh read and one retry while expiry is behind.
