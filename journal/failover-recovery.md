# What follows a failover

## Problem

At 400 nodes and 60,000 tx/s, a new sequencer was in place 50 to 70 ms after a kill and 410 to 430 ms after a pause, but
[the stalls](restarts.md#the-goals-against-97845f1) were 659 and 876 ms. A rolling restart stalled for 167 ms, and nothing had run at that load with a dedicated log.

## Method

Model-run on 2027-01-10, on a VM with 32 vCPUs and no other work. A temporary build logged, every 20 ms, the longest sample of each latency histogram in
each store and relay, the lateness of a timer, each move of a node and each new source of a stream. A script laid those and the idle time of the nodes' and
the stores' cores over the benchmark's timeline. The layout with a dedicated log is:

```sh
seqkv bench --nodes 400 --rate 60000 --stores 7 --dedicated-log --relays 2 --relay-procs 5 --node-cores 13 \
    --store-flag=--balance-interval=1h --warmup 2s --duration 4s --skip-scan --event-duration 1s --event EVENT --trials 10
```

The first finding was that the 659 ms had been the host's steal time. Without it, the same code took 52 to 79 ms with a dedicated log, and 90 and 151 ms on three stores.

## Causes in the protocol

| Seen | Cause | Change | Effect |
|---|---|---|---|
| One pause of three took 2,410 ms, and 2,681 transactions failed. All storage waited 730 ms for batches while the machine was 65% idle, and the overload lasted 4 s. | A paused leader stays live for 0.5 s. With a new leader and standby it looked like the least busy replica, so each store that reviewed its source in that time moved there. They review at the same time. | A replica that claims the leadership of an old term is no source. | Not seen again in 20 pauses and 10 partitions |
| After the kill of their source, streams went to the leader for 2 s. | The count of failures was an index into a list from which the failed replica had gone. | A reader takes the best source that has not failed. It also leaves a stopping one at once. | Not measured alone |
| 8 of 40 nodes left a working relay after an election, and sent everything again. | A store's heartbeat passed first, and the relay's had 20 ms. A relay also answered "unavailable" while it knew no leader. | A node pings its relay when a heartbeat is late, and gives a running one 200 ms. A relay stays ready for 200 ms without a leader. | 18 and 30 moves among 400 nodes in 20 and 10 failovers |
| After each failover, stores without a log and game servers became the standby for 40 ms. | Every relay offers a vacant slot to its best candidate. | The slot is left to the log's stores for 100 ms. | No such standby in 12 failovers, against one in each of four before |
| None; from reading | A round had room for the queries of 4,000 reads. The rest of a backlog was read twice, and waited for storage. | Up to 8 rounds wait. | 10 to 1,200 repeated reads in a backlog of 25,000 |
| In several of the worst pauses, rounds ended 50 to 200 ms after the election. | From reading: the leader leaves its announcements to one follower, and the probe fails only at its timeout if the third replica is silent. | While a follower is silent, the leader covers all. | Not measured alone |
| None; from reading | The failure of a closed link started a second prober, so each node of a killed relay made two handshakes. | One | A move takes 1 to 16 ms at low load. |
| After a kill of all stores, the log had a leader after 0.5 s and a sequencer after 1.9 s. | The slots of the dead processes had to expire. | A store vacates that of its previous process. | A sequencer 0.1 s after the leader, at 500 tx/s |
| gRPC clients stalled for 0.8 s when two nodes restarted in turn. | The default reconnect backoff of grpc-go is 1 s. A test shows that delay; the stall itself did not recur. | The benchmark and the docs use 20 to 200 ms. | |

The fallback lookups beside a throttled leader need no fault. They count verdicts that are 1 s late, and latency reaches 1.6 s before the handover.

## Causes in the shared machine

**The first 0.2 s of a new process.** It verifies its whole log, most of which is not in the page cache. Meanwhile the syncs of the two other replicas took
20 to 30 ms instead of usually less than 8, on the one disk that all share, and a commit needs both. The wrong guesses were the CPU, which was 15 to 40% idle, and
the listener that accepts late. Fewer concurrent reads would delay readiness on separate machines, where no other replica uses that disk, so nothing was changed.

**The end of a pause.** The election ends after 404 to 470 ms, and the mean transaction that began with the pause ends about 80 ms later. The longest belong
to a few nodes, all of whose transactions end at the same instant, 150 to 450 ms after the election. The nodes' cores have no idle time for that long, while the stores'
have 20 to 40%. A core has 25 to 31 node processes with equal shares, so the one with the most work ends with the busy period. That work is probably a garbage
collection, which was not confirmed. The same pattern, on 2 to 5 nodes, gives the 100 ms without a fault.

## Dropped: sending the backlog in arrival order

The guess was that the oldest transactions of one node wait behind the newest of the others. So nodes held their reads while no relay answered a heartbeat,
and then sent them at four times the rate of their arrival. That halved the nodes' CPU time during the pause, but moved that work into the busy period.
These are the longest first attempts in ms, from alternating runs. The host withheld 3 and 4% of the CPU in the pauses, and none in the partitions.

| | Sent at once | In arrival order |
|---|---|---|
| Pause, 10 trials: least, median, most | 489, 751, 908 | 666, 718, 815 |
| Partition, 5 trials | 720, 445, 476, 643, 539 | 434, 562, 562, 710, 452 |

## The goals

`bc436e33` with the temporary logging and a dedicated log. The host withheld at most 0.5% of the CPU. Times are in ms. "Without a fault" is the 4 s before the first
trial of the same run, so it is a far smaller sample. **The run with the killed and the paused leader reached its time limit in the eighth pause, and has no answer check.** The other checks passed.

| Event | Goal | Trials | Longest first attempt: fault; return | Median trial of the fault | With retries | Above 100 ms | Failed | Without a fault: first attempt; with retries; above 100 ms |
|---|---|---|---|---|---|---|---|---|
| Rolling restart | 100 | 2 | Nodes 94, relays 108, stores **222** | | 366 | 565 | 0 | 111; 126; 11 |
| Killed follower | 100 | 10 | 45; **225** | 34 | 250 | 167 | 0 | 211; 226; 288 |
| Killed relay | 100 | 10 | **205**; 131 | 126 | 205 | 546 | 0 | The same |
| Killed leader | 300 | 10 | 168; **434** | 76 | 2,333 | 16,995 | **97** | Not reported |
| Paused leader | 600 | 7 | **1,516**; 209 | 691 | 3,227 | 398,540 | **392** | Not reported |
| The same, with the 400 nodes in 40 processes | 600 | 10 | **705**; 99 | 600 | 891 | 298,850 | 0 | 59; 79; 0 |
| Cut-off leader | 600 | 10 | **757**; 112 | 660 | 950 | 309,149 | 0 | 237; 273; 616 |
| Throttled leader | Moves within 5 s | 3 | 875; 66. Moved after 2.8 to 2.9 s. | 866 | 2,792 | 442,503 | 443 | 173; 173; 166 |

A store without a log and an upgrade from `97845f1` were not run at this commit. No role moved in 40 minutes at 500 tx/s on four cores of a machine with a load average of 70 to 110.
Nor did one in a full hour at 1,000 tx/s, at `54ff383e` with six stores on eight shared cores and a load average of 70 to 300. No transaction failed, and the check passed.

Open:

- **The pause of 1,516 ms.** Within 0.6 s of the election the four streams to storage were opened 12 times, 12,736 reads were repeated, and both sets of cores were full. The
  eighth trial had 949 ms, with moves of streams and two timeouts of a forwarder. When the run was ended, a store had just waited 533 ms for a batch. [The choice of the source](stream-sources.md) has changed since.
- **The return of 434 ms** was not traced.
- With 40 processes the nodes' cores are still full for 200 ms after the election. So most of the miss is the CPU time of the backlog, and not one process's garbage collection.
- 900 to 1,200 entries per pause are resent although their verdicts are only late.

## The last runs

`4aaafeb1` with temporary tracing, and with the layout above. It alternated with `97845f1`, which has the same stores but no relays. **The VM's CPUs waited for their host for 4 to 7% of the
time, against under 0.5% above. Every run of this table reached its time limit, so none has an answer check or a figure without a fault.** Times are in ms.

| Event | Goal | Trials | Longest first attempt: fault; return | Median trial | With retries | Above 100 ms | Failed | `97845f1`: trials; longest first attempt; failed |
|---|---|---|---|---|---|---|---|---|
| Rolling restart | 100 | 1 | Nodes 93, relays **209**, stores **2,654** | | 4,980 | 475,696 | **7,891** | Not run |
| Rolling upgrade | 100 | 0 | No trial ended within 110 s | | | | | |
| Killed follower | 100 | 10 | **173**; **212** | 50; 110 | 1,346 | 607 | 0 | No trial ended within 50 s |
| Killed store without a log | 100 | 1 | **141**; **192**. [Ready after 16 s](stream-sources.md#a-killed-store-without-a-log). | | 746 | 420 | 0 | Not reached |
| Killed relay | 100 | 6 | **252**; **252** | 170; 194 | 570 | 3,877 | 0 | |
| Killed leader | 300 | 10 | 284; **370** | 148; 146 | 1,804 | 24,379 | 0 | 3; 342 and 1,004; 629 |
| Paused leader | 600 | 9 | **821**; **700** | 723; 170 | 2,905 | 571,484 | **479** | 2; 1,525 and 573; 934 |

The release's CPUs waited for 0.4% of the time in its run with the leader. One more run of the new code had three stores and no tracing, and passed its check. A follower that was killed 24 s after the load of the
players, [before the first checkpoint](replay.md#the-fifth-release), was ready after **11.0 s**. On four cores a replay of 5,000,000 inserts takes 2.6 to 3.0 s, and uses only 1.3 to 2 cores: one goroutine applies half of the writes,
probably because they are in key order and so fall into few parts.

**The rolling restart overloaded the cluster, and the cause was not found.** It began while the stores restarted. In its worst second, the streams had one source and no backlog, a batch committed in 7 to 46 ms, and
the nodes started transactions 34 to 156 ms late, so their cores were full. The run repeated 283,000 reads, of which 6,000 waited for a batch. It is one trial, so it does not tell a regression since `bc436e33` from the host's noise.

**The return of a killed leader** had no failure in these ten trials. Its 370 ms were not traced, because the trace kept only the worst return, that of a paused leader: the nodes were 59 to 143 ms late for a second there, while a batch
took 11 to 34 ms. On separate machines with 50 stores, one return raised the mean read from 12 to 24 ms for a second of the log's copy. Each of four returns then repeated 1,300 to 2,200 reads, probably because the replica's first answers
come from an empty index of recent writes. On 200 stores the copy of the log ran at about the log's own rate, which explains its 12 s.

These runs have answer checks, which passed. They had 40 nodes and 4,000 tx/s on four cores of a machine with a load average of up to 300, at `ee79bb75`. The longest first attempt without a fault was 110 ms.

| Event, three trials | Longest first attempts | Failed |
|---|---|---|
| Rolling restart | Nodes 120, 116, 249; stores 114, 186, 257 | 0 |
| The same with `97845f1`, without a check | Nodes 222, 274, 109; stores 424, 158, 199 | 0 |
| Rolling upgrade from `97845f1`, on three stores | 81, 95, 110; rollback 65, 136, 60 | 0 |
| Killed follower | 82, 64, 49; return 140, 161, 176 | 0 |
| Killed store without a log | 166, 110, 151; return 132, **1,121**, 292 | 0 |
| Killed leader | 139, 148, 136; return 107, 223, 149 | 0 |
| Paused leader | 502, 522, 591; return 106, 245, 107 | 0 |

## Earlier runs

These precede the last four changes of the first table. The layout has a dedicated log unless the row says otherwise. Times are in ms,
and include the return of the target. The host was not always quiet, which the last column shows. All answer checks passed.

| Event | Goal | Trials | Longest first attempt | Median trial, without the return | With retries | Above 100 ms | Failed | Without a fault: first attempt; with retries; above 100 ms | CPU withheld |
|---|---|---|---|---|---|---|---|---|---|
| Rolling restart, at `f1e70ea4` | 100 | 1 | **210** | | 452 | 781 | 0 | 96; 109; 2 | 0.3% |
| The same on three stores | 100 | 1 | **130** | | 171 | 100 | 0 | 104; 104; 2 | 0.1% |
| Restart of the leader | 100 | 10 | 163 | 44 | 215 | 495 | 0 | 179; 179; 319 | 0.1% |
| Restart of a relay | 100 | 10 | 132 | 56 | 174 | 52 | 0 | The same | 0.1% |
| Killed follower | 100 | 10 | 212 | 82 | 829 | 1,259 | 0 | 331; 678; 7,121 | 2.9% |
| Killed relay | 100 | 10 | 262 | 173 | 1,645 | 7,162 | 0 | The same | 2.9% |
| Killed store without a log, at `f1e70ea4` | 100 | 2 | 66 | 35 | 80 | 0 | 0 | 117; 117; 39 | 0% |
| Killed leader | 300 | 10 | 237 | 143 | 1,666 | 10,089 | 0 | 406; 1,050; 14,479 | 3.8% |
| Paused leader | 600 | 10 | **908** | 751 | 1,683 | 356,256 | 0 | 144; 144; 141 | 2.8% |
| Cut-off leader | 600 | 5 | **720** | 539 | 791 | 146,178 | 0 | 120; 120; 18 | 0% |

The restarts of the leader and of a relay, and the killed leader, had the dropped order of the backlog. One more run of ten pauses, on three stores, met a host that withheld
18% of the CPU. It was overloaded before the first pause, took up to 3,163 ms and had 218,306 failures. That run had 13 changes of the epoch for 10 faults, and the one with the killed leader
25 for 20. Their logs were not kept. A new leader that is not the standby's store would explain that.

## The rolling restart again

The command of the method with `--event rolling-restart` and one trial, `2f9823d2` alternated with `c518834e`. All checks passed, without the scan, and nothing was refused.

| | `2f9823d2` | `c518834e` |
|---|---|---|
| Longest first attempt, ms | 464, 369, 236 | 431, 141, 150 |
| The same without a fault | 591, 311, 132 | 103, 119, 144 |
| Longest with retries | 2,433, 369, 399 | 2,305, 226, 150 |
| Above 100 ms | 74,153, 1,190, 1,506 | 49,360, 235, 54 |
| Still in conflict after 2 s | 85, 0, 0 | 22, 0, 0 |
| CPU withheld, % | 6.4, 1.1, 0.1 | 0.2, 0.0, 0.1 |

So the stall of 2.7 s did not recur, and no regression shows. But the first run of the new code overloaded on a quiet host, after the nodes had restarted, and that is not explained.
