# The second read of a transaction returns an expired key (fixed for Go only)

suspect-16. Found by an independent model-run test of expiry.

**Symptom.** While there was no sequencer, a read-only transaction began 1 s after a key's deadline and got the key from its second read. That is possible for up to 5 s. A transaction that writes cannot commit on it.

**Cause.** A read at a version does not say when its transaction began, and the version still has the key.

**Attempt.** A prototype made the node remember when it last returned each version to a fresh read, and refuse a later read of that version with `SNAPSHOT_EXPIRED` if it found a key that had expired by then. That fixed the case. But a delete always follows its deadline by a commit, so with 2,000 expiries per second in a range, 694 of 694 second reads of that range failed on a healthy cluster, against 0 of 2,513 before. Such a transaction would never end.

**Rejected.** A tolerance of 1 s only shortens the interval, and still ends read versions before their promised 5 s. Leaving the key out gives one version two states.

**Fix for Go.** The attempt above moved its cutoff with each retry. `RunTransaction` knows when its first attempt began, so it retries only for keys that had expired 250 ms before that, the error of the expiry clock. A fresh read of those keys first waits for their deletion. With 2,000 expiries per second in a range, every transaction over it ended within two attempts.

**Not done.** The libraries for Python, C# and C++ need the same check. The RESP reply to a read lacks the lag of the expiry clock, which that check needs.

**Tests.** `TestTransactionReadsNoKeyThatExpiredBeforeItsStart`. `TestKnownIssueSecondReadReturnsExpiredKey` sends the reads of the other libraries.

**Cost.** While expiry is over 250 ms behind, such a read costs a fresh read and a retry, and fails if there is no sequencer.
