# A running majority waits for a missing store (suspect-20, suspect-27)

**Found by** a model's reading of [demotion.md](../demotion.md), and shown on real processes.

**Symptom.** Nothing commits until the missing store returns or `cluster recover` runs.

| Case | Why waiting is the only safe choice |
|---|---|
| C is lost, and B crashes before C's demotion. A restart of all is the same. | B and C may have committed without A, and B's disk may be older than that. A and B cannot tell. |
| C is demoted, B is lost, and C returns. | Only A would have C's promotion. After a rollback of its disk, A would recover from B without the later commits. |
| Two of five are lost, and the other three restart. | Only one is demoted, because a commit needs three copies. It may have committed with two stores whose disks are now old. |

With five replicas, the restart of one store after the demotion needs no operator. By reasoning, commits also wait while the leader's only follower copies its log, because a commit needs two copies.

**Tests.** `TestKnownIssueMajorityWaitsForMissingStore` and `TestStoreRestartsAfterLossOfTwoOfFiveReplicas`. The first also runs in the simulation, without the SIGTERM that 604879e added to `restart-while-store-is-gone`.
