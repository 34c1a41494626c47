# Changes of members that never completed (outage-12)

Found by an independent model-run test of replication and recovery. No fault was needed beyond the lost store.

| Command | Cause | Fix |
|---|---|---|
| `cluster remove` of all five replicas | All additions came first, and a group has at most nine members. | A full group first removes a former member. |
| `cluster replace` with a new name at the lost store's address | The addition was refused while a member had that address. The new store's messages also kept the lost one from being demoted. | The former member with that address leaves first. `cluster add` at the address of a store that stays is refused. |
| `set-replicas 1` | It dropped two copies of each shard, but a group never shrinks below two voters. | Refused before anything changes. So is the removal of the only replica, in a cluster that was created with one. |

Raising the limit of nine members was rejected: a change that follows an unfinished one can exceed any limit.

**Tests.** `TestAllFiveReplicasAreReplaced`, `TestLostStoreIsReplacedAtItsOwnAddress`, `TestChangesThatCannotCompleteAreRefused`
and `TestRemovalOfTheOnlyReplicaIsRefused`.

**Cost.** A replacement at the same address runs with two voters until the new one has caught up. The third was lost already.
