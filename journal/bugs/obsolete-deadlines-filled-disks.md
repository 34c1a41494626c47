# Obsolete deadlines filled the disks (outage-5)

**Found by** an independent model-run test of faulty disks.

**Symptom.** Refreshing a TTL of 30 days on 3,000 keys filled the disks, and deleting every key freed nothing.

**Cause.** Each put with a deadline added an entry to the expiry index, and only the passing of its time removed it.

**Fix.** After each checkpoint with new batches, a sweep reads the stored index in chunks of 2 MiB and looks up 32 random entries of each. If half of them are obsolete, or any on a full disk, it replaces the chunk by a range tombstone and the valid entries. A mutex keeps a checkpoint from adding an entry between the lookups and that ingestion. The engine then forces the compaction. At first it did so only when full or idle, and the same load then kept 190 to 236 MiB of tables.

Dropping the old entry when a cached row is overwritten was not built. It would add work to the apply path, and miss uncached rows and range deletes.

**Test.** `TestObsoleteDeadlinesFreeTheirSpace` fails without the fix.

**Cost.** Not measured. Unless the disk is full, a sweep pauses for up to 50 times as long as a chunk took, or twice as long after a rewrite. A rewrite reads one row per entry, and can delay the end of a checkpoint by 250 ms plus the write of one table. Up to half of the index can stay obsolete.
