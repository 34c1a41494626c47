# The reserve of a full disk (suspect-24)

**Found by** reading, and by a test that had been eased.

| Suspicion | Result |
|---|---|
| Fast writers overshoot the reserve until deletes no longer work | Not reproduced. 32 clients wrote transactions of 2 MB to three stores with disks of 600 to 1,500 MiB and `--memory` of 256 MiB to 8 GiB. In five runs the least free space was 87 to 336 MiB, and the deletes committed. Writes resumed within 14 s in the four runs that checked it. |
| The expiry sweep uses up the reserve | Fixed. On a full disk it rewrote the whole index before a compaction freed anything. It now waits while the index has grown by a table, for up to 30 s at a time. `TestSweepOnAFullDiskWaitsForCompactions` fails without the fix. |
| Deleted rows stay once a little space has returned | Fixed. The threshold of 1% of garbage ended as soon as the disk no longer counted as full, and now lasts 30 s longer. `TestDeletesFreeDisksThatKeysHaveFilled` had been changed to keep the disk full, and has its original form again. |

**Cost.** A slower sweep on a full disk, and more compactions for 30 s afterwards. Not measured.
