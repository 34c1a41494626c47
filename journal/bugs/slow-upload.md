# A commit that was slow to upload never committed

Noted by a model that read the code, and shown by an independent model-run test of the client libraries.

**Symptom.** With several endpoints, 3.75 MiB over an uplink of 12 Mbit/s ended with `ABORTED` after 15 s in Go and Python. With one endpoint it committed in 3 s.

**Cause.** A node is silent during an upload, and the attempts of a call last 0.5, 1, 2 and 1.5 s.

**Fix.** After a call with at least 32 KiB has taken 2 s, requests of at least half that size get 5 s for one attempt, as with one endpoint. That ends when one of them takes less than 2 s. In the same case all four libraries then committed in about 8 s, and at 8 Mbit/s in 10 to 12 s.

**Rejected.** A first timeout that grows with the size would delay every large commit at a silent node. Counting written bytes as progress misses what kernels and proxies have buffered, and would keep a call on one slow uplink although another is fast.

**What remains.** The first such commit of a client can still be aborted, which matters if its caller does not retry: `TestKnownIssueFirstSlowUploadIsAborted`.

**Test.** `TestSlowUploadCommitsWithTwoEndpoints`, which failed before.

**Cost.** An outage also makes a call slow. The next large request can then wait 5 s for a silent node, instead of 0.5 s.
