# The second read of a transaction returns an expired key

suspect-16. Found by an independent model-run test of expiry.

**Symptom.** While there was no sequencer, a read-only transaction began 1 s after a key's deadline and got the key from its second read. That is possible for up to 5 s. A transaction that writes cannot commit on it.

**Cause.** A read at a version does not say when its transaction began, and the version still has the key.

**Attempt.** A prototype made the node remember when it last returned each version to a fresh read, and refuse a later read of that version with `SNAPSHOT_EXPIRED` if it found a key that had expired by then. That fixed the case. But a delete always follows its deadline by a commit, so with 2,000 expiries per second in a range, 694 of 694 second reads of that range failed on a healthy cluster, against 0 of 2,513 before. Such a transaction would never end.

**Rejected.** A tolerance of 1 s only shortens the interval, and still ends read versions before their promised 5 s. Leaving the key out gives one version two states.

**No fix on the node alone.** A read at a version carries nothing about its transaction, and can reach another node than the first read. The first read cannot help either: to return only versions without expired keys, it would fail for all keys whenever expiry is behind.

**Fix.** The attempt above moved its cutoff with each retry. A library knows when its first attempt began, so it records only the keys that had expired 250 ms before that, the error of the expiry clock. If the attempt sends no commit, because it only reads or its function fails, fresh reads of those keys wait for their deletion, and the transaction is retried. For Python, C# and C++, a RESP reply with an expired row has the expiry clock as one more element. The libraries of 90a87b3 ignore it, and with its nodes the new libraries work as before. With 2,000 expiries per second in a range, 2,286 of 2,286 transactions over it needed one attempt. The TypeScript example reads only once per attempt.

**Regressions of the first fix, for Go.** It failed the attempt at the first expired key, so 20 such keys took 21 attempts, also in a transaction that writes (found by an independent model-run test of recent fixes). They now take 2. It also took its cutoff from a scan, which has no lag of the expiry clock over gRPC, and then retried for a live key that had changed. The fresh read now corrects the cutoff.

**Own adds.** Over RESP, a read after the transaction's own `add` got `CONDITION_FAILED` from an expired value. The node now checks that key itself, at the cost of one more read per such failure. For an add that succeeds, see [own-add-on-expired-value.md](own-add-on-expired-value.md).

**Regressions of the second fix.** Both were found by an independent model-run test of the libraries.

- The node took any new version for an expiry, so a failed add on a key that is refreshed took 15 attempts and ended with `SNAPSHOT_EXPIRED`. It now keeps the outcome if the same add fails on the fresh row with the same reason and number. The failure has the version of the snapshot's row. With another number it still retries, because the node cannot tell whether the old one expired before the transaction began. Tests: `TestFailedAddOnRefreshedKeyIsNotRetried` and `TestKnownIssueFailedAddOnChangingKeyIsRetried`.
- Each fresh read of 100 keys waited for a commit, so 50,000 expired rows took 18 to 20 s behind a backlog of 5 million keys. A read now has 1,000 keys: 4.6 s behind 3 million, against 2.1 s for a transaction that writes. The sizes of the expired values cannot bound the reply, because other clients may have replaced them. If the node refuses a read as too large, the check repeats it and continues with 100 keys per read, which always fit. Test: `TestExpiredKeysAreCheckedInFewReads`.

**Tests.** `TestTransactionReadsNoKeyThatExpiredBeforeItsStart` and `TestPythonTransactionReadsNoKeyThatExpiredBeforeItsStart`. For all libraries, `TestLaterReadOfKeyThatExpiredBeforeTransaction`, `TestOneRetryRemovesAllExpiredKeys`, `TestTransactionFailsIfExpiredKeyCannotBeChecked` and `TestAddDoesNotFailOnExpiredValue`.

**Cost.** While expiry is over 250 ms behind, such an attempt costs one fresh read per 1,000 expired keys and a retry, and fails if there is no sequencer. The function of the discarded attempt sees the key.
