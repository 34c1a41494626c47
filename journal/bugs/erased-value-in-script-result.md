# An erased value remains in the result of a script

Found by a model-run review. **Open.**

**Symptom.** After `erase`, `GetOutcome` of a script that returned an erased value still has that value.

**Cause.** The result is part of the outcome. Outcomes are not indexed by key, and an erasure does not rewrite them, in stores, archives or backups.

**Left to try.** No fix was tried. Scan the outcomes, and redact the results and messages of scripts that declared a key under the prefix.

**Test.** `TestKnownIssueErasedValueRemainsInScriptResult`, on real processes without an archive.
