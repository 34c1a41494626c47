# One token can take all long snapshots

Found by a [model-run test of the API's limits](suspected-api-limits.md#tokens-as-specified). **Open.**

**Symptom.** A read-only token opens 16 long snapshots, and the first of another token gets `OVERLOADED`.

**Cause.** The limit is for the whole cluster, and a snapshot has no owner.

**Left to try.** No fix was tried. A quota per token must be optional, because programs may use all 16 with one token.

**Test.** `TestKnownIssueOneTokenTakesAllLongSnapshots`.
