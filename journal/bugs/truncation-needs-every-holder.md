# data-11: an unreachable replica made a truncation final

Found by an independent model-run test of disk and link faults.

**Symptom.** One store of three had little disk space and retained no log. While it served a lagging watch or archiver from its peers, its links to them were reset for 2 s. The watch ended with `HISTORY_TRUNCATED` and the archive got a permanent gap, although two stores had the log.

**Cause.** `feed.Reader` returned `txn.ErrTruncated` once one replica had said so and no other was reachable at that instant. It also never asked a replica that was not current while a current one existed. Storage uses the same reader, and sets its directory aside on that error.

**Fix.** A truncation is final only if every holder of the partition has truncated the position, has answered that its log ends before it, or is lost. A holder is lost once it has been absent for `--rebuild-delay` and the partition's leader reports it as unusable. Until then storage waits, and a watch or an archiver gets `UNAVAILABLE` after 2 s and continues on another store.

**Rejected.**

- No exception for a lost holder: with one store of three dead, an archiver behind the log would archive nothing until an operator acted.
- The same rule for each probe of `FindSequence`: a watch of a retained version would wait while any store is down, because the bisection also probes truncated batches. Only the final result needs confirmation.
- The same rule for the sequencer's streams. A sequencer that gets the error starts again from the committed state and loses nothing, so waiting would only stop commits.
- A final answer from a majority of the holders, or for a position that is older than the retention: the absent store may still have it, and an archiver would get a permanent gap. `TestKnownIssueTruncationWaitsForStoreThatIsDown` shows the wait.

**Tests.** `TestTruncationIsNotFinalWhileHolderIsUnreachable`, `TestTruncationIsFinalOnceHolderIsLost`, `TestWatchLeavesStoreThatCannotReadTheLog`.

**Cost.** While a log replica is down, a true truncation is reported, and the rebuild of storage that is not empty starts, up to `--rebuild-delay` later. Meanwhile the node of such a watch moves its watch connection every 2 s, which can delay its other watches. No format changes. Speed was not measured.
