# Cluster time in the bundled store

## Problem

The 4 s queue limit compares a partition leader's stamp with the sequencer's clock, and outcome
retention compares ID timestamps with it. A wall clock that jumps on any machine must affect neither.

## Options

| Option | Result |
|---|---|
| The leader's wall clock, made monotonic | One leader with a clock a week ahead moves cluster time for good. |
| Followers track the stamps of their own leader | With several partitions the groups drift apart: 50 ppm is 4.3 s a day, which is the whole queue limit. |
| Slew toward the wall clock in both directions | Cluster time could then run faster than elapsed time, and one wall clock that is ahead would pull all stores along. |
| **Each store adopts the highest time in any peer's report** | All follow the fastest monotonic clock, within the network delay. A delayed report can only be too low. A paused VM catches up at its next report. |

The wall clock seeds the time only if no store has a running clock. The leader of partition 0 first
waits for reports from all its replicas, or for 1 s, so that a restarted leader does not mistake a
slow connection for a restart of the whole cluster.

## What it costs

A restart of all stores takes the later of the wall clock and the log. The fault tests found both
directions. With a wall clock ahead, queued transactions are aborted early, which is allowed and
final. With one behind, cluster time resumes from the log and is behind the nodes that kept running;
they aborted every commit until they were changed to accept that backward step.

## A wall clock that was wrong

A clock that was ahead at the first start stayed in cluster time for good, with the status "healthy".

| Option | Result |
|---|---|
| An operator command that steps the time back | The horizon is stored and cannot go back, so after a step of more than the retention every new ID would be expired. Not built. |
| A vote of the wall clocks in the reports | Corrects both directions, but needs new fields in two backends and a rule for mixed versions. Not built. |
| **Each store slows its own clock by 10% while it is ahead of its wall clock** | Stores follow the clock that is furthest ahead, so cluster time slows only if all wall clocks agree. It needs no message, and a store of the first release simply prevents it. |

Slowing alone would lose time for good if all wall clocks were behind for a while. So a clock remembers
where it would be without slowing, and may return there at 10%, but never pass it. In the simulated
test an error of one hour is gone after ten. Time that is behind is corrected by the restart of all
stores, which existed. Both backends had their own clock; `clustertime` replaces both.

The fault tests then found a key that expired 0.6 s early. Cluster time was 3 s ahead of all wall clocks but
one. That store was cut off for 8 s, the others slowed down meanwhile, and at its return they stepped forward by a
tenth of the partition. A clock is now corrected only while every store is live, and by at most 100 ms per
comparison. Two cases can still step: a gateway that returns after more than 10 minutes without a restart, and a
store that makes up for lost time while it receives but cannot send. Deadlines no longer follow such steps
([expiry](expiry.md#clocks)). [Both were run](bugs/returning-gateway-steps-cluster-time.md).

## A horizon that never caught up

The horizon moved by at most the elapsed time, and its target moves at the same speed. So every lag was
permanent: a lowered retention, each outage and failover, and a jump of a year, which meant a year
without expiry.

| Option | Result |
|---|---|
| Store the retention with the horizon, and move by the difference | Immediate, but a new stored field, and it leaves the lag of jumps and outages. One store with a mistyped flag would expire IDs in flight at once. |
| Move at twice the elapsed time while behind | After a jump, outcomes would be kept for half the retention. |
| **Also allow the cluster time that was read one retention of monotonic time ago** | Every outcome that expires has been kept for the retention, whatever the clock did. No format changes. |

The horizon can now move faster than elapsed time in one batch; what holds is that no outcome is kept
for less than the retention. The cost is the delay of one retention, which starts again with each new
sequencer. The first test also showed that a clock that starts in 1970 left the horizon at zero, the
value for "no batch yet", so a later correction would have expired every outcome at once.
