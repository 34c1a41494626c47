# Two archivers on a slow bucket contended for the head

Found by an independent model-run test of the [conditional writes of the head](archive-head-moved-back.md), which caused it.

**Symptom.** With two archivers on one bucket, the one whose requests took 0.4 s failed `/readyz` in 194 of 339 samples. The archive was complete.

**Cause.** The other archiver had always replaced the ETag, so each head took a PUT, a GET and another PUT, which could lose again. The lag was updated only after that.

**Fix.** After a refusal, an archiver keeps a head of another one that is less than 5 s behind its own. It then has the current ETag, so its next write succeeds if the other has stopped. The lag is updated before each write of the head but the first, because the commits are archived by then. A write that keeps failing still lets it grow.

The figures are unready samples of about 350, in single runs on SeaweedFS.

| Variant | One archiver at 0.4 s | One at 0.5 s | Both at 0.4 s |
|---|---|---|---|
| Unconditional writes | 0 | 37 | 0 |
| Keep only a later head | 15 | 137 | |
| Also read first after such a head | 0 | 12 | 145 |
| Also update the lag before the write | 0 | 2 | 48 |
| The fix | 0 | 15 | 0 |

With both at 0.3 s, two of six runs had 33 unready samples, as did two of four with unconditional heads (34 and 42). In the one that was traced, both archivers wrote the same segment, and the refusal of the second PUT took 2.3 s. The server causes that: without a proxy or an archiver, 12 of 15 pairs of simultaneous conditional PUTs of one name had a request of over 0.9 s, mostly a refusal after 2.0 s. With different names, only one of 600 requests was that slow.

**Still open.** An archiver measures its lag by its own writes, so that delay can make it unready while the other one keeps the archive current: `TestKnownIssueSlowArchiverIsUnreadyAlthoughArchiveIsCurrent`. No fix was attempted, because the alert errs on the safe side.

**Tests.** `TestArchiverKeepsRecentHeadOfAnotherArchiver` and `TestLagExcludesWriteOfHeadInProgress` fail without the fix.

**Cost.** With two archivers, the head can be up to 5 s behind that of the faster one until a next write. A failure to write the head shows in `/readyz` about a second later.
