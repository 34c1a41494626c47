# A late archiver mixed two histories

Found by an independent model-run test of the operator's tools.

**Symptom.** An archiver held batches that a forced recovery discarded, and wrote them after a second archiver had continued the archive. A restore exited with 0, with discarded commits instead of acknowledged ones.

**Cause.** Positions were compared by sequence, which the new history uses again.

**Fix.** Positions are ordered by version first, which the recovery raises. That applies to chains, the head, readiness, the verification and `history`. The retention keeps no base of a discarded history in place of a newer one.

**Rejected.** Ignoring the discarded segments would hide the only copy of those commits.

**Test.** `TestSegmentsOfDiscardedHistoryAreNotJoined` fails without the fix. The case passes on real processes.

**Cost.** None.
