# A shard that no store served

## Problem

A shard is a range of keys and a range of outcome slots. A merge joins both, and a split halves the slots wherever the key
falls. So after a merge of unequal slot ranges and a split, a half can have the keys of one former shard and some slots of
the other. A store that still had the two former extents, because it had crashed before a checkpoint or was busy with an
import, looked for the slots only in the extents with the keys. It found no copy, stopped serving the half and stopped
applying its writes. All holders do that alike, so none had a source. Reads of the shard failed for good.

## Prevention

| Option | Verdict |
|---|---|
| Split the slots at a former boundary | Not built. The topology has no former boundaries, and a store can be many changes behind. |
| A checkpoint after each merge | Not built. It leaves the case without a crash. |
| **`FindExtent` checks keys and slots separately** | Chosen. By itself it fixes `TestMergeAndSplitBeforeCrashKeepCopies` and `TestMergeAndSplitDuringImportKeepCopies`. |
| **`planCopies` gives up nothing that no other holder reports as durable** | Chosen too, so that the next such fault costs disk space and no data. By itself it fixes `TestCopyIsKeptUntilAnotherIsDurable`. |

A part of a shard cannot always be written as an extent: it may be slots without keys. So the plan keeps the former
extents unchanged, for the smallest run of shards that contains them.

## Recovery

The rows are still in the members' storage, because a member deletes them only when an import begins. The log has the
missed writes, because it is not truncated while a shard lacks a majority of copies. Writes are blind, so a replay from
any earlier batch gives the exact rows. But nothing records whether a member's rows were complete: a store that lost its
disk, or began an import and lost its source, has the same metadata.

| Option | Verdict |
|---|---|
| Each member replays and serves | Wrong. The loss of all disks of a shard would become an empty shard. |
| An operator's command | Not built. The operator knows no more than the stores. |
| **All members replay, and compare digests** | Chosen. |

Once all members have reported, and none has more rows than it, a member serves its rows in two cases:

- It has rows from before the retained log, or the log is complete, and a majority has the same digest.
- It has no such row, all members have the same digest, no move is in progress, and each member has served another shard
  since before the log's start. The last one to lose a copy with its disk cannot have, because truncation stopped first.

Otherwise the shard stays unavailable and its rows stay.

The first version asked only for a majority in the second case. Reading showed that to be wrong: one member rebuilds its
disk, the other two are down for `--rebuild-delay` and are replaced, and all three new members agree on an empty shard.

## A replay's own rows

`TestIncompleteRowsAreNotRecovered` failed once because a store had stopped comparing. Pauses of 600 ms reproduce that:
a member misses its liveness timeout of 500 ms, and the others begin again. None of those comparisons ended in agreement.

But a replay that begins again can find a later start of the log, if the member with the longest log has lost it. The rows
of the first replay then looked like rows from before the log, and stores that had all lost their storage served an
incomplete shard (`TestReplayedRowsAreNoEvidenceOfCompleteCopy`).

| Option | Verdict |
|---|---|
| Remember the first start in memory | Not built. The rows outlast a restart. |
| Refuse a replay from a later start | Not built. Complete copies would stay unavailable for good. |
| **A file beside the rows with the lowest version above which a replay wrote** | Chosen. Only rows up to that version count as old. The previous release ignores the file. |

## An interrupted replay

A replay in log order takes a row back to an older value until it reaches the row's last write. If the longest log is lost in
between, the next replay starts after that write, and the row stays stale. One lost disk interrupts all members alike.
`TestInterruptedReplayLeavesNoStaleRow` saw such a row in 4 of 4 runs, and in two the shard then stayed unavailable.

| Option | Verdict |
|---|---|
| Record an incomplete replay, and refuse a later start | Not built. No wrong answer, but the replay would have destroyed the only copies. |
| Start where every replica has the log | Not built. It needs the record too, for a replica that is down, and gives up batches that a stale member needs. |
| Skip a write if the row has a higher version | Not built. An absent key has no version, so a deleted row would return. |
| **Reduce the log to the last writes of a key range, and apply those atomically** | Chosen. It stores and reports nothing. |

The cost is one more pass over the log for each 16 to 32 MiB of distinct rows that it has for the shards, or less on a store with under 1 GiB.

## Comparisons under load

The first version scanned the latest snapshot, page by page, and covered the rows up to an agreed version. Two such digests
agree only if no covered row is overwritten between them, so under a real load they might never agree. `TestUnservedShardIsRecovered`
ended only once its workload had overwritten all of its keys. Under the race detector that took 31 s, and the test 62 to 78 s.

The first guess, from a dump of the goroutines, was that the scans were slow. A profile gave them 0.4 of 294 CPU seconds.

| Option | Result |
|---|---|
| End the unlocked passes of the replay once they gain little | Reverted. Both cases timed out. |
| No pause as long as the digest during the first `--rebuild-delay` | Reverted. None of three concurrent runs ended within 62 s. |
| A digest that each write updates | Not built. Writes are blind, so each would have to read the row that it replaces. |
| **Digests of one snapshot, which the last member to end its replay chooses** | Chosen. Agreement took 2 to 12 s under the race detector, at load averages of 120 to 160. |

The snapshot is that of an export, so it holds no memory during a long scan. A member that no longer has the chosen
snapshot reports a later one, and the others follow. Nobody scans before all have the same.

At a load average of 200 the test then still timed out once, because each member began again whenever another missed its
liveness timeout. Now only a change of the shards or a source does that. The checkpoints that a large log forces pause
meanwhile: they can shorten no log, and each one passes the snapshots that a member may have to pin.

The first member to serve the shard at first withdrew its digest. A slower member with the same rows then missed the agreement and imported
the shard. Now the digest stays until no other member compares.

## An ID in the lost shard

`TestShardLostByVersion4IsRecovered` chooses the ID of its write under b5e2587. With a random ID it failed in 2 of the first 3 runs, before
this release had started, because b5e2587 then commits nothing more. The test now also leaves such an ID to b5e2587, and requires
its outcome after the upgrade.
