# The history index

## Problem

`seqkv history PREFIX` read the whole log: about 3 hours for a day at 60,000 tx/s. It needed the archive's credentials, and
showed no previous value. The goal is one player's changes in 1 s, from a week of 36 billion commits (15 TB of log), with an
index of at most 15%.

A `trade` takes 423 bytes in the archive, so 15% is 63 bytes, or 10 bytes for each of its 6.5 changes. An object store
answers in about 30 ms, so 1 s allows about 30 serial round trips, and any number of parallel ones.

## What the index is

The figures of the options that were not built are arithmetic.

| Option | Size | One player in a week | Verdict |
|---|---|---|---|
| A Bloom filter of prefixes for each segment | 3%, for one prefix length | 2 million filters | Linear in the archive |
| The same in a tree | 3% for each level | With 2 million players online, the upper filters have nearly everyone who matters | No |
| Hashes of prefixes to versions | 2% for each delimiter | As the chosen one | No ranges, no keys without `/`, and no list of a prefix's keys for a past state |
| A second copy of the log in key order | 100% | One range read per run | Too large |
| Keys in the cluster itself | 6.5 more writes per commit | One scan | Doubles the stores' load, and cannot be rebuilt offline |
| An index inside each segment, and merged ones beside them | Twice the chosen one | As the chosen one | Only saves one small object per second |
| **Sorted (key, version) in tiered runs** | 4% | 2 reads for each of about 40 runs | Chosen |

Pebble's tables were the obvious library. They need a file or a reader that they call serially, for the footer, the index and
the block, and they cannot be rewritten under a reader. One format of frames with a table serves segments, bases and postings.

Eight runs per merge give five merges and about 40 runs for a week. Sixteen would give four merges and 40 to 70 runs.

## Reaching one event

A segment was one zstd frame of 7 MB, so 100 events cost 700 MB. It is now frames of 64 KiB, cut at events inside a batch: a
part of a protobuf message is a valid message, so the bytes are the same, and the table is a skippable frame. `97845f1`
verifies and reads such an archive. Offsets in the index would save a round trip, but an erasure moves them.

## Previous values

| Option | Cost | Verdict |
|---|---|---|
| Record them in the log | Twice the archive, and two reads per write | Only for the ranges of watches that ask |
| **The previous posting of the key, or else the base** | 2 to 4 round trips per page | Chosen |

A page has all changes of its range between its ends, so only the state before it is looked up, and the rest is replayed. That
lookup is also the read of a past state. A range delete is shown as the deletes of the keys that it removed, so that no
library needs another type.

## Size

Each line is one run of `seqkv bench --players 50000` at 3,000 or 5,000 tx/s for 15 or 25 s, in percent of the log with one
frame per segment. The bases are not counted, which would lower them.

| Step | `market` | `inventory` | `trade` |
|---|---|---|---|
| Rows of version and key, with the archive's compressor | 23.7 | 18.2 | 4.1 |
| Huffman coding also for blocks without matches | 16.9 | 17.1 | |
| **Versions, lengths and suffixes in separate frames** | 14.4 | 13.8 | 3.7 |
| The same at zstd's default level, at four times the CPU | 13.9 | 13.8 | |
| What the small frames add to the segments | 1.0 | -0.2 | 0.3 |

With the frames, `documents` has 3.9%, `ranking` 4.1%, `guild` 5.5% and `trade` with idempotency keys 7.2%. I had sized the
index by `trade` alone. `market` has three random IDs of 16 hexadecimal digits in a key, and writes most keys twice, so the
index is a second copy of a large part of its bytes, and **misses the goal at 15.4%**. Long random keys with empty values would
approach 50%. Truncated keys would bound that, but each previous value would then be a search with false positives.

A later run of `market`, at 3,000 tx/s for 25 s with the archiver started after the load, had 4.2 MB of postings for 23.1 MB of log, or
**18.2%**. The difference from the first run was not traced. These are the bytes of one of its runs, with 99,662 postings:

| Variant | Versions | Lengths | Suffixes | Of the log | Time to compress |
|---|---|---|---|---|---|
| As built | 237,094 | 40,797 | 1,071,591 | 18.2% | 20 ms |
| zstd's default level | 237,094 | 36,590 | 1,050,750 | 17.9% | 66 ms |
| Its better level | 237,094 | 36,464 | 1,045,979 | 17.8% | 139 ms |
| That, with versions in planes of bytes and key lengths in two columns | 202,734 | 28,091 | 1,045,979 | 17.2% | |

The suffixes alone are 14.4% of the log, and take 4.1 bits per character, of which a random hexadecimal digit needs 4. So no coding of whole
keys meets the goal in this run, and none of the variants was kept.

## Speed of the indexer

5 million trades on three cores of a busy machine, one run each:

| Step | CPU | Where |
|---|---|---|
| `slices.SortFunc` on keys that alias the segment | 40 s | 21 s in the sort and the encoding, nearly all cache misses |
| Keys copied together, and compared as integers of 7 bytes | 28 s | 9 s in the sort, and 9 s in the merges |

The indexer reads segments back instead of taking them from memory. That costs 3 of those seconds, and gives one path for new
segments and a rebuild, which cannot hold erased keys for long.

On an idle machine, 100 million commits took 116 s and 845 s of CPU with four runs at a time, so a week would take 12 hours. At
180,000 tx/s for 65 s the index was at most 1.5 s behind; that covers the merges of levels 1 and 2, and each further level costs
about as much again, 0.1 cores. One machine could not commit that rate: it reached 137,000 tx/s.

## Where the time of a query goes

[The figures](../docs/internals/history-index.md#cost) are 333 ms for one player at 30 ms per request, of which 25 ms are work.
The rest is nine round trips: the listing, and then a table and a range for each of the runs, the events, the runs again and
the previous values. The limit for this layout is five, with offsets in the index and cached tables. Neither was needed for 1 s.

Wide ranges read far too much, up to 1.6 GB for a page, because the frames of one object are fetched as one range with all
that lies between them, and the previous values of 650 keys touch most segments. Reading all 1,000,000 rows of a past state
took 63 s on three cores for the same reason.

`97845f1` reads the new segments at about 120,000 commits per second on three cores, because its decoder copies its buffer
for each frame. This release did so too for a segment that compresses more than threefold, until it grew the buffer itself.

## Erasure

The fence refuses rows that were read before an erasure. That is not enough for a merge: it reads the fence, then an input that
the erasure has yet to rewrite, and writes its output after the erasure's listing. Aborting merges during an erasure needs a
mark of its end, which a crash omits, and daily erasures would starve the merges of an hour. So the erasure records its ranges,
and the indexer applies them itself.

## The label

It is outside the content hash. A node of `97845f1` drops the unknown field, so with the label inside, a commit through such a
node and its resend through a new one would be `ID_REUSED`, although it has committed. For the same reason a node drops the
label before finalization instead of refusing the commit.

The first test with five stores showed labels in a watch but not in the archive: a store without a replica of the log gets
entries in their reduced form, which had only the writes. In RESP a label is sent only on request, because the released Python
library unpacks exactly four elements.

## Wrong guesses

- I expected the time of `seqkv history ''` not to matter. The rollback recipe parses it, and previous values for all keys are
  far slower than the scan, so they are off by default there.
- A hot key first counted as a wide range, which sent its query to the log. It can be dense in one hour of nine.
