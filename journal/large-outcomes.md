# Large outcomes in one read

## Problem

An outcome with many failed conditions is as large as its transaction. A small entry that reuses its ID
makes the sequencer fetch it. `TestLargeOutcomesInOneBatch` queues 68 such entries with outcomes of 1 MB.
On the three-store, the sharded and the PostgreSQL layout they had no verdict for 45 s. Storage refuses
a read above 32 MiB, and the other two paths had no limit below the frame's 64 MiB. Every successor cut
the same batch, so no other entry could be decided either.

## Steps

| Change | Result |
|---|---|
| All backends refuse more than 32 MiB of outcomes, and the client halves the request until it fits. Fixed small requests were not built: a safe size is 8 IDs, and a cold sequencer looks up thousands. | Still no commit in 45 s |
| The link timeout grows fourfold after each move away from a link that was only late. A heartbeat waits behind a large reply, so the node had reason to move and ask again. | Still no commit in 45 s |
| The prefetch asks for each ID once. Resends had multiplied the bytes. | Passed. A read of 33 MB took 0.8 to 2.3 s on a loaded machine, with the timeout at its limit of 500 ms. |
| A successor whose predecessor committed nothing starts with batches of one entry, and doubles that. | A prefetch that outlasts the lease no longer repeats forever (`TestBatchWhosePrefetchOutlastsTheLeaseIsSplit`). The sharded layout still failed on 2 cores: refused and hedged reads of 34 to 68 MB used all the CPU. |
| A copy refuses more than 8 MiB of outcomes, and the client splits a refused request into eight. | The sharded layout passed 3 of 3 runs on 2 cores, in 15 to 20 s. |

The changes were added in this order and not tested in another, so the second is not shown to be necessary.
