# A job's pause outlasted the deadline of a network caller

**Found by** an independent model-run test with 64 workers that commit 500 puts through `Dial` with a timeout of 250 ms.

**Symptom.** 2,607 of 5,650 calls ended with an unknown outcome, and all of those had committed.

**Cause.** The node limits the pause to half of the time until its context's deadline. The frames of `Dial` had no deadline, and the
node ignored that of gRPC.

**Fix.** `Dial` sends a timeout below 4 s in the request, and the node reads `Grpc-Timeout` for a commit. Either only shortens the
pause, so it needs no timer. The same test then had 14 failures in 7,852 calls, in one run on an overloaded machine. `97845f1`, which
has no pause, had 4 in 13,721 on a quieter one.

**Option rejected, by reasoning.** Sending a job's commits over gRPC needs no new field. But the client cannot know that its token has
background priority, and gRPC is too slow for all commits.

**Tests.** `TestNodeLearnsTheDeadlineOfACommit` and `TestJobPauseTakesHalfOfTheTimeoutOfANetworkCaller` fail without the fix.

**Cost.** One allocation for a commit with such a timeout. Older nodes ignore the field.
