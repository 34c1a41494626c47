# A commit that ran was answered with ID_EXPIRED

Found by an independent model-run test of the core.

**Symptom.** With `--outcome-retention 10s`, an ID of 8.5 s and a link fault of 3.3 s, a single HTTP `Commit` committed and got `ID_EXPIRED`, which says that it did not run. The libraries were not affected, because they treat that error as an unknown outcome.

**Cause.** The node missed the verdict. By the time of its lookup or resend, the outcome had been dropped.

**Fix.** If "expired" answers a lookup or a resend, and the horizon had not passed the ID when the call began, the call ends with `UNAVAILABLE`: the outcome is unknown.

**Tests.** `TestCommitWhoseIDExpiresDuringTheCallIsNotRefused` in `test`, which failed before.

**Cost.** One atomic load per commit.
