# The network API and Dial

One port serves gRPC and HTTP/JSON with connect on `net/http`. Figures are from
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
