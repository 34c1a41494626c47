# A node stayed on a log replica that reached no storage

**Found by** an independent model-run test, which cut two replicas of a dedicated log off from the stores with shards.

**Symptom.** The leadership moved to the third replica. Nodes that had turned to one of the other two failed every read for the whole 14 s.

**Cause.** No store with shards passed the barrier, so nodes searched the log's replicas, and accepted an avoided one. A node left an
avoided store only by the penalties in its view, which has none for a replica of a dedicated log.

**Fix.** A node on an avoided replica of the log tries the other replicas every 2 s.

**Test.** `TestNodeLeavesLogReplicaThatReachesNoStorage` fails without the fix. On real processes on a busy machine, the longest gap
was then 5.6, 5.6 and 2.7 s in three runs, and up to 6.7 s in those of an independent model-run test. So this fault of two machines can still take longer than 5 s.

**Cost.** Up to three handshakes every 2 s for a node on such a replica.
