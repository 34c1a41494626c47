# Stock gRPC calls that reached their deadline during layout changes

Noted by a model in a run under faults, and not confirmed.

**Suspicion.** Every call but `Watch` must return within 5 s, but some calls of a stock gRPC client reached their deadline of 8 s.

**Runs.** Two runs on real processes, of about 3 minutes each, had five stores, three nodes and a stock gRPC client of each of two nodes. They made 31 layout changes (splits, rebalancing, replacements and partition counts) under kills, pauses and link faults, in the second run up to two at a time.

**Result.** Refuted for these runs. Of 62,000 calls, 306 took over 5.5 s. All of them went to one node while it was paused for 13 s, and ended at the client's deadline. A paused node cannot answer, and a stock client has no failover. The record of the first observation was not available for a comparison.
