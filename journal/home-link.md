# One home link per node, verified instead of hedged

## Problem

Messages and wake-ups are the first limit with 400 processes. A node also must not be slowed by a
paused store follower, and must survive a change of store leader in tens of milliseconds.

## Options

1. Nodes know the leader and the shard map, and connect to each store process. That saves one hop per
   enqueue, but a sharded read becomes two sequential round trips to two or three machines, 1,000 nodes
   hold 24,000 connections, and an election involves every node.
2. One connection to any store process, which forwards in batches. Nodes are the same for the
   default layout, shards and PostgreSQL, and an election involves three processes.

Option 2 was chosen.

## Noticing a paused process

Hedging each late request would double the load exactly when the cluster is overloaded. Instead a
request that is 20 ms late asks for one verification of the link: a heartbeat that passes a
freshness barrier. If that takes another 20 ms, other store processes race with it, and the first
that passes becomes the home. Closing the loser restarts its requests. During an election nobody
passes, so nothing is resent until somebody can serve.

There is no periodic tick for this. A 10 ms tick in 400 nodes would be 40,000 wake-ups per second,
against 180,000 for the real work at 60,000 tx/s. Each call has a pooled timer that normally never fires.

## Writes never block

`wire.socket` tries a non-blocking write on the caller's goroutine and gives the remainder to a
bounded backlog. The usual writer goroutine per connection would cost a goroutine handoff per
message, and a blocking write would let one paused node delay the verdicts of all the others. TLS
sits above this layer, so it has the same property.

## A link must not predate the cluster

Only the handshake compares cluster IDs, and an empty store has none. A node at first kept such a
link and repeated its heartbeat until the store could serve. So a node that started before `seqkv init`
never learned the ID, and a node of an old cluster could enter the new one that a restore creates at the
same addresses. The client now closes a link to a store without an ID and dials again, which can delay a
node's start by one backoff of 200 ms.

## A commit link that never tried the third store

`TestNodesLeaveFollowerThatCannotReceive/commit` once had no commit for 45 s, while two nodes took the
lease from each other every 2.3 s. Batches could reach only one of the three stores. An attempt times out
after 1 s, and a failed address was avoided for 1 s, so a holder alternated between the two others, and
its successor started afresh. It had passed before because a node's order of addresses is random. A
failed commit address is now avoided for 10 s, across tenures.
