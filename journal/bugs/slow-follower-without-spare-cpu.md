# Suspected regressions of large commits (refuted)

**Found by** a model's rerun of the case of [outage-1](lagging-stream-source.md), which failed once beside other load, and by reading.

## One follower with a slow disk

Each cluster had six stores, four nodes and 100 clients that put 100 kB once per second. Four clusters shared four cores, which were 91 to 97% busy. Each figure covers 20 s.

| Build | Fault | Mean commit | Failed |
|---|---|---|---|
| 02dab85 | Syncs of 1 s on one follower | 1.0 to 1.6 s | 9 to 28% |
| 1882362, at the same time | The same | 0.6 to 1.4 s | 6 to 23% |
| 02dab85 | None | 0.3 to 0.8 s | 0 to 7% |

With only two clusters on those cores, the fault gave a mean of 0.03 s. Small puts never failed.

So it is an overload of the CPU, which the earlier build has too. Nearly all failures were refusals of a store's 16 slots for large requests, and none came from the [node's window](overload-of-large-transactions.md). The fault lowers the capacity further. The probable reasons, which were not verified, are that two stores carry the nodes of three, and that [jitter shrinks the log's window](../lanes.md#jitter-shrinks-the-window). Nothing was changed.

## Refusals after a failover

A failover delays answers, which narrows the node's window for large requests. 80 or 100 clients put 100 kB once per second, while the sequencer was killed or paused, was paused with its standby, or was absent for 1.5 or 3 s. No commit of about 4,500 failed, as with 1882362. After the absence of 3 s, commits were slow for another 1.6 s, against 0.1 s, in one run each.
