# A lossy recovery during an upgrade used versions again

Found by an independent model-run test of the bundled store.

**Symptom.** One store was upgraded and started on an old copy or an empty directory, one was lost, and the third ran 90a87b3 and was behind. If that one won the election, `cluster recover` exited with 0, version 2 followed 51, and an acknowledged ID got `STATUS_ABORTED`.

**Cause.** The upgraded store recorded the loss in the term, but only a leader of this release reads it there. The earlier release appended a record in that term, which then counted as verified.

**Fix.** A probe reply has `is_lossy_term`, which earlier releases never set. While a member answers with such a term but without the field, and no log has an entry of that term, the replica stays in recovery and does not vote. The command exits with 7 and names the store. After its upgrade, the repeated command starts a new history.

**Rejected.** A refusal before the fence leaves no record of the loss. The earlier release continues its own forced recovery, so an empty replica of it would copy the surviving log and count as intact in the next attempt.

**Tests.** `TestOnlyLossyRecoveryWaitsForUpgradeOfPeer`.

**Cost.** One protocol field. The refused command has already excluded the missing replicas. An upgraded replica can withhold only its own vote, and only while it recovers, so the changelog still says to upgrade all running stores first.
