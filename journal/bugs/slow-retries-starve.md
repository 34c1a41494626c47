# Slow retries, and retries against range deletes, starved

outage-16. Found by an independent model-run test of valid transactions at the limits.

**Symptom.** Against one writer, a transaction lost all 65 attempts of 300 ms, and all attempts of 50 ms if the writer deleted a range that started before its key.

**Cause.** No reservation outlasted 250 ms, and a range delete counted only as a write of its start.

**Fix.** A range delete is compared with the reserved keys and ranges. A transaction that has lost three slow retries gets a long reservation, which docs/internals/sequencer.md describes. Attempts of 0.3, 2 and 4.7 s each committed on the fifth attempt on a real cluster.

- A late retry is recognized from a table of fixed size. Keeping its reservation for 5 s would let callers that never retry fill the reservations.
- The first version took any match after 250 ms for a slow retry, so fast transactions with pauses between them got long reservations in `TestIndexesEqualLinearSearches`. The read version must now be 100 ms old.
- A call ends after 4.9 s, so a write cannot wait for every attempt that fits a snapshot. Committing it would defeat the retry. It is aborted after 4 s, like any entry that has waited that long.
- At first a node took the latency of deferred writes for overload, and refused writes to other keys. It no longer reports that latency to its admission control. With 40 writers deferred for 4 s, other writes of their node then took at most 41 ms.

**Tests.** `TestSlowRetryCommitsAndWritersGetVerdicts`, `TestSlowRetriesCommitOneAfterAnother`, `TestRetryCommitsAgainstRangeDeletes`, `TestSlowCallerThatStopsRetryingDelaysWritersForAtMostOneAttempt`, `TestFastTransactionsAfterPausesGetNoLongReservation`.

**Cost.** A write to a key that a slow transaction reads can wait for one whole attempt instead of 250 ms, and is aborted if that exceeds 4 s. The sequencer cannot know that a caller has stopped, so one that stops just as it gets a long reservation delays the writers of its reads once. Long reservations run one at a time in the whole cluster, for at most half of the time, so many slow transactions under contention commit slowly. The effect on throughput was not measured. [A later limit](long-reservation-limit.md) bounds the writes that wait.
