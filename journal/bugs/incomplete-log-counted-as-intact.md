# A damaged or partly copied log counted as intact

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One store was behind and one was lost. The third had a flipped bit in its newest segment, or had restarted while it copied the log to a new disk. `cluster recover` exited with 0, versions were used again, and an acknowledged ID was aborted.

**Causes.** Any invalid record of the newest segment passed for a torn write. And only memory recorded that a log had started empty.

**Fix.**

- A batch is written only after the previous one is synced. So if the end of one batch and the start of another follow an invalid record, that record is damaged.
- The file `incomplete` in the log's directory exists from before the first write after a loss until the recovered log is synced.
- Such a log also counts toward a majority of empty directories. Without that, a partly copied log and an empty one recovered from a stale third without any command.

A damaged segment header does not count toward that majority, because a power loss can tear the headers of several stores at once. It does count in a forced recovery.

**What no fix can change.** Damage in the last batch, or a file that is cut short, looks exactly like an earlier crash. Only a [running node or store](forced-recovery-old-disk.md) can reveal it.

**Tests.** `TestLossIsKnownUntilItIsCleared` and `TestPartlyCopiedLogCountsTowardEmptyQuorum`.

**Cost.** A majority of damaged logs now needs `cluster recover` and starts a new history. Earlier releases ignore the file and the new field of probe replies.

**Why that needs an operator.** A commit needs only two of three logs. If those two are damaged, the third may lack it, and it may equally be complete: the lost records are the only evidence. Continuing would use versions again in the first case, and a new history would discard commits that a repaired disk could bring back. Only the operator knows whether one can.

`90a87b3` [does not remove the file](stale-loss-marker.md).
