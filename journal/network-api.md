# The network API and Dial

One port serves gRPC and HTTP/JSON, at first with connect on `net/http`; the last section replaces
much of that. The figures before it are from
`BenchmarkOperations` and variants of it: 64 callers read 12 keys and rewrite 6, with the client,
the node and three stores in one process on a 32-core VM, in three alternating runs of 0.4 s.

## One HTTP/2 connection was the limit

The first table of operations had `Dial` at 4,500 trades per second and HTTP/JSON at 12,500. I had
expected JSON to be the slow one, and had given `Dial` generated codecs, which made no visible
difference. The JSON client simply had 64 connections.

| Client | Trades per second | CPU per trade, stores included | One small read |
|---|---|---|---|
| Embedded node | 14,700, 15,000, 19,500 | 0.36 to 0.41 ms | 0.17 to 0.21 ms |
| gRPC, one connection | 4,600, 3,900, 4,400 | 2.4 to 2.6 ms | 0.86 to 0.93 ms |
| gRPC, eight connections | 13,000, 6,000, 11,300 | 1.3 to 1.9 ms | 0.88 to 1.0 ms |
| Connect protocol, one HTTP/2 connection | 5,000, 3,200, 3,800 | 2.3 to 2.4 ms | 0.65 to 0.83 ms |
| Connect protocol, eight HTTP/2 connections | 13,600, 8,600, 10,200 | 1.1 to 1.5 ms | 0.84 to 0.97 ms |
| Connect protocol, HTTP/1.1 pool | 12,300, 11,100, 9,600 | 0.9 to 1.1 ms | 0.54 to 0.68 ms |

HTTP/1.1 is the cheapest, but needs a connection for each call in progress, so a stall of the
cluster would become a burst of TLS handshakes. `Dial` keeps gRPC and opens another connection, up
to eight, whenever all have four calls in progress: 12,500, 13,100 and 14,800 trades per second.

Gaps that remain: a small call costs 0.6 ms more than embedded, and JSON with 10,000 rows takes
four times as long as protobuf. Neither matters at the 150 tx/s of one game server, and a program
that needs more embeds the node. Carrying the internal frames on the API port would close the first
gap, at the price of a third public protocol; it was not built.

## Failover

Attempts are sequential, with a timeout of 0.5 s that doubles. Hedging would duplicate 4 MiB
commits. With 16 callers and four nodes, the longest call in three runs was 14 ms after SIGTERM of
the node in use, 20 ms after SIGKILL, and 1.55 s after SIGSTOP. An error without seqkv's own reason
is always "unknown", whatever its code, because a proxy or the transport may have made it.

## Bounded memory

- Two bytes on the wire can decode to an operation of about 100 bytes, so fields are counted before
  decoding. Request compression is off for the same reason.
- connect's size limit answers `resource_exhausted`, which invites a retry, and its decoding errors
  have no reason. The body reader and the codecs therefore report these themselves.
- At the connection limit, the oldest connection without a request is closed. Refusing the new
  one would let silent connections lock clients out.

Peak resident memory of a node that started at 44 MB: 85 MB after 10,000 silent connections, 156 MB
with 3,000 stalled small uploads, and 445 MB with 100 stalled uploads of 14 MiB. That is 3.5 times
the 128 MiB that is counted, presumably from buffer doubling and garbage. `seqkv put` took 40 ms or
less throughout.

## 400 clients: frames for Dial, and an HTTP/2 server for gRPC

Through the API, `trade` sustained 12,800 tx/s where embedded nodes sustained 113,200, and the nodes
spent about 1 ms of CPU per transaction. The targets are 60,000 tx/s through `Dial` and 40,000
through gRPC, with 400 client processes on one 32-core VM.

### Roofline

The machine has 530 µs per transaction at 60,000 tx/s and 800 µs at 40,000, and p99 holds only up to
about 70% of that: 370 and 560 µs. Stores and the sequencer take 100 to 140 µs, which leaves 250 and
420 µs for both ends of two calls. Two 1 kB round trips cost, at saturation, 150 µs on raw TCP, 290 µs
on a grpc-go stream and 510 µs as grpc-go unary calls, before any work on the transaction and with
processes that never sleep. So `Dial` needs the cost of raw TCP, and unary gRPC cannot reach its target
with grpc-go on both ends.

### Libraries and call styles

`seqkv bench --nodes 400 --players 300000 --duration 5s`, four API nodes, three runs on a 32-core VM.
Commit `eefa9d8` has the variants. The nodes' column includes the sequencer and its standby. At these
rates every process sleeps between requests, which inflates each figure.

| Client | Server | tx/s | Clients, µs | Nodes, µs | p99 ms |
|---|---|---|---|---|---|
| `Dial` on Connect (`65218d0`) | Connect on `net/http` | 10,000 | 707 to 853 | 840 to 847 | 23 to 33 |
| grpc-go, unary | Connect on `net/http` | 15,000 | 697 to 714 | 666 to 695 | 89 to 116 |
| grpc-go, unary | grpc-go | 15,000 | 592 to 655 | 537 to 561 | 27 to 39 |
| The same with a fixed window, so without pings | grpc-go | 15,000 | 479 to 516 | 503 to 525 | 20 to 26 |
| grpc-go, one multiplexed stream | Connect on `net/http` | 15,000 | 527 to 572 | 525 to 549 | 22 to 37 |
| grpc-go, one multiplexed stream | grpc-go | 15,000 | 493 to 507 | 505 to 512 | 17 to 20 |

- grpc-go saves the node a fifth, and a stream about a quarter on either library. None comes near
  420 µs for both ends.
- A stream is a second public API, in which every client must match answers, time out and resend by
  itself. It does nothing for existing clients, and gains little over unary calls with a fixed window.
- grpc-go's server cannot share a connection with HTTP/JSON, so the port would have to route by a guess
  from the first request. It answers an oversized message itself, without a reason, and has no hook that
  charges the bytes of a stalled upload.

In a profile of the Connect node, the write system calls were 18%, the connection's goroutines in
`net/http` 22% and garbage collection 13%; Connect itself was the smaller part. `net/http` flushes the
headers, the message and the trailers of a response separately, which also wakes the client each time.

### What was built

- **`internal/h2`** serves an `http.Handler` on the frame and HPACK code of `x/net/http2`. Handlers append
  their frames under one mutex, and a small response is one write. Binary gRPC skips Connect, which
  still serves JSON, gRPC-Web, health and reflection on the same connections. The price is about 700
  lines of protocol state to maintain. h2spec passes 138 of its 145 cases and skips one. Of the rest, three
  expect an error for frames on a stream that has closed or been answered, which are ignored; two concern
  priorities, which RFC 9113 deprecates; and one gets an HTTP/1.1 error for a bad preface.
  [The others pass now](#h2spec).
- **Frames for `Dial`**: an HTTP/1.1 upgrade on the same port, so TLS, tokens, the connection limit and
  the refusal of web pages are shared, and any other answer selects gRPC. Bodies are the public
  protobuf messages. Requests over 64 KiB use gRPC, so they delay no small one and frames need no
  accounting for partial uploads. A connection with four or more calls yields before it writes.
- **A 32 MiB ballast** in `seqkv node`. Its live heap is a few megabytes, so it collected constantly. A
  higher GOGC would multiply the 128 MiB of buffers too.

`seqkv bench --nodes 400 --duration 5s`, three runs each. The host withheld 114, 37 and 23 CPU-seconds
from the three rounds of 140 s, and p99 is listed in that order.

| Transport | API nodes x GOMAXPROCS | Offered | Clients, µs | Nodes, µs | Stores, µs | p99 ms |
|---|---|---|---|---|---|---|
| `embedded` | | 60,000 | | 171 to 197 | 157 to 184 | 79, 27, 16 |
| `dial` | 4 x 3 | 60,000 | 165 to 185 | 110 to 117 | 101 to 104 | failed, 62, 45 |
| `dial`, clients on 14 cores | 8 x 1 | 60,000 | 154 to 178 | 89 to 104 | 114 to 129 | 107, 58, 32 |
| `dial`, 16 clients | 4 x 3 | 90,000 | 87 to 91 | 78 to 81 | 94 to 98 | failed, 44, 61 |
| `grpc` | 4 x 3 | 40,000 | 290 to 303 | 163 to 175 | 139 to 147 | 105, 95, 88 |
| `grpc`, clients on 18 cores | 6 x 2 | 40,000 | 293 to 317 | 155 to 165 | 125 to 133 | 211, 135, 185 |

These changes were not timed one by one. Frames alone, before the ballast and with the sequencer still
in the nodes and GOMAXPROCS 6, committed 37,000 to 52,000 of 60,000 tx/s, with 177 to 238 µs in the nodes.
The `grpc` rows also have the fixed window and raw socket calls in the client, so only their nodes'
column compares with the first table, and at a higher rate.

What remains in a node is flat: system calls 27%, allocation 14%, of which most is protobuf messages,
the scheduler 10% and stack growth 3%. A specialized codec and a pool of goroutines were estimated at
10% and 3%, and not built.

After those runs the benchmark's clients got GOGC 400, on the guess that their collections cause gRPC's
p99, and the default became eight API nodes for 400 clients. Neither has been timed, and no run has lasted
the 60 s that the targets ask for.

Two mistakes: Connect does not call a codec for an empty message, so `NewTransactionID` panicked once
`Dial` no longer covered it in the tests; and I expected more cores for gRPC's clients to help, but the
nodes and stores were the scarcer side.

## The collapse of Dial

One of three 60 s runs at 40,000 tx/s, and one of three at 60,000, refused up to 11% of the transactions on a quiet
machine. Those runs left no logs. Three mechanisms were then found by reading and reproduced one by one.

### Clients piled up on a few nodes

A call that took 500 ms moved its whole client to the next endpoint, for good. Nothing moved it back. After one stall,
a node could have three times its share, which is more than its two threads can serve, so its clients timed out and
joined those of the next node. A rolling restart of the nodes did the same. All four clients had this logic.

200 clients at 16,000 tx/s on eight nodes. Each node's CPU in percent of a core, 5 s after the last fault; before the
faults it was 25 to 42. One run each, on a machine that others were loading:

| Fault | Before the fix | After |
|---|---|---|
| All stores paused for 0.8 s, three times | 16, 47, 62, 39, 39, 39, 23, 34 | 27 to 37 |
| Four nodes paused for 0.7 s, one after the other | 0, 0, 0, 0, 74, 8, 95, 37; 2,010 failed | 32 to 34; none failed |

| Option | Assessment |
|---|---|
| Spread each call over all endpoints | Not built. It defeats a sidecar, and 400 clients would hold 3,200 connections. |
| Try the first endpoint again with a real call after some seconds | Not built. A paused node would cost every client 500 ms again and again. |
| **Probe the first endpoint in the background every 2 s** | Kept. The probe is a read of no keys, so it needs the node's admission and a store, but no key of the token. |

### Resends multiplied the load

The 500 ms applied to each call, although the node was answering the client's other calls. A slow call was sent up to
four times, to four nodes, just when CPU was scarce. Now the timeout counts from the endpoint's last successful answer.
Errors do not count, because a node that is cut off from the stores still refuses calls. Python keeps the old rule: it
has a connection per call, and its threads bound the resends.

`grpc` at 40,000 tx/s, with other programs taking about a third of the machine, committed 9,300 and 3,900 tx/s before, and
32,200 and 31,500 after this change and the next. The other programs' load differed, so that shows only the direction.

### Stores starved the nodes

A store takes nice -10 and `seqkv node` took none, so on a core that they shared, the node got a tenth, while 50 clients
waited for it. Its admission window took that delay for congestion. `dial` at 45,000 tx/s for 8 s, alternated on a
machine with a load average of 65 to 118:

| Nice of the nodes | p50 ms | Failed |
|---|---|---|
| 0 | 28, 40, 128 | 10,112, 15,284, 20,578 |
| -10, now the default | 13, 25, 44 | 0, 43, 205 |

### The benchmark's clients collected garbage together

They start together and allocate at one rate. In a trace, four of four `grpc` clients ran their first collection between
9.8 and 10.3 s and their second between 21.4 and 21.8 s, with 25 such processes on each core. Game servers are not in
phase, so each client now first allocates a random share of its heap goal. This was not timed by itself.

## Refusals are delayed in the node

Only `Dial` delayed a refusal, so a C#, C++ or stock client that retried at once could saturate a node. Now
`frontend.Session` holds every `OVERLOADED` until 400 ms after the call began, in all protocols, for up to 16,384 calls per
method. It cannot hold one for 2 s as `Open` does, because clients take 500 ms of silence for a failed node. `Dial` keeps its
2 s: a wait in the client needs no memory in the node, so it also works beyond that limit.

## Roofline per transport

Per `trade` with 400 clients, counted from the code. Each client sleeps for 95% of the time, so nothing on its connection
is batched.

| | Client | Node | Stores |
|---|---|---|---|
| Wake-ups | 3 | Up to 2, and a share of those of its store connection | Paced by the poll loop |
| Writes | 2 | 2 to the client, 2 shared ones to the store | Shared |
| Reads | 2, and 2 that find nothing | The same, and shared ones | Shared |
| Copies of the values in user space | 2 or 3 each way | 2 or 3 each way; 4 with gRPC | As with `Open` |

Two raw round trips cost 150 µs on this VM when no process sleeps, and two unary grpc-go calls 510 µs. The stores take about
100 µs, and the node's own work about 40. That makes 290 µs the floor of `dial` and `resp`, where `Open` costs 345. The floor of
`grpc` is set by its client: grpc-go, with the benchmark's own work, takes 260 to 300 µs of the 800 that the machine has at 40,000 tx/s.

| Change in the node | Result | Kept |
|---|---|---|
| Reads and commits are decoded and encoded without generated structs, and calls run on reused goroutines | Allocation fell from 16% of the profile to 7%, and stack growth from 5% to under 1%. System calls are now half of it, and the two writes to the client alone 31%. | Yes |
| Reused buffers for gRPC bodies | They were 23% of its allocated bytes. Not timed. | Yes |
| The stores' poll loop on the API port | 110 µs against 112, one run each at 6,000 tx/s per node. A busy node already batches by itself. | No |
| One thread per node instead of two | 81 against 104 µs in one pair of runs that also differed in pinning, but no spare thread for a burst | As a flag only |
| Serving the API inside the store process | Not built. It would save the node's store connection, about 15% of its profile, but not the writes to clients, and would put untrusted connections and their garbage into the process that holds the log and the sequencer. | No |

## Result of these changes

Commit `1895612`, 400 clients, 60 s, on a quiet VM. No run collapsed: the worst of twelve failed 712 of 3.6 million
transactions, with 2% of the CPU withheld. p99 in ms, against the earlier runs on another VM of the same kind:

| Transport, tx/s | Before | After | CPU per transaction before and after, µs |
|---|---|---|---|
| `dial`, 60,000 | failed, 91, 239 | 276, 40, 41 | 380 to 413; 399 to 404 |
| `resp`, 60,000 | 76, 58, 109 (10 s) | 73, 55, 45 | 387 to 397; 398 to 402 |
| `grpc`, 40,000 | 308, 439, 265 (10 s) | 58, 47, 58 | 614 to 622; 592 to 598 |

**The cheaper codec did not lower the CPU of `dial`**, which I had expected to fall by about 25 µs. The likely reason is
that a node which gets a core at once batches less: the two good runs sent 6.4 packets per transaction, and the slow one
4.6. Cost follows batching everywhere. A node takes 149 µs at 45,000 tx/s, 118 at 60,000, and 74 with 16 clients.

The bottleneck is the cores that nodes and stores share: 14.4 of 17 are busy for `dial` and `resp`, and 13.2 of 16 for
`grpc`, while the clients use 10.1 of 15 and 11.2 of 16. The clients' share was cut from 16 to 15 cores for `dial` and `resp` by
that arithmetic, without a comparison. Not tried on a quiet machine: 13 or 14 cores for the clients, fewer or
single-threaded nodes, and the poll loop on the API port. My trials of those ran beside other programs that took up to half
of the CPU, and showed nothing. The poll loop deserves another one, because it restores batching.

## h2spec

h2spec 2.2.1 with `--strict` failed 7 to 9 of 146 cases against a node, depending on the path and on a race.

- DATA on a closed stream was ignored. It now gets `STREAM_CLOSED`, unless the server itself reset the stream, in which
  case RFC 9113 requires ignoring it. The connection remembers its last 64 resets; beyond them the client gets one more.
- A stream that depended on itself was accepted. A PRIORITY frame may name an idle stream, which must not be reset, so
  there it is a connection error.
- Three cases depended on the race: the handler answered 404 without reading the body, and the server sent
  `RST_STREAM(NO_ERROR)` before the bad frame arrived. That is legal, but no error could follow it. An answered stream now
  stays for up to 250 ms, without its headers or a buffer, and gets no further window.

With TLS all 146 cases passed, in three runs. Without it one fails in every run: the port also serves HTTP/1.1, so the
line `INVALID CONNECTION PREFACE` gets a 400 before the connection closes, and h2spec expects no bytes. Closing silently
would take that answer from every client that has the wrong protocol or port, so it stays.
