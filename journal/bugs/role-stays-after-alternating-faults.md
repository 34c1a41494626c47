# A slow leader keeps its role after alternating faults

**Found by** a model's comparison of two documents, and shown on real processes.

**Symptom.** Each leader in turn is slow until it has handed over. One that gets the role back and is slow again keeps it, for up to 16 minutes instead of 5 s.

**Cause.** A load that fills each leader's link gives the same delays, and must [move no role](../slow-machines.md). The delays alone cannot separate the two cases. No other signal was tried.

**Test.** `TestKnownIssueRoleStaysAfterAlternatingSlowness`.
