# Newest-first pages of the history skipped commits

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** With 1 s per PUT to the bucket, 33 of 261 queries lacked the commits between their first and second page, and reported nothing missing.

**Cause.** A query includes the segments after the index only if that is 5 s old. So the end of the archive moved backward when a run arrived, and `continue_version` was lowered to it.

**Fix.** A request whose `continue_version` is beyond the index includes those segments. If it is still beyond the end, as on a node with another archive, a newest-first request gets `UNAVAILABLE`.

**Test.** `TestNextPageSkipsNothingAfterTheIndexHasAdvanced`.

**Cost.** Such a page lists the archive twice.
