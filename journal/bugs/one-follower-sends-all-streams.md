# One follower sends all streams to storage

Found by a [model-run measurement](../two-terabytes-again.md#180000-txs). **Open.**

**Symptom.** On 200 stores, 132,000 of 180,000 tx/s committed. One follower sent 100 to 116 MB/s, about the limit of its link.

**Cause.** `orderStorageSources` ranks the standby's store after the other follower at any rate, so that only one replica splits the batches.

**Left to try.** No fix was tried. Divide the streams between both followers at a high rate, which costs a second split of each round.

**Test.** `TestKnownIssueOneFollowerSendsAllStreamsToStorage` shows that 200 stores select one source. It does not measure the rate.
