# Jobs yield to players

## Problem

Sixty-four clients that each inserted 500 keys per transaction had a median of 25 ms, while trades had a p99 of 921 ms. A blind write does not wait for its apply, and a fresh read does.
The window of such writers narrowed only at a lag of 100 ms, and never below two requests per node. With twelve nodes that is more than a store can apply.

## The signal

| Option | Assessment |
|---|---|
| A lower target for `apply` | Not built. The lag is known to 50 ms, and in a sharded cluster storage is meant to lag, because reads do not wait for it. The harm is then in the log and the CPU. |
| The job's node probes with a fresh read | Not built. It cannot tell whether anyone else is there, so a lone import would be slowed too. Each node would also need its own baseline. |
| The stores report how long reads wait | Not built. It covers one cause, and needs a way from every store to every relay. |
| **The sequencer measures the others' latency** | Built. The time from the decision of a read version to that of its reader has a commit, a read and an enqueue, whatever delays them, on any layout and backend. The sequencer also sees all jobs, and already reports to every relay. |

That time includes the caller's own work, which only makes the tolerance proportionally larger. The statistic is the geometric mean. A high quantile would follow the callers that think longest.

## The action

A window cannot go below one request per node, so the limit is a pause. It follows the commit instead of preceding it. So it ages no read version, and it can end early without an effect on the outcome. Nothing is refused, which matters
for a job that knows nothing of this. The limit of a pause is that of a refusal, because the libraries turn to another endpoint after 500 ms.

## What failed

These are from the model in `internal/flow/jobs_test.go`, unless they say otherwise.

- **Three times the lowest latency as the first baseline.** If the job starts with the players, the lowest is already 130 ms, and the pause stayed zero.
- **A baseline that only falls with the measured latency.** When the load fell, the job took up the difference, and players stayed at twice their new baseline. Hence the probe.
- **Two quiet intervals as the absence of jobs.** With 200 clients, all were pausing while their backlog drained, and that backlog became the baseline: 1.7 times. The rate is now smoothed.
- **A first probe of six times the latency.** On a real cluster with three saturated cores it showed no gain, and the baseline took 15 s to fall from 39 to 14 ms. It is now 24 times.
- **The pause as one more resource of the window.** Its small target limited the growth of every window, and the load cases of flow control failed.

## Results

One quiet VM with 32 cores, three stores, 10,000 trades per second and 64 clients of the job, which starts together with the trades. `scripts/bench-hard-traffic.sh seqkv trade bulk-job`, alternated.

| | Trades per second | p50, ms | p99, ms | Job, MB/s |
|---|---|---|---|---|
| No job | 9,946, 10,008, 9,882 | 2.8, 2.7, 3.0 | 5.5, 4.7, 5.3 | |
| `1f26e116` | 5,645, 1,152, 942; most others were refused | 378, and twice none | None | 36, 46, 45 |
| With the pause, `0f200b56` | 10,039, 10,040, 9,881 | 3.5, 2.7, 3.0 | 8.6, 7.0, 6.4 | 13.2, 5.9, 6.6 |

So trades have 1.6, 1.5 and 1.2 times their p99, and the job keeps 13 to 37% of its rate. Each run measured the sixth to the tenth second, which can include probes. On three cores of a busy machine, one run had 2.8 times the p99.

Other layouts ran once each on three busy cores, with 1,000 trades per second and 16 clients. Values are p50 and p99 in ms.

| Layout | No job | Before | With the pause | Job, MB/s |
|---|---|---|---|---|
| Four stores, two relays | 4.0, 31 | 52, 131 | 5.8, 25 | 9.8, then 1.6 |
| `Dial` | 3.3, 12 | 39, 132 | 4.6, 18 | 12.7, then 1.8 |
| PostgreSQL | 30, 120 | 406, 1,501 | 88, 261 | 3.8, then 0.3 |

On PostgreSQL the job was at the limit of its pause.

## What remains

- A job that never waits for its outcomes is limited only by the windows, as before.
- The sequencer does not see reads. So read-only players cause no pause, and a background reader yields only to the queues of flow control. The effect of that window on an export was not measured.
- Writers of 4 to 512 KiB with few keys are not bulk writers, because the saves of players look the same.
