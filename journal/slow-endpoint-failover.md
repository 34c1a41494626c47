# A slow link to the first endpoint prevented failover

`slow_endpoint_prevents_failover`. Found by an independent model-run test of the fix in
[large-read-with-two-endpoints.md](large-read-with-two-endpoints.md), which caused it. No release had it.

With 1 Mbit/s from the first node, reads of 1 MiB and the small reads behind them failed after 5 s in Go, C++ and C#,
although the second node was healthy. Partial input extended the first attempt until the deadline of the call.

Partial input now extends an attempt to at most 3.5 s, which leaves 1.5 s for the next endpoint. Watches have no such
limit. Two alternatives were not tried. A concurrent resend takes bandwidth from the first reply if the links are shared.
An estimate from the rate needs the size of the reply, which RESP does not announce.

What remains:

- With one slow link, no call fails, but the longest takes 3.6 s, against 0.6 s in 90a87b3. The delay repeats, because
  the empty probe succeeds and the client returns to the first node.
- With several endpoints, a reply that needs between 3.5 and 5 s on every link fails, as in 90a87b3
  (`TestKnownIssueLargeReadFailsIfEveryLinkIsSlow`).
- From reading the code: two slow links can use up a call before it reaches a healthy third endpoint.

Test: `TestLargeReadLeavesEndpointWithSlowLink`. Cost: one more clock read per attempt in C++ and C#; not measured.
