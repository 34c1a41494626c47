# A leader that is short of CPU

## Problem

A leader that was suspended for 70 ms of every 100 kept its role, because its [delay](health.md) is its shortest round trip. On
[separate machines](where-the-time-goes-with-relays.md) a leader with 24% steal time kept it beside followers with 6%, and set everyone's latency.

## The signal

These are four runs at 60,000 tx/s. The leader is in bold, and the delay is one sample at the end of each run.

| Run | Delay, ms | Steal time over steal plus busy time |
|---|---|---|
| 1 | 2.0, **4.2**, 2.3 | 15, **35**, 12% |
| 2 | **2.9**, 4.2, 6.8 | **40**, 21, 44% |
| 3 | 9.4, **5.4**, 6.0 | 58, **29**, 56% |
| 4 | 11.0, **4.5**, 3.6 | 71, **16**, 35% |

| Option | Assessment |
|---|---|
| A smaller margin for the delay than 10 ms | Not built. On those machines the delay grows with the packet rate, so the role itself would cause moves. |
| The leader's median round trip | Not built. It includes the queues of its own load. Reports also come every 100 ms, which is the period of a CPU quota. |
| The cgroup's count of throttled time | Not built. It misses SIGSTOP and a suspended VM. |
| **The lateness of a 20 ms timer, less the process's CPU time beyond the usual, and steal time** | Kept. A process that is late because of its own run queue has used that time. |

On four cores, 24 spinning processes beside the stores left every share at 99 or 100%, and a load of four times the capacity at 98 to 100%.
With 12 spinning processes, an overload, `--nice 0` and 256 MiB per store, the shares were between 65 and 100%.

## The first version oscillated

It had one share over 1 s, and moved the role below 80% of another member's, or below 60% within 30 s of a move. The last case above moved the
role once. On separate machines it moved 2 to 4 times per minute under steady load, at shares such as 52 against 88% and, 15 s later, 35 against 81%.
The wrong guess was that steal time changes within minutes, as its means over whole runs suggest. It comes in bursts of seconds. Half of those moves also
cost a second epoch, because the successor was not the store of the standby.

| Change | Reason |
|---|---|
| The share over 1 s omits what steal time explains, and counts below 60% | It is for a quota, which lasts. |
| Steal time counts only over 20 s, below 80% | A burst of 5 s at 50% moves nothing. |
| A former leader reports at most its share as the leader, for 16 minutes | If the role causes the steal time, each member is tried once. |
| The store of the standby is preferred | One epoch |

With these changes each move took one epoch and 15 ms, but there were still one or two per run, at 61 to 70% against 93 to 99%. All came during or right
after the heaviest load, and one in the answer check, 15 s after a window with 0.5% steal time. The likely cause, which was not confirmed, is the steal time of
waking a machine that is almost idle. Steal time now counts only with one busy core, and only while the last second shows it too.

A leader with steal time alone therefore stays for up to 22 s, not 5. A quota on a machine that also has 30% steal time may take as long.
A throttled leader handed over after 2.87 to 2.95 s in three trials at 2,000 tx/s, with one epoch each.

## At full load

At 400 nodes and 60,000 tx/s, on a host that withheld 10% of the CPU, a throttled leader handed over after 3.1 and **7.0 s**. It cannot carry that load, so 57,382
transactions failed in the two trials, nearly all as refusals, and nodes made 7 fallback lookups. The logs were not kept. Three trials at 11,000 tx/s on four
saturated cores took 3.0 to 3.2 s, with one fallback lookup, and showed two possible causes:

- The share of the throttled leader rose to 53%, because it works more than usual after each suspension. Dividing by the host's share can take that above 60%.
- The followers' median delay reached 12 to 31 ms. Above twice the leader's shortest round trip plus 10 ms, that vetoed the move. The veto now compares
  the shortest round trips of both. That was not measured at full load.

With a dedicated log and no steal time, three trials at that load took 2.8 to 2.9 s, and 987 transactions failed.

## Steal time alone moves nothing

On separate machines at only 6,000 tx/s, the leadership still moved twice in 290 s, at sustained shares of 74 against 96% and 61 against 84%. The leader's
shortest round trip was 2 ms, like the others'. So this was the third threshold that steal time had crossed without a fault, and a fourth would be no safer.

| Option | Assessment |
|---|---|
| Ignore steal time | Not built. A leader whose host gives it a third of its CPU would stay. |
| **Below 60% instead of 80%, and only if the leader's median round trip exceeds twice the other's plus 10 ms** | Kept. Each of the two signals follows load by itself, and a move now needs both. Neither of those moves would have happened, nor those at 61 to 70% above. |

The cost is that a leader with 24% steal time, the case that began this entry, stays again.
