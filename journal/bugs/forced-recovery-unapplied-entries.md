# A forced recovery discarded commits that a running store had

**Found by** an independent model-run review of changed tests.

**Symptom.** Two of a queue partition's three disks were lost. The third had synced the entries of 40 acknowledged commits. After `cluster recover`, 39 existed (3 of 3 runs).

**Cause.** A replica learns of a commit after it has synced the entry, so it restarts without knowing that its last entries are committed. The new history [ended before their batches](forced-recovery-missing-entries.md). Each span names a committed record, but the replica was told only the last one of the whole log, which it lacked.

**Fix.** Before it discards a batch, the leader of the commit log reports the last span of each term through that batch, and waits until every running replica of the partition has applied what they prove. A record proves all earlier records of its term, because one leader appended them.

**What no fix of the recovery can change.** If a batch was decided under a leader of which the survivor has no record, nothing shows whether the survivor's last entries are the decided ones or ones that this leader replaced. Applying them could give a verdict to another transaction, so the survivor does not have that commit.

**Tests.** `TestForcedRecoveryDiscardsBatchesWithoutEntries`, whose workload had avoided the case, and `TestRecoveringReplicaCommitsOnlyPrefixOfCommittedTerm`.

**Cost.** Two fields of the report, which earlier releases ignore, and one exchange of reports for each such batch.
