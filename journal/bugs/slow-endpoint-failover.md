# A slow link to the first endpoint prevented failover

`slow_endpoint_prevents_failover`. Found by an independent model-run test of the fix in
[large-read-with-two-endpoints.md](large-read-with-two-endpoints.md), which caused it. No release had it.

With 1 Mbit/s from the first node, reads of 1 MiB and the small reads behind them failed after 5 s in Go, C++ and C#,
although the second node was healthy. Partial input extended the first attempt until the deadline of the call.

**First attempt.** Partial input extended an attempt to at most 3.5 s. One slow link then delayed a call by 3.6 s,
against 0.6 s in 90a87b3, and a reply that needed more than 3.5 s on every link failed. An independent model-run test
found that the limit also applied with one endpoint, so that C++ and C# never got a snapshot's page that needed 6 s.

**Fix.** Partial input extends an attempt to the deadline of its call. Once nothing else extends it, the client sends a
hedge: the same request, to another endpoint, on a connection that carries only hedges. The first success ends the call.
The links may share their bandwidth, so the client closes a hedge that is not twice as fast as the attempt, after about
0.5 s. At most two hedges in 3 s end that way. A hedged commit may have run, whatever its attempt answers.

At first each call made that comparison by itself. Four concurrent reads that needed 3.2 s on a shared link then took
up to 5 s, and one failed. A slow hedge now pauses all hedges to its endpoint for 2.25 s, and they take 3.6 to 4 s
(`TestSlowHedgePausesThoseOfOtherCalls`).

An estimate from the rate was rejected, because RESP does not announce the size of a reply. Python is unchanged: it
waits for the whole reply, and each of its calls has its own connection.

**Tests.** `TestLargeReadLeavesEndpointWithSlowLink`, `TestLargeReadDoesNotWaitForOneSlowLink`,
`TestLargeReadSucceedsIfEveryLinkIsSlow`, `TestFirstLargeReadSucceedsOverSeparateSlowLinks`,
`TestSnapshotReadsLargeReplyOverSlowLink` and `TestRefusalOfHedgedCommitIsNotFinal`.

**Cost.** On a shared link, each hedge delays the reply by about 0.25 s. With two endpoints, a reply of 3.8 s took
4.3 s. By that arithmetic a reply must need less than 4.5 s there, or 4 s with more endpoints. A client with several
endpoints allocates once more per attempt; not measured. The case of `TestKnownIssueHedgesDelayReplyBeyondTimeout`
fails in 90a87b3 too.
