# Cluster time in the bundled store

## Problem

The 4 s queue limit compares a partition leader's stamp with the sequencer's clock, and outcome
retention compares ID timestamps with it. A wall clock that jumps on any machine must affect neither.

## Options

| Option | Result |
|---|---|
| The leader's wall clock, made monotonic | One leader with a clock a week ahead moves cluster time for good. |
| Followers track the stamps of their own leader | With several partitions the groups drift apart: 50 ppm is 4.3 s a day, which is the whole queue limit. |
| Slew toward the wall clock | Cluster time could then run faster than elapsed time, which the retention rule forbids. |
| **Each store adopts the highest time in any peer's report** | All follow the fastest monotonic clock, within the network delay. A delayed report can only be too low. A paused VM catches up at its next report. |

The wall clock seeds the time only if no store has a running clock. The leader of partition 0 first
waits for reports from all its replicas, or for 1 s, so that a restarted leader does not mistake a
slow connection for a restart of the whole cluster.

## What it costs

A restart of all stores takes the later of the wall clock and the log. The fault tests found both
directions. With a wall clock ahead, queued transactions are aborted early, which is allowed and
final. With one behind, cluster time resumes from the log and is behind the nodes that kept running;
they aborted every commit until they were changed to accept that backward step.
