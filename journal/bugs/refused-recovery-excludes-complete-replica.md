# After a refused `cluster recover`, the replica with every commit cannot rejoin

Found by a model-run review of [an earlier fix](forced-recovery-refusal.md). **Open.**

**Symptom.** `cluster recover` is refused because no copy of a shard runs. The missing replica of the commit log then returns with every commit, and exits.

**Cause.** The check before the fence refuses only if running storage is certainly ahead. In the other cases the replicas elect a leader on the short log first. Its term is newer, so the returning replica would have to discard committed entries.

**Left to try.** Only the message was changed. Refuse before the fence if a shard has no running copy. For the other cases, let a longer log replace the forced one while that has no record of a new history.

**Test.** `TestKnownIssueRefusedRecoveryExcludesCompleteReplica`, on real processes.
