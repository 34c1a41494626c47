# `cluster recover` failed although the missing replica had returned

Found by an independent model-run test of forced recovery.

**Symptom.** The recovery of a queue partition was refused, because entries could be lost. The missing replica returned while the command waited. The cluster then served every commit, but the command exited with 7 and reported that entries may be lost.

**Cause.** `forceRecovery` kept the refusal for the rest of the call, and kept asking for the replacement of the intact partition. Without load that replacement ended the command, but under load it never came.

**Fix.** Once the replica has left recovery, the call asks the log again.

**Test.** `TestRefusedRecoverySucceedsIfQueueReplicaReturnsMeanwhile` failed 5 of 5 times without the fix. Its first form had no load, and passed without the fix.

**Cost.** None.
