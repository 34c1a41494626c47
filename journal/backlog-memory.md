# The memory of a backlog

## Problem

`TestBacklogOutlastsLease` lost its epoch in 4 of 46 runs on two cores with the sequencer on a store. It commits 20,000
transactions with six read keys of 1 kB each, which prefix compression encodes in 1 kB. The stores have `--memory 256MiB`.

The leader's live heap exceeded the runtime's memory limit in every run, also in those that passed. The garbage collector
then runs without a pause, on the cores that the other stores and the clients need too. A heap profile at 87 MiB had:

| Holder | MiB | Cause |
|---|---|---|
| The sequencer's decoded entries | 28 | Within its limits, which are 8 MiB drained and 8 batches of 2 MiB. The budget gave it 8 MiB of heap. |
| The changes that storage applies | 24 | Read keys, which apply never uses. A group of batches was limited by its encoded bytes. |
| Proposed records | 14 | Within their limit |
| Summaries for the sequencer | 11 | 4 MiB were needed. Each entry retained the buffer in which it was written, and that grew several times. |

The first guess was that the sequencer's limits count encoded bytes. They count decoded keys too; the limit that did not was
that of apply.

## Changes

- Apply decodes only writes, and a group of batches ends at 4 MiB of decoded writes. Long written keys with a shared prefix
  could make one group take 256 batches of 2 MiB.
- The summaries of a chunk are copied to a buffer of their size. With long values they retained half the size of the values.
- The sequencer's heap is at least the 40 MiB of its buffers, which come out of the backend's budget. That changes nothing
  from `--memory 1280MiB` up. At 256 MiB the row cache shrinks from 112 to 96 MiB.

The figures are the leader's minimum, median and maximum over whole runs on two cores of a shared AMD EPYC VM.

| Build | Runs | Failed | Memory limit | Peak live heap, MiB | GC cycles | GC CPU, s |
|---|---|---|---|---|---|---|
| Before | 25 | 0 | 79 MiB | 82, 92, 108 | 253, 429, 812 | 2.8, 4.4, 7.6 |
| The first two changes | 6 | 0 | 79 MiB | 61, 62, 72 | 23, 27, 136 | 0.3, 0.4, 1.7 |
| All three | 170 | 1 | 96 MiB | 62, 68, 77 | 7, 13, 31 | 0.1, 0.2, 0.5 |

The epoch change itself did not recur in those 25 runs, so the cycles are the measure. The first two changes were not
measured apart; `TestChangesRetainNoReadKeys` and `TestSummariesRetainOnlyTheirBytes` show each by itself.

| Rejected option | Reason |
|---|---|
| A smaller drain buffer in a small store | A standby must buffer the entries of a whole batch, whatever the holder's memory. |
| Fewer batches in flight in a small store | The backlog would drain more slowly, and entries that wait 4 s are aborted. |
| Raising the memory limit with the live heap | `--memory` would no longer be a bound. |

## The remaining failure

The run that failed had 17 cycles, and all links had stalled for over 2 s. The cause is the test process, which ran the proxies
of all links beside its 20,000 goroutines. A proxy waited in the same run queue as they, and a commit takes about 100 µs there,
with no cost that grows with the backlog. So the length of the stall depended on the CPU that the process got, and a stall that
outlasts the lease rightly ends the epoch.

The proxies of this test now have a process of their own. It stalls all links for 500 ms at the first verdict, because the
accidental stalls had found [a real fault](failure-detection.md). Both forms ran in turn, on two cores at load averages of 130 to 200:

| Proxies | Runs | Epoch changes |
|---|---|---|
| In the test process | 8 | 7 |
| In their own | 6 | 0 |

Two of those six still failed, because calls in the starved test process took up to 8.9 s against the checker's 8 s.

## Not covered

The budget has the drain buffer of one partition, and each replica keeps up to 16 MiB of decompressed records whatever
`--memory` is. The sequencer counts 32 bytes plus the keys for an operation, and a decoded mutation takes about 130.
