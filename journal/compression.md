# Compression of entries

## Problem

Every byte of a value crosses the link to the queue leader, two links to its followers and three logs.
`documents` writes 3 KiB per transaction, which is 540 MB/s of log at 60,000 tx/s when the three logs share a
disk. On networked machines, bytes between stores raise the round trip.

## Codec

One thread, best of five passes over 4,096 entries, in blocks of 1, 8 and 64 entries. The JSON was item lists
with random IDs and numbers. Times are per entry.

| Data | Codec | Size: 1, 8, 64 entries | Compress, µs | Expand, µs |
|---|---|---|---|---|
| `trade`, 830 B | S2 | 0.62, 0.54, 0.52 | 1.2, 0.7, 0.9 | 0.3, 0.2, 0.3 |
| | S2 better | 0.63, 0.57, 0.53 | 2.1, 1.5, 2.8 | 0.3, 0.3, 0.4 |
| | zstd fastest | 0.63, 0.52, 0.48 | 17.6, 6.8, 5.2 | 0.8, 0.5, 0.5 |
| JSON, 3,231 B | S2 | 0.40, 0.33, 0.31 | 4.1, 3.9, 3.4 | 1.4, 1.6, 1.2 |
| | S2 better | 0.39, 0.32, 0.29 | 5.4, 6.9, 6.5 | 1.3, 1.5, 1.5 |
| | zstd fastest | 0.26, 0.20, 0.19 | 24.1, 15.0, 12.0 | 9.8, 4.1, 2.7 |
| Random, 8,141 B | S2 | 1.00 | 3.3, 2.6, 1.5 | Not stored |
| | zstd fastest | 1.00 | 4.8, 2.3, 1.6 | Not stored |

S2 at its default level is the choice. A `trade` costs about 1 µs to compress and 0.3 µs on each of three replicas,
against 160 to 340 µs in all. zstd would save a further 40% of JSON's bytes for four to six times the CPU, and a
full block of 256 KiB would hold the receive loop for 1 ms. It gains next to nothing on `trade`. "Better" gains
nothing on either.

An attempt on random bytes costs 0.2 to 0.4 µs per KiB, so there is no sampling before it. A block that does not
shrink by an eighth is stored as it is.

In a running cluster at 5,000 tx/s, where most blocks have one entry, the records shrank to 0.61 (`trade`), 0.48
(`documents`) and 0.88 (`blobs`). The effect on latency and throughput at 60,000 tx/s has not been measured.

## Where

- The enqueuer compresses, because that is where entries are first batched. A node has about one entry per write,
  and its store must decode each entry to validate it.
- A follower does not expand a record when it applies it: the count and the expanded size are in the header. The
  first reader does, and 16 MiB of expanded records per replica serve the others. The leader keeps the result of
  its validation.
- Filtered entry streams and the results of shard reads have the same values, but are built for one receiver. They
  are compressed per frame, from 1 KiB. Summaries are digests and stay as they are.
