# The archive under faults of its destination

## Problem

b5e2587 trusted its destination. It listed the archive every 10 minutes, never during a base, and never looked for the
marker again. So it was ready after the directory had been moved, or a lifecycle rule had deleted the marker. A request
without a response took the S3 client's 60 s, a listing had no timeout, and the client does not retry a truncated body.
After a restart it listed everything before it archived anything, and the lag gauge stayed 0 meanwhile.
`internal/archive/fault_test.go` has a test for each.

## Noticing a loss

The counts are computed for 2 TB and seven days: 600,000 segments and 1,000,000 parts, or 1,600 pages of a listing.

| Option | Verdict |
|---|---|
| List everything every few seconds | Minutes per listing |
| Read every object | 2 TB per base. It alone finds changed content, and is left to `restore --verify-only`. |
| Probe only the marker | Misses a rule that covers only `base/` or `log/` |
| **Probe the marker, the manifest, the first part and the first segment each second, and list at 2 ms per object** | Chosen. A move removes all four, and a rule removes the oldest first. Another object of a large archive can be missing for 10 minutes plus the listing. |

Listing, bases and deletion were one loop, so the slowest stopped the others. They are now three tasks.

## Restart

The log continues from `head`, whose first record also proves that the destination is this cluster's. That is one GET, and
the time in `head` gives the lag. Two cases needed more:

- `head` can be older than the last segment, and the stores can have dropped the batches between them. So a truncated
  feed first lists the names after its position, and only then counts a gap.
- `head` can be newer than the last segment, if segments were lost. Continuing from the listing had repaired that by
  itself. Now a listing that finds a gap reads those batches again, which also repairs a loss while the archiver runs.

## Timeouts

A limit on the whole call must allow for 16 MiB on a slow link, which is far above the lag limit of 5 s. So the limit is on
the time without progress. Bytes in the socket buffer count as sent, so a fixed limit would never let a slow link finish;
it doubles from 2 s to 32 s instead. A listing continues after its last name. A truncated GET is repeated, not resumed: an
object has about 16 MiB. A response without a length can be truncated without an error, so an object that fails its
checksum is read three times. A directory has no timeouts, because a blocked system call cannot be canceled and each
retry would block another thread. It shows as lag.

## The log after a restart of all stores

Stores knew of a feed only from each other's reports, so after a restart of all they kept 64 MiB.

| Option | Verdict |
|---|---|
| Assume a feed at each start | A cluster without feeds would grow its log to 8 GiB after each restart |
| Store the time of the last feed | Built first for PostgreSQL. An outage longer than the retention still released the log, although no consumer could have connected. |
| **Store a flag, and start the retention anew if it is set** | Chosen: an empty file, or a sequence on PostgreSQL. The previous release ignores both. |

## Versions of `head`

Writing `head` less often would weaken what it reveals, and only slow the growth of a versioned bucket. The archiver
deletes the version that it wrote before instead. A restart, or a repeated PUT, leaves one version behind.
