# Clipped range deletes exceeded the size of a watch message

This part of promise-1 was found by an independent model-run test of the network protocols.

**Symptom.** 10,000 short range deletes became a message of 6.1 MB for a watch with a prefix of 300 bytes. A gRPC client with the documented limit of 5 MiB failed at every retry.

**Cause.** Each clipped delete repeats the bounds of the watch.

**Fix.** If a message would exceed 5 MiB, the node merges the deletes at each bound into one, and omits the changes of keys that they overwrote. The event has the same effect. Smaller events, RESP and `Open` are unchanged.

**Rejected.** Several messages for one version would lose changes for a client that resumes between them. Unclipped deletes would reach beyond the watch and the token's prefix. Dropping only covered deletes is no bound, because puts can separate them.

**Tests.** `TestClippedRangeDeletesFitTheWatchMessageLimit`, which failed before; `TestMergedDeletesHaveTheSameEffect`, `TestOnlyAnOversizedEventIsMerged`.

**Cost.** Such an event no longer lists every mutation, also for `Dial` and HTTP/JSON, which had no such limit.
