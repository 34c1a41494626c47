# One unreadable outcome blocked a node's other lookups

promise-13. Found by an independent model-run test of valid transactions at the limits.

**Symptom.** With one shard down and a resend of one of its IDs, large commits on the other shard took 3.7 s after a failover.

**Cause.** The node looked up all waiting IDs in one request, which that ID held until its timeout.

**Fix.** A shared request has 500 ms. Once requests have failed for that long, each ID of the last one gets its own, with a backoff, and is left out of shared requests meanwhile. At most 256 IDs are isolated at a time. Eight failovers of the case had no commit above 2 s.

**Tests.** `TestUnreadableOutcomeDoesNotBlockOtherLookups`.

**Cost.** While all lookups fail, a node has up to 256 in progress instead of one. Not measured.
