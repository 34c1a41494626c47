# A restarted store never caught up while the leader's log reads hung

**Found by** an independent model-run test of disk faults. `90a87b3` has it too.

**Symptom.** A follower restarted 160 MB behind, while reads of the leader's segments hung and its writes worked. The follower copied the log from the third store, and then stayed at `catching up`.

**Causes.** A link loads evicted entries in the goroutine that sends, so the follower's first fetch blocked every later append to it. And among equal logs, a recovery chose the same source again after its timeout.

**Fix.** A leader hands over once such a read has lasted 4.9 s. It does so at most every 30 s, because the other disks may hang too. A recovery prefers another source with an equal log to the one that has failed. In the original case the follower is then ready after 5 s.

**A regression of that fix,** found by an independent model-run test of it. The link still waited. A rolling restart went on, the faulty store led again, and with the third store stopped nothing committed. A link now drops a message whose read has lasted 4.9 s, and every further one that needs the disk until that read ends. Entries in memory still reach the peer.

**Rejected, by reasoning.** Reporting the disk as stalled. Such a replica does not campaign, so hung reads on all disks would leave no leader.

**Test.** `TestRestartedStoreCatchesUpWhileLogReadsOfLeaderHang`.

**Cost.** One timer and one goroutine for each entry that a link reads from the disk. An entry whose every read takes over 4.9 s is not sent by that store.

**Open.** The faulty store still reports itself as ready, and can be elected again. On real processes it led again after two restarts of other leaders. A follower that was then paused for 48 MB of log was current after 23 s, against 8 s the first time, because the next handover waited for those 30 s. The longest gap between commits was 0.1 s. `TestKnownIssueStoreWithHungLogReadsStaysReady` shows the readiness and the election. A failing `/readyz` was not built: it would stop a rolling restart for as long as the read hangs, although that store can commit.
