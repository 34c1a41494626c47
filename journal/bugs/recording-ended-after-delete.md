# Recording ended 30 s after the deletion of a consumer

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** A consumer that was deleted and created again 35 s later had changes without previous values. The manual promises 10 to 20 minutes.

**Cause.** A deletion shortened the range's time to 30 s.

**Fix.** It shortens it to 20 minutes.

**Test.** `TestRecordingOutlastsADeletedConsumerByTenMinutes`.

**Cost.** The range counts toward the limit of 64, and costs its reads, for that long.
