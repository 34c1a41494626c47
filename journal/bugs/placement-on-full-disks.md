# Placement relied on stores with full disks (outage-11)

Found by two independent model-run tests, of replication and of placement.

| Symptom | Cause | Fix |
|---|---|---|
| A rebuild or `cluster remove` assigned copies to a full store, and never ended. | Every live store was a target. | Only one that could take over is (`Availability.CanTakeOver`). A copy that has waited on a full disk for `--rebuild-delay` goes to another store. A removal that only full stores could complete is refused, and so is the addition of a full store. |
| `set-replicas 3` kept two full stores, and the commit log lost its quorum. | The ranking of the members ignored their disks, and a removal counted voters that answered but could not write. | Stores that could not take over leave first. The leader removes faulty voters first, removes none without a remaining quorum that writes, and promotes no learner with a full or stalled disk. |
| `cluster replace` never returned if the full store was first in `--stores`. | That store cannot record a new topology, and the command asked no other. | If the first answer has a report with a later topology, or no report of a peer, the command takes the latest view of all. |

Other changes, such as more replicas or a rebalance, avoid only full and stopping stores. Under load any store can be
a second behind, which is no reason to refuse them. A blocked copy is not reassigned at once, because a full store reports no
copies for a moment whenever it reopens its storage.

**Tests.** `TestRebuildAvoidsAFullDisk`, `TestCopiesThatWaitForDiskSpaceAreReassigned`, `TestFewerReplicasLeaveTheFullDisks`,
`TestRemovalNeedsAQuorumThatWrites`, `TestOperatorFollowsTheReplacementOfItsFirstStore` and
`TestChangesThatCannotCompleteAreRefused`.

**Cost.** A rebuild does not begin while the storage of every possible target is more than 1 s behind. No format or protocol changes.
