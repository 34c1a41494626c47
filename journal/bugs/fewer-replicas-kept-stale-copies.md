# Fewer replicas kept the stale copies (data-2)

Found by an independent model-run test of durability and placement.

**Symptom.** Two of five copies of a shard were on full disks and made no checkpoint, so the log was truncated by the
other three. `set-replicas 3` kept the two and exited with 0. The loss of the third disk then lost the shard.

**Cause.** `PlanProgress` released the leaving copies once every member reported the extent, however old its checkpoint
was. The choice of the stale members is a [second bug](placement-on-full-disks.md).

**Fix.** A majority of a shard's copies must be durable through the start of the log, before and after a move. So the leaving
copies stay until a majority of the members is as durable as a majority of all holders, by their last reports. Once all members
have a copy, only they let the log be truncated, so that a later checkpoint of a leaving copy cannot undo the check.
A member for which the move waits makes a checkpoint at once (`IsCheckpointAwaited`).

| Option | Verdict |
|---|---|
| Compare with the sequence at which the change was committed | Not built. Leaving copies let the log be truncated for as long as the import runs. |
| Compare with the head of the log when the last import ends | Not built. Every move would force checkpoints, and the members would have to learn that sequence. |
| Replicas report the start of their logs | Not built. Earlier releases do not, and a queue partition knows only its entry count. |

A leader that has never heard from a dead leaving store does not know its checkpoint, and compares with the others only.

**Test.** `TestLeavingCopiesStayUntilAMajorityOfMembersIsAsDurable`.

**Cost.** Some moves force one more checkpoint on their members; not measured. A move does not end while a majority of its
members can make no checkpoint. Members of an earlier release wait for their scheduled checkpoints. No format or protocol changes.
