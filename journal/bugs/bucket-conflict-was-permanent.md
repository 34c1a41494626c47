# An erasure failed on a conflict with its own abandoned write

Found by a model that read the code, and then reproduced on the mock in `s3test`. No real S3 server was used.

**Symptom.** The first PUT of an erasure got no answer, and its retry got `409 ConditionalRequestConflict`. The erasure ended with `2 objects may still have the data`. It lost nothing, and a repeated command would have completed.

**Cause.** `isRefusal` took every 4xx status for permanent, except 408 and 429. Only the write of `head` had a loop for 409, which had no delay. `CreateObject`, `PutIfAbsent`, `Replace`, `Delete` and the probe of conditional writes had none. So an archiver's upload could fail in the same way.

**Fix.** `runAttempts`, through which every request passes, retries a 409 with its usual backoff: five attempts over 3.75 s. The separate loop is deleted. If the other write wins, the retry gets 412, and the caller reads the object again.

**Rejected.** Adding 409 to `isConditionRefused`. Its callers take a refusal with an unchanged object for a server without conditions, and write unconditionally, which the abandoned write could then undo.

**Tests.** `TestErasureSucceedsAfterConflictWithItsOwnAbandonedWrite` and `TestConflictWithAnotherWriteIsRetried` fail without the fix.

**Cost.** A server that answers 409 permanently gives its error 3.75 s later.
