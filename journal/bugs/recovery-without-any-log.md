# With every replica of the commit log empty, `cluster recover` did nothing

**Found by** an independent model-run test with a dedicated log. A second one broke the first fix.

**Symptom.** All shards were intact. Status printed no remedy, and `recover` exited with 7 after 30 s and claimed that the replicas had recovered.

**Cause.** An empty replica recovers only once a peer's log lists it, and a forced recovery skipped the uninitialized ones.

**Fix.** Only the messages are fixed. The command refuses and changes nothing. It and status name the remedies: the original directories, or a restore.

## The attempt that was undone

On `recover`, the replica with the lowest address created the group again, with a new ID, a term that marked a loss, and the newest state that a running store remembered. The existing [forced recovery](../forced-recovery.md) then continued from storage. Its test let only one old directory return. That all of them would form their old group again was known by reasoning, and wrongly left to a sentence in the manual.

The second test started the three stores on empty directories, as with unmounted volumes, recovered, and restarted them on the original ones:

| Case | Result |
|---|---|
| Three directories return | Status said `healthy`. The old group acknowledged 160 commits, and none could be read. |
| The stores of the shards restart too | Two exited, and the third served the old history. 551 commits of the new one were gone. |
| Two directories return | Nothing committed, and a further `recover` did not help. |

The [rule for superseded logs](../superseded-logs.md) does not apply, because only replicas carry its evidence, and no replica of the new group runs any more.

## Repairs that were rejected

All were judged by reading the code. None was built.

| Repair | Why not |
|---|---|
| A replica stops when a report shows a later history | After a restart, the stores of the shards know no state, and can take the old group's before it has heard from them. |
| Stores also ignore a state of an earlier history | A restarted store has only the version of its topology to compare, and a forced recovery can raise that more often than the counters of the state. |
| Both, by the version of the topology alone | The most promising. It must cover reports, proposals, barriers and streams, exempt a forced recovery whose log lacks an earlier one, and give `recover` a way to fence a group that has a leader. An error would stop clusters that have lost nothing. |

**What remains.** If every directory of the log is lost, intact shards are of no use. `TestKnownIssueForcedRecoveryWithoutAnyLogIsRefused` shows it.

**Test.** `TestLogDirectoriesReturnAfterRefusedRecovery` lets the directories return in all three ways, and reads every commit. With the undone attempt it fails, because the command succeeds.

**Cost.** None outside that command. An empty replica that hears of no log delays it by up to 4 s.
