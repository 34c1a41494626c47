# Conditions on large values delayed every other commit

outage-15. Found by an independent model-run test of valid transactions at the limits.

**Symptom.** While one client repeated 9,999 conditions on values of 256 KiB, every other commit waited 0.7 to 1 s.

**Cause.** Batches resolve in order, so all waited while the store hashed 2.5 GB for one prefetch.

**Fix.** A batch reads the keys of large entries in rounds of 1,024, and starts no round after 50 ms. An entry that still lacks keys is deferred, and they are read outside the batches. Its resend uses those values with their versions, so the window is laid over them as for any prefetch. In 12 s on four cores, 766 single puts now commit instead of 17 to 48, with a median of 3 ms and a maximum of 224 ms. In a second run on a busy machine, 594 committed with a maximum of 404 ms, and one of five large transactions was aborted at 4 s. Omitting the digest for `exists` was not built: value conditions would still need it, and the store would still load the values.

**Tests.** `TestSlowReadsOfLargeEntryDoNotDelayOthers`, `TestLargeEntryWhoseReadsOutlastTheQueueWaitIsAborted`, `TestHandoverDuringBackgroundReadRequestsResend`.

**Cost.** A large entry has 4 reads in progress instead of 16, and is sent twice if they take over 50 ms. The transaction above takes 1.75 to 2.4 s. Background reads serve one entry at a time, so several such clients can all reach the abort at 4 s. An [overload](overload-of-large-value-conditions.md) needed another fix. For many entries below 8 KiB, the timeout of the batch is still the only limit.
