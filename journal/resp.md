# The RESP front end and the client libraries

Most game servers are C# or C++. Through gRPC they got 12,800 tx/s where `Open` got 113,200, and had to
write failover and the handling of unknown outcomes themselves. Every engine has a Redis client.

## Where read-your-writes lives

| Option | Cost |
|---|---|
| In each library | About 250 lines of ordered merge, range deletes and adds, three more times. C# and Python have no suitable ordered map built in. |
| An open transaction in the node | The thinnest client, but a node's failure loses the transaction, each write is a message, and abandoned transactions need a timer and a budget. |
| **The client sends its mutations with a read** | The node stays stateless and uses the Go library's own code (`internal/overlay`). Mutations travel more than once. |

A library sends the mutations with a get only if it has written one of the keys or deleted a range, so a
`trade` sends none. A transaction that alternates n writes with reads of them sends O(n²) bytes. Sending only
the relevant mutations would fix that, but renumber the index in the failure of an add. The node also checks
the idempotency key during the first read. What is left in a library is a buffer, a failover loop and a retry loop.

## Multiplexing

Replies in RESP are ordered, so on one connection a 3 ms commit would delay every read behind it. A pool needs
a connection per transaction in progress, and a stall of the cluster becomes a burst of handshakes. RESP3 pushes
are missing from older clients. `SEQKV.ASYNC tag ...` answers with an ordinary array, in any order.

A timeout forgets its call and leaves the connection open, unless that has been silent for 3 s. Closing it at each
timeout is simpler, but with latency above 500 ms, each new call would end the longer retries of all the others.

## The parser

redcon was not used, because commands must be charged against the node's byte limit before they are buffered, a
command over a limit should get an error and leave the connection usable, and replies come from several
goroutines. The parser has 200 lines and is fuzzed. Arguments alias its chunks, which it never overwrites.

A browser can send chosen lines to any port. Redis closes the connection at `POST` or `Host:`. Here it is any
inline line with ` HTTP/`, and any first byte that is not a letter, which also covers a TLS handshake whose
session ticket holds commands.

## Pipelines

One commit per command would limit a connection to a few hundred commands per second, and concurrent commits
would lose the order. Commands that arrive together run as one transaction, with the evaluator of `EXEC`. After
a conflict or a refusal that merging may have caused, each half runs by itself.

The evaluator reads only what replies depend on. `INCR` is the sequencer's add, and `DEL`, `EXISTS` and `SET NX`
are existence conditions, so a key that is rewritten all the time does not make them conflict. A failed add
fails its whole transaction, whereas Redis runs the other commands; the next attempt therefore reads the counters.

redis-py sends a whole pipeline before it reads. A server that blocks in `write` deadlocks with it, so up to
64 MiB of replies are buffered.

## WATCH

Version conditions alone miss an absent key that is created and deleted again, which a client can observe in
between. Read keys alone expire with the 5 s conflict window, and a transaction has one read version for several
`WATCH` commands. So read keys are tried first, and existing keys fall back to conditions. Answering a later
`GET` from the values that `WATCH` read would save a round trip, but would be a stale read; a pipelined `WATCH`
and `MGET` share one read anyway.

## Unknown outcomes of Redis commands

Closing the connection is how Redis says "unknown", but redis-py then raises `WatchError`, and its
`transaction` helper runs the trade again. So the node queries the outcome itself, and only then replies with an
error of its own kind.

## Overload

400 clients offering 60,000 tx/s for 8 s ran on a 32-core VM whose host withheld 21 to 304 CPU-seconds from each
run of about 25 s, so these are not sustained rates. With 21 s withheld it committed 59,689 tx/s at p99 113 ms, for
123 µs of CPU per transaction in the nodes (with a 32 MiB minimum heap) and 167 µs in the clients. The five other
runs committed 461 to 28,848 tx/s, far less than the CPU that remained allows. `Open` admits a transaction before
its first read, but a node admitted only the commit, so it spent its CPU on reads whose commits it then refused.

## Mistakes

- The libraries first reported the error of a call's last attempt. The deadline shortens that attempt, so an
  untrusted certificate sometimes appeared as "no answer". The conformance suite found it on a loaded machine.
- The .NET 10 SDK has no reference assemblies for netstandard2.1, and fetches them from NuGet. Version 8 has them.

## INCR with EXPIRE

A rate limiter sends `MULTI`, `INCR`, `EXPIRE`, `EXEC`. `EXPIRE` read the value and put it again, so concurrent ones
conflicted, and one key took one commit per round trip.

| Option | Consequence |
|---|---|
| Merge the waiting transactions of one key in the node | Nodes would still conflict with each other. |
| Skip the `EXPIRE` if the deadline is nearly right | A wrong TTL. |
| An add that carries a TTL (chosen) | A new entry format, so cluster version 5. A batch already records the deadline of each add's result, so stores and replay are unchanged. |

It is not in the network API, where an older node would ignore the field and leave a key without a deadline.
`EXPIRE` with `NX`, `XX`, `GT` or `LT` still reads, because its reply depends on the old deadline.

32 connections to the three nodes of `seqkv dev` repeated one `MULTI` for 3 s, on 20 cores of a machine whose other
cores were busy. The builds alternated.

| Transactions per second | `INCR` | `INCR` and `EXPIRE` |
|---|---|---|
| Before | 10,203, 11,067, 11,284 | 445, 446, 415 |
| After | 11,340, 10,721, 8,699 | 11,302, 10,610, 10,839 |

## Locks

Lock libraries compare and delete in a script. Recognizing their scripts by text would break with each of their
releases, and an interpreter in the node would need a sandbox and limits. `SET IFEQ` and `DELIFEQ` are Valkey's own
replacement, and fit the evaluator of `EXEC` as operations that depend on a value.
