# A forced recovery waited for a queue replica that had kept running

**Found by** an independent model-run review, and shown on real processes.

**Symptom.** The commit log and a queue partition each lost two of three disks. The partition's third store had been cut off and was behind, but had never stopped. `cluster recover` exited with 7 until that store was restarted.

**Cause.** The new history [discards batches](forced-recovery-missing-entries.md) only once every running replica of the partition is abandoned. Only a recovering replica finds the loss that abandons it, and this one waited for a leader.

**Fix.** During a forced recovery, a replica without a leader starts its own recovery once a recovering peer reports that it is abandoned.

**Test.** `TestForcedRecoveryAbandonsQueueReplicaThatKeptRunning`.

**Cost.** That of a restart of the replica: if the command fails and the missing stores return, it waits for its peers.
