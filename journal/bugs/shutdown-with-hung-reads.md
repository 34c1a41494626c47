# A store with hung reads did not exit after SIGTERM (suspect-28)

**Found by** a model-run test of backups from a store whose table reads hang.

**Symptom.** The store gave up its last checkpoint, and then kept running.

**Cause.** Closing storage waits for its reads, without a limit.

**Fix.** A store exits with an error if its shutdown takes 110 s. That is a crash to its files, and its roles were handed over before. In the original case the process then exited, but stayed a zombie, because the kernel cannot end a thread whose read hangs.

**Test.** `TestHungShutdownOfStoreFailsWithinTheDocumentedTime` covers the timeout, but not the hung disk.

**Cost.** None.
