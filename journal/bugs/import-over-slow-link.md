# An import collapsed on a slow link

Found by an independent model-run test of the operator's tools, as conflicts without other writers.

**Symptom.** Imports of 16 MiB through a proxy that limits the upload, one run each unless two figures are given:

| Link | `--concurrency` | 90a87b3 | Before the fix |
|---|---|---|---|
| 1.2 MB/s | 16 | 15 s | 42 and 38 s, with 11 and 21 conflicts |
| 0.4 MB/s | 16 | Exit code 7 after 121 s | The same |
| 0.4 MB/s | 2 | Not run | 42 s, without conflicts |

**Cause.** The 16 transactions share the link, so each needs more than the 5 s of a call and is sent again. Since the [fix for delayed chunks](import-delayed-chunk.md) each also has a read version, which by then can have left the conflict window.

**First fix.** The import starts with one transaction in flight. Each commit below 1.5 s adds one, up to `--concurrency`, and each slower one halves them. The two imports with 16 now take 15 s and 45 s, without conflicts.

**Regression.** An independent model-run test of that fix imported 32 MiB over a long round trip, where every commit is slow: 33 s instead of the 8 s of 90a87b3 at 300 ms, and 119 s instead of 12 s at 600 ms.

**Failed attempt.** Halving only above 1.5 times the fastest commit gave 21 s and 84 s on a busy machine.

**Second fix.** Each commit sets the limit to the number that would take 3 s if the duration were proportional to it, and raises it by at most one. The two imports then took 14 s and 39 s. Links of 0.2, 0.27, 0.4 and 1.2 MB/s were used fully. Each figure is one run.

**Tests.** `TestImportProgressesOverSlowLink` fails without a fix, and `TestImportRaisesConcurrencyOverLongRoundTrip` with the first.

**Cost.** The rest of that slowdown. The default concurrency is reached after four round trips, and a cluster whose commits take over 2 s gets one transaction at a time.

**Still open.** A link that slows down during an import fails it, as in 90a87b3, because only a finished transaction lowers the number in flight: `TestKnownIssueImportFailsIfItsLinkSlowsDown`.
