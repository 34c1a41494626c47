# A returning majority serves the history that a forced recovery discarded

Found by an independent model-run test of the [fix for discarded memberships](discarded-membership-deletes-logs.md). It is open, and 90a87b3 serves the discarded values too.

**Symptom.** The lost history had moved the commit log from stores 1, 2 and 3 to stores 1, 4 and 5. Recovery was forced on 2 and 3, which acknowledged 21 commits. Then all five were started, against the manual, with 4, 5 and 1 first. Reads returned a discarded value. Stores 2 and 3 exited, and at least one advised moving its directory away.

**Cause.** Stores 1, 4 and 5 are a complete group with intact logs. By the logs, they then took the term of the recovery from the probes of 2 and 3, elected a leader in it, and started another new history.

**Why they serve.** No fix is possible for that part. Until they hear from a recovered store, their disks and messages are those of a restart without any recovery, in which they must serve. The recovery could not have reached them, because they were down, and it did not know 4 and 5 as members.

**Why they prevail.** A lossy term without a log that has an entry of it also results from a recovery whose command has died, which the group must complete. Telling the two apart needs the position of the sender's log in a probe. That change of the protocol was not tried. It would keep the recovered history, but not the commits that the returned stores have acknowledged meanwhile.

**Test.** `TestKnownIssueReturningMajorityServesDiscardedHistory` shows the discarded read. It does not start the recovered stores again.

**Cost.** None, as nothing changed.
