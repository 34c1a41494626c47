# A restarted follower fills the link of the one that feeds storage

Found by an independent model-run test of `f1e70ea4`. **Open.**

**Symptom.** With the streams to storage at 60% of a replica's link, a planned restart of a follower caused 24,000 to 36,000 refusals if it copied from the other follower. At `df6db629`, one run had 25,919, with the link of that follower full. Another was refused for lack of CPU before its restart.

**Cause.** `findBestLog` takes the longest log, and the lowest address among equal ones. It does not know which replica sends the streams. The fetch window avoids a queue, but has no pause, so it takes all spare capacity. Storage falls behind, and [stops forwarding](lagging-storage-stops-forwarding.md). A restarted store with shards replays from the same follower, also without pacing.

**Left to try.** No fix was tried. Copy from a replica that sends no streams, and pace the copy and the replay by the lag of storage.

**Test.** `TestKnownIssueLogCopyFillsLinkOfStorageSource`: the copy takes 100% of the other follower's link for 4.3 s. The simulator has no streams, so it shows the choice and the lack of pacing, but not the refusals or the replay. Its first version passed in all seeds, because the first leader usually has the lowest address.
