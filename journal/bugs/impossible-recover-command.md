# Status printed a `cluster recover` that could not succeed (promise-4)

**Found by** an independent model-run test of replication.

**Symptom.** More than `--rebuild-delay` after the loss of two replicas, status said to keep them stopped and run a command that always exited with 7.

**Cause.** The stores that the rebuild had assigned counted toward the running majority, although a group without a leader cannot add them.

**Fix.** Only replicas that are members of their group count, and only they are in the command.

**Test.** `TestRemedyCountsNoStoreThatHasNotJoinedTheGroup` fails without the fix.

**Cost.** None.
