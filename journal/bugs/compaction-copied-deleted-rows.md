# A compaction copied the rows of an abandoned load until the disk was full

An independent model-run test saw it once. It repeated with a long snapshot from the time of the load, and not in three runs without one.

**Symptom.** After `abandon-load` of 2 GB with 807 MiB free, the disk fell to 0 bytes in 22 s, and 732 commits were refused. The store had dropped the snapshot after 4 s.

**Cause.** One range tombstone makes a compaction of all tables below it. That keeps the rows of the snapshots that were open at its start, also after they have ended.

**Fix.** The engine makes the outputs of such a compaction fail once no snapshot needs the rows. Pebble's next attempt drops them. A table causes one interruption at most, so compactions still complete. The same run then kept 689 MiB and refused no commit.

**Rejected.** Pebble's excision also removes rows from earlier snapshots. Failing every compaction near the end of the disk would stop those that free it.

**Test.** `TestCompactionStopsCopyingAbandonedRowsAfterTheirLastSnapshot`.

**Cost.** Up to two other compactions start again with it.
