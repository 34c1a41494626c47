# An unserved shard with only recent rows (outage-23, partly fixed)

Found by an independent model-run test of durability and placement. [shard-recovery.md](../shard-recovery.md) has the background.

**Symptom.** A shard that b5e2587 left unserved stayed so although all members computed the same digest. It had no row from
before the retained log, and one member had been down for `--rebuild-delay` or had an emptied disk. Nothing said why.

**Cause.** Stores that lack the old rows agree too. So every store that may have had the last complete copy must take part, and
must show by a copy of another shard that it has kept its storage since before the log. A leaving store never took part.

**Fixed.**

- A leaving store replays and reports too, and no longer blocks the recovery if it has no more than a member.
- Status names the stores that lack the evidence.

The first version gave a wrong answer in its test. The new member had all rows from the log and served the shard, but lacked the
outcomes from before the log. By reading, the old rule allowed that too for a member that had not imported the shard yet.
Replays now report the number of outcomes, and a member with fewer than another imports the shard instead.

**Still open.** The shard stays unserved if a holder has no copy of any shard from before the log: after an emptied disk, or if
the rebuild chose a store that was empty. Both cases of the original test are of this kind. Restore an archive or a backup.
`TestKnownIssueUnservedShardNeedsOldStorageOnEveryHolder` shows both.

| Option | Verdict |
|---|---|
| A majority with old storage suffices | Wrong. Two members stop serving the shard and delete their rows to import them from the third, which then loses its disk. The reports are the same, and the old rows would be served as absent. `TestReplayNeedsEvidenceThatItIsComplete` has that case. |
| The member that a rebuild added is exempt | Wrong. It may have completed its import, and so may be that third store. The topology does not record which member it is either. |
| An operator's override | Not built. The operator knows no more than the stores. |

**Tests.** `TestUnservedShardIsRecoveredWithALeavingStore`, `TestStatusNamesTheStoresThatKeepAShardUnserved` and two new cases of
`TestReplayNeedsEvidenceThatItIsComplete`.

**Cost.** The comparison of an unserved shard also scans the store's outcomes; not measured. Reports have the new field `outcome_count`.
