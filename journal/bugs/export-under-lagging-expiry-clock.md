# An import skipped keys that were live in the exported cluster

Part of suspect-8. Found by a model-run test, and reproduced on real processes.

**Symptom.** After a reboot of all stores, the expiry clock lagged 30 s. `export | import` into another cluster skipped a live key as expired.

**Cause.** A deadline refers to its cluster's expiry clock, and the export did not have the lag of that.

**Fix.** While there is a lag, each line with a deadline has it. The import postpones the deadline by the amount by which its cluster lags less.

**Rejected.** An export that adds the lag to `expire_time` would extend TTLs in each round trip through one cluster.

**Test.** `TestImportKeepsKeyThatIsLiveUnderExportedExpiryClock`.

**Cost.** Earlier releases refuse such lines for the unknown field. An export makes one more read.
