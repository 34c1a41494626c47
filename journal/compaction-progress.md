# A wait for a compaction that nothing started

## Problem

Stores stopped checkpointing after 7 to 30 minutes of steady load, with 24 sublevels in level 0 and no
compaction running. A checkpoint waited for fewer than 24 sublevels, but Pebble scores level 0 by overlap
depth. IDs arrive slightly out of order, so each checkpoint's outcome table overlapped the previous one
and nothing else: one more sublevel each time, at a depth of 2. Rows with time-ordered keys do the same.

`TestSoak` reproduces it at checkpoint 26 on 6c00ec4, and `TestDirectoryWithMaxSublevelsRecovers` starts
from such a directory, for outcomes and for rows.

## Options

Only the last was built; the others were rejected by reading Pebble 2.1.7.

| Option | Verdict |
|---|---|
| Wait on the depth instead | Ends the stall, but the chain grows to Pebble's limit of 500 files, and every read opens an iterator per sublevel. |
| `L0CompactionFileThreshold` of 12 | Covers chains, but one large checkpoint has more files than that, so each would be compacted alone. |
| Cut outcome tables so that they do not overlap | Helps outcomes only, and not directories that are already stuck. |
| `DB.Compact` over level 0's range | Goes on through every level: a rewrite of the whole store. |
| `DB.Compact` over the longest chain, cancelled once its level 0 step has begun | Chosen. It costs one ordinary compaction. |

## Audit of the other waits

| Wait | Ended by | Forced by |
|---|---|---|
| Checkpoint at 24 sublevels, import at 12 | A compaction of level 0 | `runForcedCompactions`, from 12 |
| `Apply` above the memory budget | Eviction, after a checkpoint has become the base | The waiter signals eviction, which requests the checkpoint and expires snapshots early. |
| Import above its share of memory | The same | The waiter requests the checkpoint. |
| `Checkpoint`, `Export.Emit` | The checkpoint goroutine | The request, which also ends pacing |
| Paced writes | A timer | Pauses fall to zero as the deadline or 12 sublevels approach. |
| Release of dirty rows and of disk space | The base advancing | **Nothing, on an idle store**: only writes expired snapshots. Eviction now has a timer while a checkpoint is pending. |
| Manifest write on a full disk | Free space | The operator. EDQUOT was fatal instead, and now waits too. |
| `Close` | Reads and exports | Their callers; table writes fail at once. |
