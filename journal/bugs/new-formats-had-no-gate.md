# New formats were gated on a version that a release already had

**Found by** reading the difference from `f1e70ea4`, and at the same time by two independent model-run tests on real processes.

**Symptom.** In a rolling upgrade from `f1e70ea4`:

| Trigger | Effect |
|---|---|
| A cluster has several queue partitions | Each upgraded sequencer panicked, and nothing committed |
| One commit has a label | Its outcome was unknown with an old sequencer, and an old store exited at it, so no rollback was possible |
| An archiver or a watch with previous values | Old replicas refused an update that new ones applied |
| `standby start` | It succeeded, and then copied forever or made an old store exit |
| A backup with the new binary from old stores | It got one page per 5 s |

**Cause.** These formats were written while version 6 was unreleased, so they were gated on it. `f1e70ea4` then became a release
with that version. Every upgrade test started from `97845f1`, which has version 5, and so passed.

**Fix.** Protocol and cluster version 7, and identity format 4. [The protocol page](../../docs/internals/protocol.md) lists what each
gates. The lowest protocol version stays 5, because `97845f1` must also upgrade online. The upgrade tests now start from `f1e70ea4`,
and CI repeats them with `-from-version-5`.

Four details were not visible as a version check in the code:

- A request for pinned pages had changed from one reply to a stream, with the same frame type. An old client would have read the
  further pages as the answers to its next requests.
- `is_joined` had been removed from stream requests. A store of version 6 then sends no changes by shard, so each upgraded store
  would have read all entries from the log.
- An action of the standby had got the number of a removed one.
- A store of version 6 compares reports with their unknown fields, so each change of the new free space would have put a report into
  its digests. That field waits for the finalization. This one is from reading.

The updates of a standby are refused by the store that receives them, not by the state machine. A log of version 6 can have such
updates from the hidden commands of that release, and a replay must not refuse what it once applied.

**Wrong guess.** The first test of labels failed before the fix, but for a mistake of its own: its watch started at the current
version. It was corrected, and seen to fail again with the gate at 6.

**Tests.** `TestUpgradeFromVersion6StoresNoNewFormatUntilFinalization`, `...KeepsBackupsOfManyPagesComplete`, `...WithQueuePartitions`
and `...KeepsStreamsSplitByShard` fail without the fix.

**Cost.** A cluster of `f1e70ea4` needs a finalization before labels, previous values, a standby and prefetching work.
