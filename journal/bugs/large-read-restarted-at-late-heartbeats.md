# A large read started again at each late heartbeat

`TestRestoreDoesNotRewriteHistory` failed in 5 of 25 runs under the race detector on busy cores, when a scan of 3 MiB timed out. An
independent model-run test found the cause. A store that produces a large result answers heartbeats late. The node kept its link only
once fragments arrived, so it moved to an idle store, which the same read then made late. That went on for the whole 4.9 s.

The first experiment kept the link for up to 2 s whenever a large read was pending. That delays every failover from a paused store, also for
the node's commits. A node with a steady flow of large reads would never have left a store that answers only with errors.

Now the first move is as fast as before. A large read that has moved keeps its new link until that store answers it, or is silent for
2 s. The node does not return to its preferred store meanwhile, which would also have ended the read.

`TestLateHeartbeatsRestartLargeReadAtMostOnce` had 14 attempts and a timeout before, and has two attempts now. `TestLargeReadLeavesFaultyStores`
measures the cost in virtual time:

| Stores that the read meets | Before | After |
|---|---|---|
| One paused | 40 ms | 40 ms |
| One paused, and the next refuses | 60 ms | 40 to 60 ms |
| One paused, and the next pauses too | 100 ms | 2.16 s |

In the last case the node's other requests wait as long.
