# A PUT that the bucket executed late undid an erasure

**Found by** an independent model-run test of the operator's tools, against a mock bucket.

**Symptom.** The archiver abandoned and repeated the PUT of a segment. The bucket executed the first request after the erasure, and `history` printed the value.

**Cause.** Writes were unconditional, and an erasure replaces an object under its name.

**Fix.** Segments and parts are written with `If-None-Match: *`. If the server refuses that although the object is absent, the write is repeated without it.

**What remains.** A server that ignores or refuses the header can still execute a late request. No client can withdraw one. `TestKnownIssueDelayedPutUndoesErasureIfServerIgnoresConditions` shows it.

**Tests.** `TestDelayedWritesDoNotUndoReplacements` fails without the fix. `TestWritesSucceedIfServerRefusesConditions` covers other servers.

**Cost.** A server that refuses the header with another code than `NotImplemented` gets each object twice.
