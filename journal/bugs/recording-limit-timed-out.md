# A request beyond the limit of recorded ranges timed out

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** `Watch` and `CreateConsumer` failed after 5 s without a reason, and Python's watch retried without end.

**Cause.** The stores refused the update with `INVALID_ARGUMENT`, after which the node resent it.

**Fix.** That answer is final. The manual has the limit in bytes, and says that each consumer counts.

**Test.** `TestRangeBeyondTheLimitOfRecordingsIsRefused`.

**Cost.** None.
