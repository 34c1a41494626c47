# A PUT that the bucket executed late undid an erasure

**Found by** an independent model-run test of the operator's tools, against a mock bucket.

**Symptom.** The archiver abandoned and repeated the PUT of a segment. The bucket executed the first request after the erasure, and `history` printed the value.

**Cause.** Writes were unconditional, and an erasure replaces an object under its name.

**Fix.** Segments and parts are written with `If-None-Match: *`. If the server refuses that although the object is absent, the write is repeated without it.

**That was incomplete.** A server may ignore the header. And if the archiver dies, no repetition creates the object: against SeaweedFS behind a delaying proxy, `erase` exited with 0 and the late PUT then succeeded.

**Second fix.** No client can withdraw a PUT, so the erasure waits until none can take effect, or fails and names the process. Before it writes rows, a process puts a record in `writer/` with a lease of one minute, and its transport sends no request that was signed after the lease. S3 refuses a request 15 minutes after its signing, which bounds the wait for a killed, paused or cut-off process. A running archiver ends the wait sooner: it acknowledges `erased` once its earlier writes have ended, and reports the last one that got no answer. Such a write is not reported if a repetition has made its condition false and a probe has shown that the server enforces conditions. An erasure's own writes are tracked too.

**Rejected, by reasoning.** A multipart upload can be aborted like a temporary file, but triples the requests of each segment and needs more permissions. A marker for each write adds two requests to each segment.

**Assumptions.** The bucket executes no request more than 15 minutes after its signing; without some bound, a killed writer could never be told from a late one. Archivers of earlier releases keep no record.

**Tests.** `TestDelayedWritesDoNotUndoReplacements` fails without the fix. `TestWritesSucceedIfServerRefusesConditions` covers other servers. The second fix has `TestErasureWaitsForPutThatBucketMayExecuteLate`, `TestErasureWaitsForBucketWriterThatNoStoreKnows`, `TestUnansweredPutIsReportedOnlyIfItCanTakeEffect` and `TestPutIsNotSentAfterItsSigningDeadline`. In the case with SeaweedFS, `erase` now exits with 7.

**Cost.** A server that refuses the header with another code than `NotImplemented` gets each object twice. An archiver makes one more write every 30 s and one more read every 2 s. Erasures of a bucket wait for up to 16 minutes after an archiver was killed, or stopped during a write.
