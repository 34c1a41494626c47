# An archiver exits after a forced recovery that has lost no commit

Found by an independent model-run test of the operator's tools.

**Symptom.** One store was stopped, the node restarted, and the cluster was then recovered from that store. It had every commit, but the archiver exited with "the archive has commits that the cluster has lost".

**Cause.** A new sequencer and a refused transaction each add a batch without a commit. The archiver [exits](forced-recovery-archive.md) if the recovery has discarded any archived batch.

**Change.** The message no longer claims that commits were lost.

**Still open.** The archiver needs a new destination, although it could take a new base in the old one. No fix was attempted: segments are named by sequence, which the new history uses again, and two histories in one archive have [given wrong restores](archive-mixed-histories.md). The exit loses nothing.

**Test.** `TestKnownIssueArchiverStopsAtDiscardedBatchWithoutCommit`.
