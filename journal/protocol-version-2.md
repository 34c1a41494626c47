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
