# outage-1: streams stayed on a follower that was behind

Found by independent model-run tests of replication and of disk faults.

**Symptom.** The full, hung or slow disk of one log follower, or its return from a long pause, stopped or delayed all commits. Status could say healthy.

**Cause.** The sequencer drains a queue partition from a follower, and storage streams from the replica of its read group. A follower counted as current as long as it heard its leader, and its stream sent heartbeats, so no reader left it.

**Fix.** Each replica reports its applied index. Every store derives from the reports for how long each replica has been behind the most advanced one. A replica lags if that exceeds 200 ms plus twice the median of its group. Readers leave it at once, also if it is local, and return 3 s after the lag has ended. From 1 s its store is not ready. No role moves.

**Rejected.**

- The leader's `UnusableMembers`: it needs 1 to 2 s of lag, and so misses a disk that syncs once per second.
- The follower's own disk state: a follower that returns from a pause has a healthy disk.
- A fixed limit: an overload of both followers would move every stream to the leader, whose link is the busiest.

**Tests.** `TestStreamsLeaveFollowerWithStalledDisk`, `TestReplicaLagsOnlyRelativeToItsGroup`.

**Cost.** One optional field per replica in each report. A replica of an earlier release reports no index and is never avoided. A follower that stays less than 200 ms behind still delays commits by that much. Speed was not measured.
