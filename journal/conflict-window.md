# The conflict window is a log of writes with hash chains

Figures are from `go test ./internal/sequencer/resolver -run '^$' -bench Resolve` on a 32-core AMD EPYC
VM that other jobs were using. The same binary varied by 25% between runs, so only large differences count.

## Problem

Five seconds at 180,000 tx/s of `trade` are 5.8 million writes. A Go map checks 330,000 tx/s and a flat
array of hashes is lossy. The window must also name the conflicting version, answer range reads, and
supply the values that conditions and adds see.

## Options

1. An open-addressed table from a 64-bit hash to a version, and a ring of winners for the values. Expiry
   needs a sweep or two generations, and a collision gives a condition another key's value. Not built.
2. One small table per time slice. A 5 s old read visits 180 tables, so the resolver would be slowest
   during a backlog. Not built.
3. An append-only log of key, value summary and version, and a table of chain heads. A read version
   becomes a log position, so a key that nobody has written since costs one load. Keys are compared, so
   it is exact. Expiry moves one position. The log is also the overlay for prefetched values and the
   cache for hot counters. Chosen: 327 MiB at 180,000 tx/s, mapped outside the Go heap so that the
   collector does not double it.

## `trade`, one thread, decoding included

Thousands of tx/s. The first three runs ran all variants side by side; the fourth ran each alone.

| Variant | Runs | Kept |
|---|---|---|
| First version | 735, 772, 860; 793 | |
| Keys decoded with constant-size copies | 791, 920, 1,068; 867 | yes; back to back it was 911 against 1,098 |
| That, without loading the buckets of 32 entries ahead | 873, 890, 1,017; 800 | loading kept, gain within noise |
| That, without huge pages | 819, 833, 1,083; 825 | huge pages kept, gain within noise |
| That, with a 512 KiB filter of recent writes before the table | 951, 1,002, 1,015; 751 | no, gain within noise |
| That, with loads of the next lines of the log | 764, 806, 1,047; 1,033 | no, gain within noise |

The guess was that cache misses in the table would dominate. They were 12% of the first profile; decoding
was 36% and appending to the log 18%. Read versions that are 3 s old gave 491,000 tx/s in the first
version, against 660,000 for fresh ones in the same run.

## Range reads

Writes are grouped by age into tiers of runs, and a run is sorted once searches have cost as much as sorting
it. A workload without ranges sorts nothing. That was not enough: an old read searches many runs with a
cache miss at most steps, and 33,000 tx/s is below the offered 60,000, so a backlog would never drain.

The resolver now learns from the reads which prefixes are scanned (for example "up to the second slash") and
keeps the last write under each. Sorted runs remain for other ranges and for range deletes.

| `inventory` | Sorted runs | With the prefix index |
|---|---|---|
| Read version 10 ms old | 346,000 tx/s | 590,000 to 792,000 tx/s |
| Read version 3 s old | 33,000 tx/s | 568,000 tx/s |

Transactions of 100, 1,000 and 10,000 mixed operations, a fifth of them range deletes, took 3.9, 3.0 and
2.8 µs per operation. Blind puts ran at 8.4 million keys per second with the window at its 512 MiB limit.

## Duplicate IDs

A set with one floor has a flaw: evicting one ID that is dated five minutes ahead sends every ID to the store
for five minutes. Each cache-line bucket instead keeps its eight highest (timestamp, hash) tags, which gives
each bucket its own floor and needs no expiry. It takes 16 MiB. In two runs of 1.1 million entries at
overload, 0 and 5 batches needed a lookup.

## A successor without a window

After holder and standby fail together, the successor's window starts at the last version, and the
transactions that read before the last batch conflict as too old.

| Option | Result |
|---|---|
| Extend the window backward while deciding entries | Not built. The window is an append-only log, so it needs a second window and a merge, and the queued entries would be decided before it helped. |
| Derive the state before the last batches, and replay them with the standby's code before deciding | Kept. The existing 200 ms limit on catching up bounds it. |

Five kills of both processes under 400 closed-loop clients at about 48,000 single-key transactions per
second, until 400 further verdicts had arrived:

| | Conflicts as too old | Time |
|---|---|---|
| Empty window | 7 to 349 | 31 to 34 ms |
| Replay of up to 16,384 entries | 0 | 43 to 57 ms |

So it trades about 15 ms of a rare failover for the retries. It matters most to clients of `Commit`,
which get the conflict themselves.
