# Long reservations deferred too many writes

Three regressions of [long reservations](slow-retries-starve.md), found by an independent model-run test of the sequencer. None was released.

**Symptoms.**

1. A transaction with attempts of 1.5 s never committed against 4,000 puts/s, and stalled 4,095 of them at every third attempt. The writers' p99 rose from 27 to 1,487 ms.
2. After a kill of the sequencer during a long reservation, 1,209 puts got no verdict until their calls timed out.
3. Deferred puts of 100 KB made their node refuse large puts of unrelated keys.

**Causes.** Only the 4,096 reservations of the table limited the deferrals. The next write defeated the attempt, but the others kept waiting. A standby remembers only 1,024 skipped entries. A deferred commit keeps its bytes in the node's window for large requests.

**Fix.** After 512 deferrals, or at a full table, the next write ends the long reservation and releases its waiters. The transaction then needs four times as many lost retries for another, up to 192.

**Tests.** `TestLongReservationEndsAndBacksOffAtDeferralLimit`, `TestFailoverRecoversAllWritesDeferredByLongReservation`.

**Cost.** A slow transaction starves if its reads get more than 512 writes in every attempt, as it does in 90a87b3 at any rate (`TestKnownIssueSlowRetryStarvesAmongFrequentWrites`). The effect on throughput was not measured.

**Open.**

- Symptom 3 (`TestKnownIssueDeferredLargeWritesBlockOtherLargeWrites`). The sequencer cannot limit the deferred bytes, because a summary does not have the size of its value. Releasing the bytes in the node would remove the bound on its memory. The refusal can be retried and lasts for less than one attempt, so long reservations stay.
- A standby of 90a87b3 requests only the entries of the last 500 ms. If it takes over during a long reservation, older deferred writes can time out and are aborted. This has no test.
