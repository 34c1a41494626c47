# The loss of the leader stalls commits while a follower catches up

Found by a [model-run measurement](../two-terabytes-again.md#faults-of-the-log). **Open.**

**Symptom.** On 200 stores, a second kill of the log's leader 20 s after the first stalled commits for 5.6 s.

**Cause.** The first victim was still behind. Every majority then includes it, and it can confirm a new entry only once it has all earlier ones. In an earlier run, such a copy ran at about the log's own rate.

**Left to try.** No fix was tried. A commit needs two disks, so the wait can only be shortened: copy from both peers, or let the replica store new entries before the missing ones.

**Test.** `TestKnownIssueLeaderLossDuringCatchUpStallsCommits`: with a backlog of 4 s of the link, commits stall for 4.3 s, against 1 ms after a complete copy. The simulated leader is lost during the copy, whereas the measured one was lost just after it. The test does not show why that copy was slow.
