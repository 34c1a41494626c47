# Catch-up of a returning store

## Problem

A store that returned after 60 s at 13 MB/s of writes took 32 s until it voted, with one fetch of 512 KiB
per round trip. If its source failed meanwhile, it needed a new answer from that source, and the cluster
stopped. Larger bursts had been tried before: at 1 GB/s on loopback they slowed every node
([restarts.md](restarts.md#store-restarts)).

## Overlapping fetches

A fetch names the entry after which it starts, which the receiver learns only from the previous reply. So
each reply now lists the starts of the next 64 fetches. A source of the first release lists none, and gets
one fetch at a time.

The window follows TCP Vegas: it grows while a fetch takes at most 1.25 times as long as with a window of
one, and shrinks above 1.6 times. A fixed rate would need a flag per deployment. Pacing by timer would send
10 ms of data at once, because that is the replica's tick.

`TestCopyFillsTheLinkWithoutQueueing`, in simulated time. The queue is the longest wait of a commit behind
the copy, on the source's link. The rows with 128 KiB also have syncs of up to 5 ms instead of 1 ms.

| Link, round trip | 512 KiB fetches: share of the link | Queue | 128 KiB fetches (chosen) | Queue |
|---|---|---|---|---|
| 30 MB/s, 1 ms | 92 to 96% in these four rows | 33 ms | 85 to 92% in these four rows | 8.6 ms |
| 125 MB/s, 14 ms | | 14 ms | | 5.6 ms |
| 125 MB/s, 1 ms | | 7.9 ms | | 2.1 ms |
| 600 MB/s, 3 ms | | 2.8 ms | | 2.1 ms |

## On a real link

`seqkv bench --nodes 12 --rate 4000 --players 100000 --link-mbit 300 --event kill-store-follower
--event-duration 30s`, on a heavily loaded machine, had a p99 of 340 ms during the copy, against 24 ms before
it. The queue built up in the last second of three. The latency of a fetch had been derived from the rate of
replies, so a wait for the local disk passed for a long round trip and opened the window. That explanation
fits the timeline, and `TestCopyDoesNotQueueAfterSlowSyncs` shows the effect, but with a queue of only 21 ms
against 12 ms now. The window now counts only the time in flight, and shrinks in one step. The same command
then gave 70 ms against 38 ms (one run each). So the copy still raises p99 on a slow link with a deep buffer.

After 60 s at 13 MB/s of writes (14,500 tx/s) on links of 1 Gbit/s, three copies of about 520 MB ran at 81, 80 and
92 MB/s, by the counters of the returning store's interface. That is 64 to 73% of the link. The source is the leader,
because its log is the longest, and its link also carries the appends and the reads of half of the nodes. In one more
run, at 10,000 tx/s, its pings became so slow that the leadership moved. Copying from a follower until the last records would spare
it, and was not built.

## Loss of the source

The answers of the peers prove one thing: the log must reach a certain position. The replica now keeps
that position. If its source fails, it continues from any peer that has reached it, without a new round of
answers. `TestCopyDoesNotResumeFromShorterLog` loses commits when any peer is accepted.

Commits still stop from the loss of the leader until the copy is complete, because a replica cannot
acknowledge an entry before it has the earlier ones.
