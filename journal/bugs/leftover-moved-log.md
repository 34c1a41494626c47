# A crash left a moved log for ever (promise-5)

**Found by** an independent model-run test of durability.

**Symptom.** After a crash during the deletion of a moved log, `log-0.removed` stayed, and every `seqkv erase` failed.

**Cause.** Only an open replica was deleted, and a start opens only those that the topology assigns.

**Fix.** Once per process, a store deletes every `log-N.removed` and every log that is not assigned to it. It waits until a current replica or a ready peer has confirmed its topology, because the identity file may be an [old one](old-topology-deleted-data.md).

**Test.** `TestLogsWhoseDeletionWasInterruptedAreDeleted` fails without the fix.

**Cost.** One listing of the data directory per start.
