# Stores on a machine that is shared with nodes

## Problem

With 400 nodes on one machine, `6c00ec4` met its latency only when the benchmark pinned the nodes and set the
stores' GOMAXPROCS. A transaction passes through about fifteen wake-ups in the stores, and each waited in a run
queue behind nodes that were themselves waiting for the stores.

## Options

Three 8-core VMs, each with three stores and 100 nodes at 12,000 tx/s for 6 s, about 78% busy. p99 in ms:

| Stores | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| Unchanged, two runs | 121, 93 | 155, 73 | 16, 59 |
| Nice -10, two runs | 56, 60 | 57, 55 | 18, 18 |
| GOMAXPROCS 3 | 61 | 107 | 15 |
| Both | 47 | 37 | 16 |
| Pinned by the benchmark | 66 | 59 | 20 |

With GOMAXPROCS following the load, in a later series:

| Nice | VM 1 | VM 2 | VM 3 |
|---|---|---|---|
| 0 | 35 | 118, 46 | 190, 59 |
| -5 | 34 | 61 | 13 |
| -10 | 36 | 30 | 15 |
| -19 | 44 | 38 | 18 |
| -10 with GOMAXPROCS fixed at 3 | 39 | 33 | 15 |
| 0 with GOMAXPROCS fixed at 8 | 54 | 34 | 14 |

The hosts withheld up to 13% of the CPU in some runs, and that explains the worst figures of VM 2. Priority
gains the most. Fewer threads gain less and not on every VM, but need no privilege. Pinning is not an option
for the product, which does not know what else runs on its machine.

A fixed small GOMAXPROCS would cap a store on a machine of its own, and its replay after a start. So the limit
starts at all cores, follows the highest usage of the last 5 s, and grows by a quarter per 100 ms under saturation.

## systemd

The units set `Nice=-10`. With the CPU controller on, the kernel divides a CPU between the cgroups of services by their
weights, and a nice value orders only the threads within one. The units now set `CPUWeight=1000`, which is about the ratio
of nice -10 to 0 (9,548 to 1,024). That follows from the scheduler's design and was not timed. `--nice` stays, because
`seqkv dev`, the benchmark, and a node in its game server's container share a cgroup, as in the runs above.
