# A forced recovery preferred uncommitted batches to acknowledged ones

**Found by** a model-run test of forced recoveries under load, in which two commits had one version.

**Symptom.** A leader was cut off with batches in flight. Its successor committed other batches with the same sequences, and
storage applied them. Both followers then lost their disks. `cluster recover` exited with 0, the acknowledged keys were gone, and
the unacknowledged ones existed. The stores with the acknowledged keys exited once, restarted from their last checkpoint and
replayed the other branch. The fourth release has the same code.

**Cause.** A position was a sequence and a version, so storage at batch 9 counted as a prefix of a log with 10 batches. The end of
that log also reached storage as soon as the new leader had committed it, before the comparison.

**Fix.**

- Storage keeps the epoch of its last batch. A sequencer writes only after its epoch is committed, so a deposed leader's
  batches have a lower epoch than any that replaced them. A position with a later epoch than the log's last batch is ahead of
  that log, and a recovery from it voids the log's batches.
- An unverified log serves and reports no batch.
- The record of the recovery has the log's epoch, so a store that returns with a later one exits.

**Options rejected, by reasoning.** A refusal before the fence: the end of the log is not applied then, so its epoch is unknown.
Dropping every entry that the survivor does not know to be committed: those can be acknowledged.

**What remains.** If no running store has a batch of the successor, nothing distinguishes the end of the log from acknowledged
batches. It is kept, with versions that lost commits had: `TestKnownIssueForcedRecoveryFromDeposedLeaderReusesVersions`.

**Tests.** `TestForcedRecoveryPrefersStorageToUncommittedBatches` and `TestStoreOfLaterEpochThanRecoveredLogStopsOnReturn` fail
without the fix.

**Cost.** One optional key per checkpoint, and two comparisons per batch.
