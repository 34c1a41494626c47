# The serial stage

## Problem

The target is 3 µs per entry with any mix of point reads, ranges and adds and up to 30% conflicts. A cluster needed 4.6 µs without contention, and 28 µs with range reads and conflicts. `BenchmarkResolve` showed 1 µs, because it has no retries, decodes on the same core, and leaves out the calls to the store.

`BenchmarkSerialStage` times `Machine.Step` with clients that retry, 60 entries per batch, and decoding on another thread. Its first version let callers retry without end: the hottest player's retries then made 64 to 91% of all entries conflicts. They now stop after 8 attempts.

## Roofline

The stage is bound by cache misses, not by instructions. A `trade` entry touches about 48 lines that are not in its core's cache: 13 hash buckets, one bucket of IDs, about 28 lines that the decoder's core wrote, and 6 of the log. At an estimated 120 ns each that is 5.8 µs in sequence and 0.6 µs with ten in flight. Its instructions take about 0.9 µs (`BenchmarkResolve`). So the floor is 1 to 1.5 µs, and each miss that depends on the one before adds a tenth to it. The VM has no hardware counters, so these are counts from the code and not measurements.

## Changes

Nanoseconds per entry at 60,000 entries per second, as the median and range of three alternating runs (five in series 3) on a 32-core AMD EPYC VM. Five cases ran side by side. The cases with conflicts have 28 to 29%. The same binary varied by up to 40% between series, so only rows of one series compare.

| Series | Code | `points` | With conflicts | `game` | With conflicts | `mixed` with conflicts |
|---|---|---|---|---|---|---|
| 1 | Before | 1,708 (1,522-1,714) | 3,794 (3,232-4,061) | 3,197 (3,115-3,419) | 6,454 (6,151-6,732) | 11,018 (9,294-12,012) |
| 1 | Indexed reservations | 1,476 (1,451-1,694) | 2,883 (2,306-3,009) | 3,631 (3,497-3,796) | 3,925 (3,625-4,266) | 6,883 (6,661-7,661) |
| 2 | The same | 1,896 (1,786-2,055) | 3,639 (2,603-3,672) | 3,754 (3,609-4,225) | 4,078 (3,989-4,680) | 7,161 (6,255-8,606) |
| 2 | Prefix chains | 1,552 (1,516-1,733) | 3,010 (2,527-3,324) | 2,977 (2,655-3,220) | 3,812 (3,388-4,399) | 5,254 (4,762-6,051) |
| 2 | Operands in groups | 1,526 (1,458-1,872) | 2,721 (2,550-2,830) | 1,801 (1,712-2,051) | 3,540 (3,468-3,616) | 5,372 (4,853-5,656) |
| 2 | A reservation in one page | 1,734 (1,628-1,883) | 2,522 (2,391-2,754) | 2,036 (2,002-2,161) | 3,290 (3,174-3,562) | 4,587 (4,068-5,125) |
| 2 | Decoded mutations in groups, not kept | 1,672 (1,671-1,689) | 2,570 (2,037-3,067) | 1,955 (1,564-2,163) | 4,290 (3,013-4,434) | 4,935 (3,834-5,469) |
| 3 | A reservation in one page | 1,510 (1,333-1,768) | 2,195 (1,972-3,210) | 1,737 (1,646-2,598) | 3,282 (2,775-4,247) | 4,361 (4,243-5,424) |
| 3 | Inline key prefixes | 1,467 (1,315-1,746) | 2,410 (2,123-2,922) | 1,872 (1,688-2,165) | 3,216 (3,134-3,662) | 4,342 (3,890-4,953) |
| 3 | Cut after the stem | 1,454 (1,427-1,662) | 2,253 (2,212-3,164) | 1,796 (1,700-2,128) | 3,196 (2,851-4,061) | 4,005 (3,798-4,290) |

The rows "Prefix chains" and "Operands in groups" are the code at the end of series 2 with the later changes switched off, so their reservations allocate their keys anew for each loss.

The guess was that the last two changes would gain a fifth, because their functions had that share of the profile. Each is within the noise, and together they gain 8% on `mixed`. Probably the cache misses of those functions moved to the next one that touches the same keys.

At 300,000 entries per second a batch has 300, and the last row takes 2,652 (2,140-3,240) for `game` and 3,209 (3,023-4,339) for `mixed`, both with conflicts.

| Change | What it does |
|---|---|
| Indexed reservations | Hash chains for signatures, writes and exclusive reads; sorted arrays for ranges; one array of timers in place of a visit to each reservation; signatures computed while decoding. Each search stops after 256 rejected elements, so no entry can make it long. |
| Prefix chains | The prefix index stored each prefix as a record, and a lookup walked old records. It now links window positions, and stops at the read version. A range that is no whole prefix, such as neighbors in a ranking, walks its chain and votes for a longer prefix, where it used to make the window sort every write. |
| Operands in groups | The chains of all adds of a batch are loaded level by level. A committed add is not cached, and an add that no earlier mutation of its transaction can affect copies nothing. |
| A reservation in one page | Slabs with inline keys, in place of five allocations. |
| Inline key prefixes | Searches by range compare 16 bytes in the array. The sorted writes have no pointers, and are merged once per batch. |
| Cut after the stem | A prefix rule skips the bytes that all its keys share. |
| Stages for commits and verdicts | In a profile of a store, `Log.Commit` took half of the holder's serial stage, because the leader checks each add and runs Raft in the caller's goroutine. Commits and the writes of verdicts now each have a goroutine. The benchmark has neither call. |

## Two further designs

A loss touches about 35 more lines, in its reservation and the indexes, and most of those misses depend on the one before. By the same estimate, 28% conflicts add 1.2 µs, so the floor with conflicts is about 2.5 µs.

The first design removes work from the reservations: a bitmap answers lookups in empty slots, waiters and exclusive reads need no allocation, and the sorted writes are filtered and merged in one pass. The second moves work to the decoder's core: it cuts and hashes prefixes by the rules that the last step published. The serial stage did that twice per key, and now only after the rules have changed.

The machine had a load average of 160 to 260, which doubles every figure. They are nanoseconds of the thread's CPU time per entry, as median and range of alternating runs: six on one pinned core, and three on any of 16.

| Code | `game` with conflicts, one core | 16 cores | `mixed` with conflicts, one core | 16 cores |
|---|---|---|---|---|
| Before | 5,806 (5,476-6,997) | 7,484 (6,811-8,022) | 8,185 (7,580-9,016) | 10,008 (8,940-10,201) |
| Less work in reservations | 5,384 (4,625-5,863) | 7,156 (5,378-7,223) | 7,544 (6,371-9,111) | 8,581 (8,575-9,208) |
| That, and prefixes in the decoder | 5,418 (4,875-6,276) | 6,756 (6,545-7,209) | 7,373 (6,271-8,701) | 7,760 (6,582-8,055) |

Together they gain 7 to 22% at the median. Most ranges overlap, and one further pair of profiled runs differed by only 2%. The guess was a fifth. In those profiles the prefixes fell from 14% of the stage to 8%, and the reservations kept their third: once more the misses moved to the next function that touches the same lines.

## In a cluster

`seqkv bench --workload guild --players 300000 --nodes 16 --rate 60000 --duration 8s --profile-dir D` on the same kind of VM, four alternating runs. It has 1.4 to 2% conflicts and about 60 entries per batch.

| Commits and verdicts | Holder's goroutine, CPU µs per entry | Busy seconds of holder and standby | p50 ms | Stores, CPU µs per transaction |
|---|---|---|---|---|
| In the serial stage | 7.2 (6.9-7.5) | 5.77 (5.32-5.81) | 7.0 (6.9-9.8) | 184 (171-185) |
| In their own stages | 4.3 (4.2-4.4) | 2.45 (2.44-2.76) | 7.0 (6.9-8.6) | 184 (179-184) |

The first figure is from the profile, and includes the goroutine's waits and wake-ups. `Resolve` is 2.4 to 3.0 µs of it. The two new stages together take 3.4 µs.

## What is missed

The target is met for point reads with conflicts, and for ranges and adds without them. With both it was missed by up to a third at 60 entries per batch, and in the cluster by 1.3 µs, which the two further designs probably do not make up. The profile is now flat: the group loads are 18% and the reservations about a third, and no function has more than 7% by itself. The next step would be a decoded entry in one block of a few lines, since most of its 28 lines are the 120 bytes of each mutation and the headers of slices.

## Not built

- Resolving on several cores by key range. A transaction spans ranges, and each deferral depends on the losers before it.
- Finishing the reservations of a batch on another core. It is a fifth of the stage, but the next batch needs the result, so a saturated sequencer would wait for it.
- Building the write filter on another core. It is 2 to 3% of the stage.
- A B-tree for the writes of active reservations. It pays a search for each insertion and removal, also in workloads without ranges.
