# When to cut a batch, and what stays in the serial stage

Figures are single runs of `seqkv bench --workload trade --duration 4s` on a 32-core VM that ran the whole
cluster. Repeats on that VM differ by about 30%, so they show direction only.

## Batches in flight

A batch per entry costs the store a log record each, and a fixed timer adds latency when idle. The pipeline
cuts at once while few batches are in flight, so the batch size follows the load.

64 nodes, 60,000 tx/s, 100,000 players (10 to 18% conflicts):

| Rule | Entries per batch | p50 | p99 |
|---|---|---|---|
| 1 in flight | 187 | 13.2 ms | 58 ms |
| 2 in flight | 120 | 13.4 ms | 69 ms |
| 8 in flight | 103 | 16.9 ms | 132 ms |
| 2 in flight, or 2 ms since the last cut, up to 8 | 93 | 10.5 ms | 53 ms |

With 16 nodes, 1,000,000 players and 150,000 tx/s offered, which overloaded the cluster, the last rule
committed 134,000 tx/s and the second 128,000. The last rule was chosen, mostly because it bounds the wait
where a commit takes 25 ms, as on networked VMs.

## The benchmark was five times too optimistic

One thread resolves an entry in about 1.1 µs on its own. In the overloaded run
`seqkv_sequencer_busy_seconds_total` showed 5.4 µs per entry, and the serial stage was 87% busy. A profile at
60,000 tx/s showed 3.8 µs of CPU in about the same proportions as the benchmark, so the likely causes are
shared cores and cold caches. Peak resident memory was 747 and 866 MB, just after a bulk load.

Decoding and hashing were 28% of that profile and need no resolver state. They now run on the goroutine of
each drain, in parallel across partitions. The gain of that change has not been measured. It also moved
flow control from encoded to decoded bytes, because prefix compression lets an entry expand 300-fold.

## Renewal

Renewal is a timer of the same state machine, and its request has its own goroutine and connection. A step
resolves at most one batch, so a renewal never waits for a backlog, and a resolver that hangs loses the lease.

## What the tests missed

The simulation passed while a holder that could send but not receive kept its lease for ever; a multi-process
test found that. The simulated network delayed the reply but did not retransmit the request, as the real client
does. It does now. The seeded tests detect 21 planted bugs, each within ten seeds. One of them first showed
that only 4 of 1,011 simulated takeovers started cold, so streams now also stall on their own.
