# set-partitions automatic had no effect under an older leader

promise-11 was found by an independent model-run test of upgrades and rollbacks.

**Symptom.** The command exited with 0, and the partitions stayed open after the finalization.

**Cause.** b5e2587 ignores the field of the request.

**Fix.** The command refuses while any store runs that release.

**Tests.** `TestAutomaticPartitionCountIsRefusedWithOlderStores`, which failed before.

**Cost.** None.
