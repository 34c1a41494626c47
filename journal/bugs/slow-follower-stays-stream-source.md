# A follower with a slow link stays the source of storage

Found by an independent model-run test. **Open.**

**Symptom.** With the source's link limited to half of the streams' rate, 28% of all transactions were refused, and storage was up to 11 s behind. The same limit on the other follower caused no refusal. That is one run each, at `df6db629` on four cores of a busy machine. `f1e70ea4` had up to 83%.

**Cause.** A store leaves a follower if that is distant, lacks CPU time or lags in its own log. The reported delay excludes the queue at the follower's interface, and [a penalty alone does not count](../stream-sources.md#rejected). No store compares its own lag with its source.

**Left to try.** No fix was tried. Let a store that is behind, and whose apply waits for input, avoid its source with a doubling backoff.

**Test.** `TestKnownIssueSlowFollowerStaysSourceOfStorage` reviews the source for a minute of virtual time, with the reports of that fault.
