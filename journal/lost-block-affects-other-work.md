# A block that all copies have lost affects other work (partly fixed)

**Found by** an independent model-run test of the core.

| Symptom | Cause |
|---|---|
| No key expires, and transactions with large range reads are aborted. | `isAffected` fails every scan of the expiry index of a shard with a loss. |
| A new key in the lost range commits, but cannot be read. | Writes do not narrow a loss. |
| Adds on a lost key stall other commits for up to 2 s each. | The sequencer repeats the final error for its whole prefetch timeout. |
| `cluster replace` did not end. | `PlanProgress` needed members without any loss. |

A move now ends if each member has lost only what every leaving copy has lost too (`TestStoreIsReplacedAlthoughAllCopiesHaveLostABlock`). It still waits for a leaving store that is down, whose copy may be intact.

No fix was built for the other three. Skipping lost deadlines is not enough: expiry would pass them, so their keys would never expire if a disk brought them back. Damage that the [parity files](flipped-bit-lost-wide-range.md) cover does not lead to this state.

`TestKnownIssueBlockLostOnAllCopiesAffectsOtherWork` shows the first two.
