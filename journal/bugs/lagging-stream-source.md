# outage-1: streams stayed on a follower that was behind

Found by independent model-run tests of replication and of disk faults.

**Symptom.** The full, hung or slow disk of one log follower, or its return from a long pause, stopped or delayed all commits. Status could say healthy.

**Cause.** The sequencer drains a queue partition from a follower, and storage streams from the replica of its read group. A follower counted as current as long as it heard its leader, and its stream sent heartbeats, so no reader left it.

**Fix.** Each replica reports its applied index. Every store derives from the reports for how long each replica has been behind the most advanced one. A replica lags if that exceeds 200 ms plus twice the median of its group. Readers leave it at once, also if it is local, and return 3 s after the lag has ended. From 1 s its store is not ready. No role moves.

**Rejected.**

- The leader's `UnusableMembers`: it needs 1 to 2 s of lag, and so misses a disk that syncs once per second.
- The follower's own disk state: a follower that returns from a pause has a healthy disk.
- A fixed limit: an overload of both followers would move every stream to the leader, whose link is the busiest.

**Runs.** With syncs of 1 s on one follower and 10 MB/s of commits, the mean commit took 0.01 to 0.03 s instead of 1.2 s. With five such clusters on five cores, which were then 95% busy, it took 0.3 to 1.1 s, against 0.2 to 0.4 s without the fault. Up to a fifth of the commits of 100 kB were then refused as overload, but none without the fault. The probable reason, which was not verified, is that two stores carry the nodes of three.

**Tests.** `TestStreamsLeaveFollowerWithStalledDisk`, `TestReplicaLagsOnlyRelativeToItsGroup`.

**Cost.** One optional field per replica in each report. A replica of an earlier release reports no index and is never avoided. A follower that stays less than 200 ms behind still delays commits by that much. Speed was not measured.
