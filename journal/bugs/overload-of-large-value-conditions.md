# An overload of conditions on large values kept moving the lease

Found by an independent model-run test of the core. 90a87b3 has this bug too, and [background reads](conditions-on-large-values.md) had fixed it only for a few clients.

**Symptom.** 16 clients repeated 9,999 conditions on values of 256 KiB. None committed, single puts took 1 s, and the epoch rose by 2 to 5 in 25 s.

**Cause.** Up to 8 batches each read at least 256 MiB at once, so all reads timed out. No result showed the size of the values, so late batches kept their large entries and timed out too, and the holder took that for a fault of its own disk. Background reads in order of arrival also started too late to finish.

**Fix.**

- A timeout without any result for large entries makes batches expect large values for 5 s.
- While they do, the first round reads 256 keys instead of 1,024, if more rounds would follow.
- Behind 40 rounds of background reads, the newest entry is served next.
- While the background reads are full, an entry with over 1,024 conditions in a batch with large values is not read. It waits until it is overdue.

On four shared cores the epoch now stays, and puts have a median of 6 ms and a maximum of 1.1 s. In the last 15 s, 5 large transactions committed, against 2 in order of arrival. With 32 clients the epoch stays too, the median is 91 ms, and one committed. These are single runs. The [case with small values](background-reads-collapse.md) had 614 and 629 commits, against 672 and 608 before.

**Failed attempt.** Aborting at once while the background reads are full. The tests' model of the store permits no abort before a timeout, and clients would repeat the entry immediately.

**Rejected.** Not counting timeouts of large entries toward a handover, because a holder that cannot read would then keep its lease under such a load.

**Test.** `TestOverloadOfConditionsOnLargeValuesKeepsLeaseAndProgress`.

**Cost.** The excess is aborted after 4 s instead of refused with `OVERLOADED` (`TestKnownIssueOverloadOfLargeValueConditionsIsAborted`), and in an overload an older entry can be passed by newer ones. A batch with many conditions on small values needs one more round trip while large values are expected.
