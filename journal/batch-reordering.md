# Batches keep arrival order

## Problem

A transaction loses if an earlier one of its batch wrote a key that it read. Running the reader first would
let both commit. Published results report up to twice the throughput under high contention.

## Experiment

`go test ./internal/sequencer/resolver -run '^$' -bench Reordering -benchtime 1x` is an offline model with
120,000 first attempts whose reads are 5 to 15 ms old on arrival. It compares arrival order, a greedy
reordering that breaks the cycles of the reader-before-writer graph, and a bound that ignores every conflict
within a batch. The table has the percentage that conflict.

| Workload | Batch interval | Arrival order | Reordered | Bound |
|---|---|---|---|---|
| `trade`, 60,000 tx/s, 1,000,000 players | 2 ms | 0.84 | 0.83 | 0.77 |
| | 10 ms | 1.10 | 1.07 | 0.76 |
| `trade`, 180,000 tx/s, 4,000,000 players | 2 ms | 0.63 | 0.63 | 0.59 |
| | 10 ms | 0.83 | 0.81 | 0.59 |
| `hotkey`, 60,000 tx/s | 2 ms | 0.82 | 0.81 | 0.75 |
| | 10 ms | 1.06 | 1.02 | 0.71 |
| `trade`, 60,000 tx/s, 10,000 players | 2 ms | 26.5 | 26.4 | 24.7 |
| | 10 ms | 31.2 | 30.3 | 22.7 |

## Decision

Reordering saves at most 4% of the conflicts, so it was not built. A read is several batches old, so most
conflicts are with earlier batches. Most of the rest are between two transactions that each read and rewrite
the same key, which no order separates. Shorter batches save more than reordering does. Reordering would also
put a permutation into the batch format and a graph into the serial stage.

Workloads with many blind writes to keys that others only read would gain more. The model does not cover them.
