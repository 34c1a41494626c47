# Damaged copies released the log (data-3)

Found by an independent model-run test of durability and placement.

**Symptom.** Two stores of a shard were down, and the third had a damaged block. A rebuild copied that loss, the log was
truncated, and the two intact stores set their storage aside when they returned. The keys were unreadable for good.

**Cause.** `ComputeDurableSequences` ignored `Report.Loss`, so two damaged copies were a majority.

**Fix.** A damaged copy counts only through the checkpoint of each holder that may have a part of what it lost. That includes
a holder without a report, and one that has returned but has not opened its storage and so reports no copy yet.

Not counting damaged copies at all was rejected on reading: after every copy has lost the same key, the log would grow until
the disks are full, although other keys must keep working.

**Test.** `TestDamagedCopiesKeepTheLogForTheirSources`.

**Cost.** While a copy is damaged and a possible source is down, the log can exceed `--log-retention` and fill the disks.
That ends with the repair, or when that store returns, also with an empty directory. No format or protocol changes.
