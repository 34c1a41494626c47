# Wake-ups and run queues with 400 node processes

## Problem

At the `baseline` commit, 400 nodes did not sustain 15,000 tx/s, and a transaction cost over 1,400 µs
of CPU in the nodes once they were overloaded. `perf` showed a flat profile: socket calls, context
switches, `runtime.usleep`, and ordinary code running with cold caches. The machine is a nested VM,
where a loopback write that wakes an idle CPU takes about 20 µs and a TLB miss about 400 ns.

## Roofline

A node wakes three times per transaction: for the arrival, the read's answer and the verdict. Two raw
1 kB round trips between processes that sleep were measured at 420 to 680 µs on this class of VM
with ordinary Go sockets, and 150 µs when no process ever sleeps. The second figure is a floor that
400 processes at 150 tx/s each cannot reach, because each sleeps for 95% of the time.

Per `trade` at 60,000 tx/s, after the changes below:

| Part | CPU µs | Of which |
|---|---|---|
| Nodes | 170 to 180 | Two writes 17%, epoll 16%, reads 7%; the rest is user code with cold caches |
| Three stores | 170 | Reply writes 22, receiving 24, scheduler 15, barrier and row reads 19, apply 29, log 19 (one store's profile, times three) |
| Sequencer and standby | 29 | Mostly the write of each verdict |
| Machine | 350 | 6.3 packets (4 carry the transaction, the rest are ACKs and Raft), 5.4 context switches, 6.3 kB sent |

So the whole transaction, with replication and storage, costs less than its two round trips did with
ordinary sockets. 32 cores at 350 µs give 91,000 tx/s at 100% utilization.

## Changes, each by itself

"Alternated" means three runs of each commit in turn on a separate 32-core VM. The others are single
runs of 4 to 6 s on a shared one, and differences under 15% between them mean nothing.

| Change | Result | Kept |
|---|---|---|
| Raw `recvfrom` and `sendto` (`ab5a9a4`). An ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs. | Alternated, 30,000 tx/s: nodes 464 (379 to 470) to 257 (255 to 269) µs. At 60,000 offered: 26,000 to 52,000 committed, then 55,000 to 60,000. | Yes |
| Stores with GOMAXPROCS 4 instead of 32 | Stores 390 to 470 µs at 30,000 tx/s before; 158 µs at 60,000 after. The rates differ, so this overstates it. | Yes, in the benchmark |
| Each node pinned to one of 20 cores, stores and sequencer on the other 12 | 60,000 tx/s: p99 179 to 43 ms, nodes 229 to 174 µs. Unpinned, the kernel left 25% of the CPUs idle with 100 threads runnable. | Yes, in the benchmark |
| Nodes share those 20 cores without a fixed one | p99 146 ms | Only for a few nodes |
| 16 cores for nodes, GOMAXPROCS 5 per store | p99 46 to 28 ms. With 18 and 3: 62 ms. With 14 and 8: 42 ms. | Yes, in the benchmark |
| A 100 µs scheduler slice for stores | p99 500 ms against 179 | No |
| Each store in its own session, for a fair share by autogroup | p99 85 ms, unpinned | No |
| Huge pages for the nodes' heap and text (`84774c3`) | Alternated: nodes 193 (171 to 210) to 177 (167 to 183) µs, inside the noise. The two runs with a quiet host gave 171 and 167. | No |
| A busy node yields before it writes, so that requests share a system call | Not timed alone. With 16 nodes at 150,000 tx/s a transaction takes 1.6 packets. | Yes |

The wrong guess was TLB misses: the flat profile suggested them, and huge pages changed nothing. The
host's own page tables are probably the cost, and a guest cannot change those.

Pinning is a property of the benchmark, not of the product: it stands in for the separate machines
of a deployment. `--node-cores 0` turns it off.

The poll loop in the stores came later: see [poll-loop.md](poll-loop.md).
