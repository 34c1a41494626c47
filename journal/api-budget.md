# One budget for the memory of clients

## Problem

At `b5e2587` a node had five limits: calls per method in the codec, the same again in the session, delayed refusals,
health watches, and 128 MiB of bytes. Refusals without a token counted as calls, while health checks, watch events and
the first 16 KiB of each call counted as nothing. No limit could take anything back, so whoever filled one kept it
until a timeout.

One node on loopback with tokens, on a shared machine, one run each. The probe is ten pairs of `seqkv put` and `get`.

| Client that does not read | Probes that succeeded, before | After | Peak resident MiB, before | After |
|---|---|---|---|---|
| No token: 10 HTTP/2 connections of 1,024 reads or commits, zero window | 4 | 10 | 189 | 118 |
| No token: 200 connections of 1,024 health checks, zero window | 10 | 10 | 2,821 | 181 |
| 50 RESP connections, each an `MGET` of 32 MiB | 10 | 10 | 687 | 898 |
| The same, with one key repeated, which the store does not pace | 10 | 10 | 2,731 | 1,366 |
| 1,000 watches with a zero window, 4 commits of 3 MiB | 10 | 10 | 3,996 | 838 |

Large replies may now hold 320 MiB instead of 128, which is why the third peak rose.

## Options

| Option | Result |
|---|---|
| A limit per connection | 4,096 connections times a limit that holds one 32 MiB reply is no bound. Not built. |
| A connection may take a fraction of the free space, as in a switch's shared buffer | It needs queues that drain. With a fraction of 1, each stalled connection halves the rest, and 15 leave 16 KiB. Not built. |
| Shorter timeouts | A client that reopens its streams still holds everything, and slow links fail without need. Not built. |
| One counter with a ceiling per priority, and eviction of what waits for a client | Chosen. Nothing is dropped until its memory is needed. |

A reply is charged when the store's result arrives, before it is encoded. The store's gate for large reads bounds
the results in transit, so a read reserves nothing in advance.

The store pushes events whether or not a node has space, so the queue of a watch is charged as it grows. A refused or
evicted queue ends the watch of the store, and the session opens another after the last version that it delivered.

## What failed

- With the budget alone, the health checks still reached 1,534 MiB. Readers started handlers faster than the evicted
  ones could return. The HTTP/2 server now lets readers wait while 4,096 streams are neither authenticated nor finished.
- RESP released a reply's charge and then charged its output. Other large reads entered in between, and a small one was
  refused. The transfer is now one step.
- Writing response headers waited for the socket after the handler had returned, where nothing was charged. It no longer waits.

The frames of `Dial` see progress only when a whole backlog has been written. A large reply that takes more than 1 s
on a slow link can therefore be evicted from a full budget although it moves.

## Calls without a token, and slow uploads

The budget bounded the memory of 100,000 health watches, but not their CPU time, and a commit once took 6.7 s.

- The streams of a connection shared one condition variable, so each new or evicted stream woke up to 1,023 others. Each
  stream now has its own.
- Connections without a valid token start 2,048 streams per second together. The reader checks the token itself, so a
  connection with one never waits for that rate. A limit per connection would be no bound with 4,096 connections.

The two were measured only together. A client commits every 10 ms for 8 s while 100 connections send 1,024 watches each.
All run in one process without a store, on two cores of a loaded machine, twice per build.

| | Commits | Slowest | After the clients closed |
|---|---|---|---|
| Before | 18, 40 | 1,730, 700 ms | The watches still held memory after 60 s |
| After | 542, 647 | 231, 152 ms | Released at once |

Any byte counted as the progress of a RESP connection, so a `PING` per second kept a `MULTI` of 16 MiB for ever, and 20 of
those refused every call above 1 MiB. The 64 KiB per second of HTTP would allow 256 s, because a `MULTI` has no timeout, and
Redis clients expect none. Progress is therefore also a quarter of what is held, which reaches 16 MiB within 25 s.

## Cost

Instructions per read of 12 keys, client included and without a store: `BenchmarkSmallReads` under cachegrind, as the
difference between 4,500 and 500 calls. Each call has one more allocation, or two in gRPC.

| Protocol | Before | After |
|---|---|---|
| Frames | 40,900 | 41,300 |
| gRPC | 184,700 | 187,600 |
| RESP | 31,800 | 32,500 |
