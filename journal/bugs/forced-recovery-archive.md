# The archiver continued a discarded history (data-7)

**Found by** an independent model-run test of backups.

**Symptom.** After a forced recovery the archiver was ready and archived nothing. A restore had the lost commits and lacked the new ones.

**Cause.** An archive that was ahead of the cluster counted as complete.

**Fix.** The archiver exits and asks for a new destination if a fresh head precedes its last batch, or if the [recovery](forced-recovery-versions.md) has discarded that batch. Objects are named by sequence, so one archive cannot hold both histories. An archive without discarded commits meets the version jump, logs a gap and takes a new base.

**Test.** `TestArchiverStopsAtDiscardedCommits` fails without the fix.

**Cost.** A new base after each recovery that can have lost commits.
