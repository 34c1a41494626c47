# A restore dropped the batches after the last commit

data-26. Found by an independent model-run test of backups.

**Symptom.** Archived failed conditions and aborts became `ID_EXPIRED`, and after a reboot of all stores a restore shortened TTLs by the expiry clock's lag.

**Cause.** `PlanRestore` turned the end of the archive into its last version, and stopped at the first batch with that version.

**Fix.** Without a restore point it continues through the last batch.

**Test.** `TestRestoreIncludesBatchesAfterLastCommit`.

**Cost.** Damage in a last segment without commits now fails such a restore, which then advises `--until-version`.
