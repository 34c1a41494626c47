# A function failed on a sum that included an expired value

Found by a model's review of the [check of expired keys](second-read-of-expired-key.md).

**Symptom.** While expiry was behind, a Python, C++ or C# transaction added 1 to a key that had expired with the value 100, read 101, and failed. It was not retried. Go retried it and read 1.

**Cause.** The node applies the adds of a RESP read, and the resulting row has version 0. So it did not count as an expired row, and the library had no version to compare with a fresh read.

**Fix.** The reply has the expiry clock for such a row too, and one more element with the versions of the stored rows under the adds. The libraries record those like any other. A row that the transaction has put has no such version, whatever its deadline.

**Rejected.** A check on the node would cost one attempt per key, and the node does not know when the transaction began.

**Tests.** `TestFailureAfterAddOnExpiredValueIsRetried`.

**Cost.** One more integer per row in a reply that has both an expired row and a sum. Earlier libraries ignore it. The fix needs both the library and the node.
