# `cluster replace` was refused after a forced recovery of five replicas

Found by an independent model-run test of the operator's tools. No release had this bug.

**Symptom.** Five replicas with two queue partitions lost three disks, and two of those machines. After `cluster recover`, `cluster replace` exited with 2 for each missing store: `too few reachable store processes with disk space for 5 replicas`.

**Cause.** The partition that replaces an abandoned one gets only the three running stores. `PlanChange` refused every change that left a placement below the replica count, and one replacement raises it only to four.

**Fix.** That check skips the partitions that existed before the change, unless the request sets the replica count. No change takes members from such a partition without replacing them. New partitions and `set-replicas` still need all their members.

**Test.** `TestLostStoresAreReplacedInTurnWhilePartitionLacksMembers`.

**Cost.** None.
