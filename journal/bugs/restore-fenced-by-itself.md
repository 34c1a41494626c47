# A restore failed on a slow cluster

Found by running the tests of the archive on overloaded cores, where about half of the runs of the package failed.

**Symptom.** The restore failed with `batch 1 has epoch 2, current epoch is 3`. Once, the first transaction after a restore got `ID_EXPIRED`.

**Cause.** The client repeated `BEGIN_RESTORE` after 600 ms and accepted the late answer to the first request. The repetition raised the epoch again. In the second case, the node's estimate of cluster time was behind that of the restore.

**Fix.** That update is repeated after 5 s. A restore waits for its first batch, and begins again if that is fenced. Afterwards the stores refuse `BEGIN_RESTORE`. It returns 250 ms after its last batch, which is the error of an estimate.

**Rejected.** Adopting the current epoch would let two restores write into one cluster.

**Tests.** `TestRestoreSurvivesLateRetransmissionOfItsBegin` and `TestRestoreReturnsOnceEveryClockHasPassedItsTime` fail without the fix. `TestFencedRestoreAddsNothingToAnother` covers two restores.

**Cost.** One round trip and 250 ms for each restore, and 5 s if the first store is silent.
