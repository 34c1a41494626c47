# Recipes that scale

A rank by scanning took 4 s at rank 500,000, and 16 matchmakers were no faster than one. The rollback recipe created
gold. The figures are from `examples/recipes/benchmark_test.go`: one `Dial` client and `seqkv dev` on 20 cores of a
machine whose other cores were busy. Only the chosen options were timed.

## Rank

| Option | Cost of a rank | Adds per update |
|---|---|---|
| One counter per score bucket, and a scan inside the bucket | Unbounded when many players share a bucket | 2 |
| A Fenwick tree over 32 bits | One read of 32 keys | Up to 64 |
| One level of counters per byte of the score (chosen) | Four scans of at most 255 rows | 8 |

Adds read nothing, so the counters near the root cause no conflicts. With a million players whose scores use all 32
bits, ranks near 500,000 took 3.5, 3.1 and 3.0 ms, with a p99 of 5.6, 5.0 and 4.9 ms.

## Matchmaking

| Option | Consequence |
|---|---|
| Every worker takes the oldest tickets | One winner per commit |
| One queue per worker | Workers need an assignment, and in a quiet hour two players wait in different queues. |
| Tickets by hash, and a random start that wraps around (chosen) | No order of arrival. Workers conflict only when few tickets are left. |

Emptying a pool of 10,000 players in pairs, one worker made 349, 347 and 322 matches per second, and 16 made 2,959,
3,373 and 3,510. Python needs processes for that, because one process saturates at about 1,900 tx/s.

## Rollback

Copying one player's keys from a restored cluster returned gold that the player's trade partners kept. Restoring
everyone who is connected to the player by trades is right, but also undoes their trades from before the gold reached
them. `UndoExploit` instead follows keys forward in time, so each transaction is wholly undone or wholly kept. Only
`player/` is followed, because a shared counter would connect everyone. The history has results and no old values, so
the restored cluster supplies those of the keys that no kept transaction wrote.
