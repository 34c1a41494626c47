# `history` printed nothing for a period after the end of the archive

**Found by** an independent model-run test.

**Symptom.** After the archiver had stopped, `history --since A --until B` exited with 0 and no output, although a key was deleted in that period.

**Cause.** Each page has the end of the archive, but the command compared only the start with its bounds.

**Fix.** A bound of time or version after the end makes the command wait while the archive is at most 5 s old, until that reaches the bound or the command's start. Otherwise it prints what there is, names the end and exits with 1. Without such a bound it only names the end of an old archive, so that reading a finished one still succeeds. `--transaction` names the end if it finds nothing.

**What was rejected.** Failing at once: a running archiver is 1 to 3 s behind, so `--until` with the current time would always have failed.

**Tests.** `TestHistoryFailsForAPeriodAfterTheEndOfTheArchive`, `TestHistoryWaitsForARunningArchiver`.

**Cost.** A bound in the future delays the command by the archive's lag. If the local clock is more than about 3 s ahead of the cluster's, such a bound fails.
