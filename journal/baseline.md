# The baseline

Commit `4e1d378` (tag `baseline`) was the first on which the whole main job ran with its tests: three
stores, 400 node processes, the three APIs, the commands and the multi-process tests. Because the
packages were written in parallel, it already has shards, the PostgreSQL backend and the row cache. It
is a baseline for the tuning that followed, not a naive implementation.

`seqkv bench --workload trade --nodes 400 --rate 10000,20000,60000 --duration 5s --warmup 2s --skip-scan`,
three runs on a 32-core VM, check passed in each:

| Offered tx/s | Committed tx/s | p50 | p99 | CPU µs per transaction |
|---|---|---|---|---|
| 10,000 | 10,035, 9,999, 9,969 | 7.4 to 8.0 ms | 11.7 to 14.8 ms | 1,249 to 1,268 |
| 20,000 | 9,945, 18,590, 17,877 | 11 ms to 2 s | 591 ms, 1,182 ms, failed | 1,153 to 2,269 |
| 60,000 | 9,715, 16,148, 19,713 | Failed | Failed | 1,233 to 2,350 |

So it sustained 10,000 tx/s and not 20,000, on steps of 5 s; no 60 s run was made. Above that it
collapsed ([congestion.md](congestion.md)). [wake-ups.md](wake-ups.md) has the changes since.

## Targets that are still missed, and why

| Target | Figure | Bottleneck |
|---|---|---|
| p99 of 20 ms at 60,000 tx/s with 400 nodes | 53 ms over 10 minutes; 29 ms in the median second | The machine is 68% busy, and a commit crosses about 15 run queues. Checkpoints, compactions and the host's other tenants make the slow seconds. |
| 100,000 tx/s with 400 nodes | 80,000 had a p99 of 90 ms; 111,600 committed in overload | The nodes' 16 cores saturate at 180 µs per transaction. |
| 180,000 tx/s with 16 nodes | 150,000 committed with a p99 of 84 ms, in the best 5 s run | 155 µs per transaction, of which the stores take 92. |
| p50 at or below PostgreSQL's when idle | 2.9 to 3.8 ms against 2.0 | The durable queue makes two quorum syncs in series, where PostgreSQL makes one. Each takes about 1 ms. |
| 100 ms stall in a rolling restart at 60,000 tx/s | 147 ms | While one store is down, two carry every node at close to their CPU share. It was 937 ms until a store waited for its cache before it became ready. |
| The same at 20,000 tx/s | 141 ms, the worst of 7 trials; 3 were under 100 ms | The worst moments are in the waves of 20 restarting nodes. Their cause was not traced. Each later restart of the stores also took longer (11 to 25 s), which was not traced either. |
| 40 MB per node | 43 MB, of which 34 are the shared pages of a binary that also contains the store | |

Not measured: the gain of the immediate first retry, and a literal merged write in the bundled log.
