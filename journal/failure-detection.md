# Failure detection with slack

## Problem

`TestBacklogOutlastsLease` requires that the epoch stays while 20,000 commits drain through disks with a sync of 250 ms.
On two cores it failed in 6 of 32 runs, 5 of them among the 16 with the sequencer on a store. The test had been changed to
bypass its proxies and to accept failovers, which hid that.

The proxies run in the test process, so its 20,000 goroutines stall every link at once, for 0.3 to 1 s. A switch that
reconverges or a host that freezes its VMs' network does the same. In the logs, both followers gave up the leader after
130 or 260 ms, or the leader stepped down after 520 ms. With these disks an election then took 1.1 to 1.7 s and two or
three terms. Nothing was gained, because no election can finish before the links return.

## Options

| Option | Result with the sequencer on a store, two cores |
|---|---|
| Timeouts of 130 or 260 ms for followers, and 520 ms for the leader | 5 of 16 runs failed |
| 400 and 800 ms, and a follower counts only the time in which it hears a quorum | 3 of 12 failed. Each time the leader stepped down. |
| The same, but a leader that hears no quorum stops sending after 400 ms, and steps down only after 2 s | 1 of 36 failed: the followers heard each other, but not the leader. |
| **The same, with the timeouts of followers and elections extended by two syncs** | 0 of 12 failed |
| A leader without a quorum marks its messages, and followers ignore marked ones | Not built. Followers of the previous release would not understand the mark. |

A leader had to step down early only for one fault: it can send but not receive, so its heartbeats keep the followers
from campaigning. Silence ends that too, and unlike a resignation it can be taken back. Followers exchange messages every
50 ms once a heartbeat is missing, so that each can tell a silent leader from a silent network.

In the simulation, connections resume up to 400 ms apart after a stall, as TCP's backoff makes them. So a follower also
deducts the time in which it heard no quorum.

The wrong guess was that the streaming timeout of 130 ms was the cause. It was the first to fire, but the stalls also
outlasted the timeouts of 400 and 800 ms.

## Cost

A paused or cut-off leader is replaced after 400 ms instead of 130 or 260 ms, and one that cannot receive after 800 ms
instead of 520 ms. A killed leader is still detected when its connections close, which takes 200 to 480 ms for a store
with 4 GB, and [far less with huge pages](restarts.md#a-killed-store-closes-its-sockets-late). The stalls in [restarts.md](restarts.md) were measured with the shorter timeouts.

## Open: stalls of over 2 s

With the sequencer on a store the test still failed in 4 of 46 runs, on two cores of a machine whose other cores were
oversubscribed. The first release failed 2 of 14 there. The links then stall for longer than the lease, or the log commits
nothing for 3 s.

The leader's store starves the test process. It has 256 MiB, of which the Go heap gets 80, and held 70 MB of live data,
mostly the sequencer's decoded entries. Their limits count encoded bytes, and the test's keys share a prefix that makes
them six times smaller encoded. The store ran 442 garbage collections in 5 s, which took half of all stores' CPU time. With
128 MiB more heap, 0 of 28 runs failed, against 1 of 22 beside them, which is too few to prove it. Limiting batches by their
decoded size is the likely remedy, and was not tried.
