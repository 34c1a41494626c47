# Many range deletes filled the disk

**Found by** an independent model-run test of the core. The fix in [small-range-deletes.md](small-range-deletes.md) caused it.

**Symptom.** After 5,000 range deletes of 100 keys of 1 KB each, every checkpoint ran out of space. Nothing was freed, also after a restart.

**Cause.** The checkpoint wrote a point tombstone for each key, while the reserve counted only the bounds of the ranges.

**Fix.** Those tombstones may exceed the bounds by 32 MiB per checkpoint, and by nothing on a full disk or after a checkpoint has run out of space. Further ranges get range tombstones. The original case then freed 498 MiB within 10 s.

**Test.** `TestSmallRangeDeletesOfLongKeysMakeASmallCheckpointOnAFullDisk` fails without the fix.

**Cost.** Each such range tombstone takes about 100 bytes of heap until it is compacted.
