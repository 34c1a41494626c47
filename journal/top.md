# The busiest keys and the slowest stage

## Problem

A hot 250 KB value raised p99 and appeared nowhere. The only per-key figure was the count of conflicts, which the sequencer
kept in its serial stage, and such a key need not conflict.

## Where to count

| Place | Result |
|---|---|
| The sequencer | Sees no reads, gets digests instead of long values, and is the serial stage. |
| Nodes | They do not listen, so hundreds of them would have to push reports, and older ones would be missing. |
| Storage | Needs one implementation per backend, and counts each write once per copy. |
| The store's server | Chosen. Each read, entry and verdict passes through exactly one, already decoded, with either backend and any layout. |

`seqkv top` makes its node ask every store. The status must stay fast while a store is down, so its hot keys travel in the
replies to the sequencer's announcements instead, like the versions of nodes.

## How to count

Only the design below was built. A sketch of heavy hitters needs a hash and an update per key, per prefix and per measure on
the request path, and fixes the prefixes in advance. A fixed sampling rate is either too costly under load or blind when idle.

Each store keeps raw samples instead, 4,096 per 15 s for reads and for writes and 512 for conflicts, and aggregates them only for a
report. An access is sampled in proportion to 1 KiB plus its value, so a large value is seen even if it is rare. A period begins
by taking everything, and halves the probability whenever it is full, so low rates are exact and no controller is needed. One
random number decides for a whole request, and most requests end there. A key with fewer than five inexact samples is omitted,
because at 300,000 reads per second one sample stands for about 100 per second.

Stages are differences of Prometheus histograms. The slowest process of each stage is reported, not a merged quantile, since that
also says where to look. Metrics have only the rate of the busiest key, because the monitor token must see no key.

## Losing attempts

A write was counted when its entry passed, so a contended key showed 6,131 writes per second where 34 committed. Its samples now share a flag that the verdict sets.
Holding the samples back until then would have needed a second bound, because the probability falls only as samples are added. Each verdict costs one lookup in a small map.

## Cost

One run each of `seqkv bench --players 200000 --duration 32s --profile-dir`, three stores, on 20 cores of a machine whose other
work kept its load average near 60. The shares are of the stores' CPU profiles.

| Load | Package `activity` | With all histograms, also the earlier ones |
|---|---|---|
| `trade` at 60,000 tx/s | 0.40% | 0.65% |
| `mixed` at 2,000 tx/s through `Dial`, with one `seqkv top` | 0.24% | 0.58% |

`BenchmarkTransaction` takes 91 to 97 ns for a read and a commit of 12 keys. `seqkv top` took 67 ms.

## The monitor token

The audit of status and metrics found no key in a metric's label. Besides the hot keys, four status texts had the first key of
a shard or of a lost range, and three of them also reached `/readyz`, which needs no token. They give an index or a count now.
Redacting texts in the node would have left `/readyz` as it was. `NewTransactionID` is allowed because `Dial` calls it.
