# The lowest `since` selected no commit

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** `SEQKV.HISTORY` with the minimum int64 as `SINCE` returned an empty history.

**Cause.** `since - 1` overflowed.

**Fix.** It saturates.

**Test.** `TestLowestSinceSelectsEveryCommit`.

**Cost.** None.
