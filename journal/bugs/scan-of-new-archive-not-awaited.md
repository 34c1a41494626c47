# `ScanAsOf` did not await the first commit of a new cluster

**Found by** one failure of `TestHistoryHasLabelsPreviousValuesAndOtherKeysInScope`.

**Symptom.** `SNAPSHOT_UNKNOWN` at once: the archive has reached only version 0 (1970-01-01T00:00:00Z).

**Cause.** The archive ended before the cluster's first batch, at a position without a time. It seemed too far behind to be awaited.

**Fix.** Such an archive is awaited for the usual 3.5 s.

**Test.** `TestScanAwaitsTheFirstCommitOfANewCluster`.

**Cost.** None.
