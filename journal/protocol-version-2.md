# Protocol version 2

## Problem

The upgrade machinery needed a real format change to prove it, on the wire and in storage.

## Options

| Change | Gain | Exercises |
|---|---|---|
| Drop the content hash from verdicts | 16 of 62 bytes | Rejected: the hash must be compared for each waiter |
| One frame per node and batch, with versions and times as differences | 62 bytes per commit become 62, 42 and 36 with 1, 4 and 32 verdicts per frame | Negotiation per link |
| The winner's ID in a conflict | Support staff can see which trade won. Costs 16 bytes per conflict, and 16 per commit in the conflict window. | The cluster version, because outcomes are stored |

Both of the last two were built. With 400 nodes a frame has about one verdict, so packing gains nothing
there; it does with few busy nodes.

## Why the winner's ID waits for the finalize

Sending it to new nodes at once would make one outcome differ by the node that reports it, and by push
against lookup. So the sequencer records it only from cluster version 2, when no old process can connect
any more. Outcomes decided earlier never get one.

## Unparseable verdicts

They are injected with a build overlay (`scripts/build-unparseable.sh`), so the product has no switch
for it. The IDs come from the envelope, and one goroutine looks up all that have accumulated in one read.

## The upgrade at 60,000 tx/s misses its target

The target was a p99 within 1.2 times the steady one and no stall over 100 ms. Three runs had stalls of
0.4 to 3.3 s, and the run on the quietest host was among the worst
([figures](figures.md#rolling-upgrade)). The cause is not established. The previous release
(`6b0aee4`) predates `424dcf1`, so its stores become ready with a cold cache and its nodes return to
such a store at once. In a restart without a version change, that gave a stall of 937 ms, and the fix 147 ms.
With 40 nodes at 2,000 tx/s, an upgrade and rollback stalled for 35 ms.
