# The write and read path of the replicated log

## Problem

Each transaction waits for two Raft commits and one read index, so their latency is most of the
median at low load. At peak the log carries up to 200 MB/s.

All figures are from three replicas in one process on a 32-core VM with one virtual disk
(`BenchmarkCommit`, `BenchmarkReadIndex`), three alternating runs each. Other work was running on
the machine, so differences under about 0.1 ms are weak evidence.

## Roofline

An overwrite of 1 KiB with fdatasync takes 0.15 ms alone, and 0.26 ms when three writers share the
disk. A loopback round trip between goroutines takes 0.07 ms. One commit therefore cannot be faster
than about 0.33 ms here. Measured p50: 0.51 to 0.56 ms. On tmpfs, which leaves only the network, the
code and three goroutine wake-ups, it is 0.15 to 0.17 ms.

## Design

- The log in memory is authoritative and the files trail it. Raft is told at once that entries are
  stored and applied; only acknowledgements and votes wait for the sync. So a replica applies a
  committed entry before its own sync ends, and a leader with a stalled disk keeps committing on its
  followers' syncs. That is safe only because every start recovers from peers.
- No event loop. The proposing or receiving goroutine runs the state machine under a mutex and
  writes to the sockets itself.
- Raft reads old entries synchronously to catch a follower up. It gets placeholders of the right
  size instead, and the link's goroutine reads the disk outside the mutex.
- Snapshots are records in the log and segments are ordered by their headers, so the write path has
  no rename and no directory sync.

## Each change by itself

| Change | Without | With |
|---|---|---|
| Overwrite zero-filled or recycled files (commit p50) | 0.60, 0.47, 0.63 ms | 0.54, 0.51, 0.56 ms |
| No reply to an append that only announces the commit index (commit p50) | 0.49, 0.41, 0.47 ms | 0.54, 0.51, 0.56 ms |
| A follower's request counts toward the read quorum (mean read index) | 169, 166, 161 µs | 73, 75, 71 µs |

Two guesses were wrong. Overwriting was expected to save 0.25 ms or more, as it does for a single
writer. With three writers on one file system it is within the noise, probably because growing files
share a journal commit. It stays for stores that have a disk to themselves. Zero-filling is capped at
25 MiB/s, so a log that grows faster appends to new files until truncation supplies recycled ones.

Dropping the replies to commit announcements removes two of eight messages per entry, and was
expected to be neutral or faster. It was 0.05 to 0.1 ms slower in all three runs. The likely cause is
that the extra messages keep the threads of this one process from sleeping. It stays because system
calls dominate the log's CPU time under load.

The argument for the one-round-trip read is at the top of `reads.go`. With 512 concurrent callers
sharing rounds, one replica answered 430,000 read indexes per second.

## In the whole system

With `trade` at 60,000 tx/s on 16 nodes, the leader's profile had 12% in stepping Raft and sending,
and 5% in writing and syncing. The library's copy of each proposal (`appendEntry`) was 1.3%, so it
was left alone.

## Timings of the first release

Three replicas in one process on a 32-core AMD EPYC VM, with loopback sockets and one shared virtual disk, from `go test ./internal/store/bundled/consensus -run '^$' -bench .`.

| Operation | p50 | p99 |
|---|---|---|
| Commit of one 1 KiB entry at a time | 0.57 ms | 1.1 ms |
| Commit of 40 KiB entries, 16 in flight (310 MB/s) | 2.1 ms | 4.1 ms |
| Leadership transfer, until the next commit | 3.5 ms | 4.3 ms |
| Leader stops, until the next commit | 2.7 ms | 27 ms |
| Restart until the replica votes, 1 MiB of log | 7 ms | 16 ms |
| The same with 512 MiB of log in the page cache, all of which is verified | 73 ms | 180 ms |
