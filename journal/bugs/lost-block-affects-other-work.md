# A block that all copies have lost affects other work (partly fixed)

**Found by** an independent model-run test of the core.

| Symptom | Cause |
|---|---|
| No key expires, and transactions with large range reads are aborted. | `isAffected` fails every scan of the expiry index of a shard with a loss. |
| A new key in the lost range commits, but cannot be read. | Only a range delete narrows a loss. |
| Adds on a lost key stall other commits for up to 2 s each. | The sequencer repeats the final error for its whole prefetch timeout. |
| `cluster replace` did not end. | `PlanProgress` needed members without any loss. |

**Fix of moves.** A move ends if each member has lost only what every leaving copy has lost too (`TestStoreIsReplacedAlthoughAllCopiesHaveLostABlock`). It still waits for a leaving store that is down, whose copy may be intact.

**Fix of the permanence.** The other three lasted until a restore, even if the application deleted the lost keys. A range delete that covers a lost range now ends that loss, because the log then has supplied every row there. On three real stores with the same damaged block, the delete took 1.0 s and all were ready 0.2 s later. After a crash of all three, a scan returned exactly the expected rows. `TestRangeDeleteEndsLossOfAllCopies` fails without the fix.

**Cost.** A store with a loss looks for range deletes in each batch. The end of a loss expires the short snapshots of its copies, as any repair does. If all copies crash between the checkpoint of the delete and that of the loss's end, the delete must be repeated.

**Not built.** Until that delete, the three symptoms remain.

- Skipping lost deadlines: expiry would pass them, so their keys would never expire if a disk brought them back. Deleting those keys blindly is unsafe too, because an index entry can be obsolete.
- Serving the rows that a lost range has: they may come from an unfinished import, whose reads are undefined, and exports omit the range, so a move would drop them again.
- Ending a prefetch at the first `STORAGE_CORRUPT`: one request has the keys of many transactions, so the others would be deferred too, and an abandoned prefetch counts toward a handover of the lease.

Damage that the [parity files](flipped-bit-lost-wide-range.md) cover does not lead to this state. `TestKnownIssueBlockLostOnAllCopiesAffectsOtherWork` shows the first two symptoms.
