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

A member serves its rows if all members have reported, a quorum has the same digest, none has more rows, and each of that
quorum has storage that predates the retained log. The last of them to lose a disk cannot have that, because truncation
stopped before. Otherwise the shard stays unavailable and its rows stay. That includes a shard without any row from
before the log, on stores that have imported all their other shards since the log's start.
