# Go's `RunConsumer` ended at the answer of a standby

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** With the endpoints of both regions, it returned `STANDBY` while the primary's node was down.

**Cause.** A call returns the error of its last endpoint, and the loop did not retry that one.

**Fix.** It does, like the three libraries.

**Test.** `TestMemberOutlastsTheAnswerOfAStandby`.

**Cost.** A member that has only a standby's endpoints waits instead of failing.
