# The load generator

## Problem

The generator shares 32 cores with the system, as 400 to 1,000 processes. At 60,000 tx/s the whole
machine has 530 µs of CPU per transaction, and one wake-up of a sleeping process costs tens of them.
It must also stay honest when it is late, paused or killed, because the stall table kills it.

## Where records go

| Option | Cost | Verdict |
|---|---|---|
| Histograms in each worker, sent once a second | A wake-up per worker per second; a killed worker loses its last second and its IDs in flight | Not built |
| One record per transaction in a mapped file | 2.3 GB for 10 minutes at 60,000 tx/s, written back to the disk under test | Not built |
| A ring of 64-byte records in shared memory, which the coordinator reads every 50 ms | Coordinator: 0.8 µs per transaction at 60,000 tx/s from 400 workers. Worker: a few stores, no system call. | Chosen |

A plain ring stops at its oldest pending record, so it would need room for the longest stall at the
highest rate. This one skips records that are in use, and needs room only for those in flight.

The coordinator keeps no set of versions. It sums a 64-bit hash of each reported version and compares
that with the sum over the range that the cluster used. That is constant space and merges across
machines; the price is that a failure does not name the repeated version.

## Arrival timer

`go test ./internal/bench/loadgen -run '^$' -bench TimerLateness`, 150 arrivals per second, one
thread, a separate 32-core VM, one run:

| Timer | Lateness p50 | p99 |
|---|---|---|
| `time.Sleep` | 601 µs | 1,115 µs |
| timerfd in the network poller | 84 µs | 173 µs |

Runtime timers would have added 0.5 ms to a p50 of 2 to 4 ms. The timerfd is armed with a raw system
call and never read. The first profile of 400 nodes at 10,000 tx/s showed why that matters: 18% of
the nodes' samples were futex calls that woke the runtime's monitor thread on entry to ordinary
socket calls, against under 1% for arming the timer.

## Workload cost

Drawing a trade, checking its values and building its writes takes under 1.5 µs (`BenchmarkTrade`,
which also pays for a stub store). Zipf ranks come from rejection-inversion: an alias table for
1,000,000 players would be at least 8 MB in each process and a cache miss per draw.

## Memory

Ten single-thread nodes at 150 tx/s each for 20 s, on a loaded machine, one run each:

| GOGC | Peak RSS of a node | Node CPU per transaction |
|---|---|---|
| 200 | 46 MB | 208 µs |
| 100 | 42 MB | 210 µs |

The first guess was that the heap decides the 40 MB target. It does not: a node had 7 MB of
anonymous memory and 33 MB of pages of the 49 MB binary, which all processes share. The report gives
both. Single-thread nodes use 100 if there are 64 or more. The sequencer uses 200, which was not
compared with other values.

The rule was first "one thread", which also covered 16 busy nodes on 12 cores. At 7,000 tx/s per node, the
collector then took a tenth of the node's CPU, so they now use 400 like the peers' clients
([figures](commit-path.md#the-result-on-one-machine)).

## Does the check fail when it should?

A planted bug made the resolver ignore a conflict on a transaction's first read key only.

| Run at 2,000 tx/s | Attempts that still conflicted | Check |
|---|---|---|
| 20,000 players, 8 s | not recorded | passed |
| 20,000 players, 2 s | 0.4% | passed |
| 500 players, 2 s | 8% | `failed: the counters sum to 3340758613964128112, expected 0` |

Two trades on one player usually overlap in several keys, so the remaining checks hid the bug until
conflicts were frequent. The check is exact about what happened, but it is no search for bugs. The
tests therefore run it with 500 players.

## Partitions on one machine

| Option | Why not |
|---|---|
| A proxy on every link | Doubles the messages at 60,000 tx/s, and its kernel still acknowledges, like a pause |
| A drop filter on the victim's sockets | Misses connections that the victim opens later, through which it could renew its lease |
| One network namespace per process, routed through a private one | Chosen. Two routing rules drop everything. It needs iproute2, so only runs with a partition use it. |

The kernel limits learned neighbor entries to 1,024 over all namespaces, so the entries are static.

## What a stall means

The stall is the longest latency on a surviving node. With 400 nodes at 30,000 tx/s on a noisy host,
stalls of 2 s appeared in phases whose p99 was 0.1 to 0.3 s. The likely cause is transactions on hot
players that conflict until the retry limit while a backlog drains. Clients do see that, so it stays
the headline; `longest_without_retry_ms` was added to separate the two.

## The CPU of a login

| Option | Why not |
|---|---|
| The stores' CPU with logins, less that without | Needs two runs, and the misses are a small difference of two noisy totals |
| A timer around each miss | Includes waits for the disk and the scheduler, and `b5e2587` has no such timer |
| The samples of a CPU profile under the functions that load and share rows | Chosen. It also works with `--old-binary`. It omits background garbage collection and the transport of shared rows. |

A renamed function would lower the figure silently, so a test looks for each name in the binary.

## Limiting the page cache

A memory cgroup or a full tmpfs is exact, but needs root and affects other programs. `--page-cache-mib` evicts table
files with `posix_fadvise` instead. It keeps the newest files, not the blocks used most recently, so it is harsher on
the index blocks of old tables than a page cache of that size. The options were not compared by measurement.

## Faults for the flow control targets

| Need | Choice | Rejected |
|---|---|---|
| A round trip of 100 ms | Each host's packets pass a TUN device and a queue in the benchmark's process, so TCP sees the delay too. | netem, which the VM's kernel lacks. A TCP proxy acknowledges at once, so windows and the kernel's counters would be those of loopback. |
| A program that takes a quarter of the CPU | Three spinning processes per eight cores, and their measured share in the report | One per four cores got 18% beside 60,000 tx/s. A higher priority needs privileges, and would stop the nodes that are pinned to its cores. |
| Transactions that do not need a slow store | All of them, on three stores: each store has every row, and any two are a quorum. | Tagging them by their shards' copies. The store of a transaction's node and the leader of its queue partition are not visible to the workload. |
| Latency of admitted transactions with immediate retries | From the last submission | From the intended start, it measures the caller's retry timeout. |
