# With every replica of the commit log empty, `cluster recover` did nothing

**Found by** an independent model-run test with a dedicated log.

**Symptom.** All shards were intact. Status printed no remedy, and `recover` exited with 7 after 30 s and claimed that the replicas had recovered.

**Cause.** An empty replica recovers only once a peer's log lists it, and a forced recovery skipped the uninitialized ones.

**Fix.** Status names the case. On `recover`, the replica with the lowest address creates the group again, and the existing [forced recovery](../forced-recovery.md) continues from storage.

- The snapshot has the newest state that a running store remembers, at a position before all storage. So the cluster version, the earlier recoveries and the role in a pair survive.
- The first term marks a loss, and is in the snapshot, so no crash leaves a group that takes itself for complete. It follows from the number of new histories in the topology's version, so it exceeds the lost group's.
- The replica first checks that all members run and that all shards end at one batch. A refusal changes nothing.
- The group has a new ID, so the replicas of the lost one are ignored.

**What was rejected.** Continuing without a remembered state: a standby or a deposed primary would become a primary, and epochs could repeat.

**What remains.** If all stores have restarted since the loss, the command refuses. `TestKnownIssueForcedRecoveryWithoutAnyLogNeedsARunningStore` shows it. By reasoning, if all directories of the lost log return together, they form their old group again.

**Test.** `TestForcedRecoveryWithoutAnyLogContinuesFromStorage` recovers twice. Of two runs with four writers, one lost 7 acknowledged commits that storage had not applied, as a new history may.

**Cost.** None outside that command. An empty replica that hears no other delays it by up to 4 s.
