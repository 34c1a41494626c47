# An import collapses on a slow link (open)

Found by an independent model-run test of the operator's tools, as conflicts without other writers.

**Symptom.** Imports of 16 MiB through a proxy that limits the upload, one run each unless two figures are given:

| Link | `--concurrency` | 90a87b3 | This release |
|---|---|---|---|
| 1.2 MB/s | 16 | 15 s | 42 and 38 s, with 11 and 21 conflicts |
| 0.4 MB/s | 16 | Exit code 7 after 121 s | The same |
| 0.4 MB/s | 2 | Not run | 42 s, without conflicts |

**Cause.** The 16 transactions share the link, so each needs more than the 5 s of a call and is sent again. Since the [fix for delayed chunks](import-delayed-chunk.md) each also has a read version, which by then can have left the conflict window.

**Test.** `TestKnownIssueImportFailsOverSlowLink`.
