# A second endpoint made a large read fail

`second_endpoint_fails_large_read`. Found by an independent model-run test of the client libraries.

A reply that took 2.7 s to arrive succeeded with one endpoint and failed with two, in Go, C++ and C#. The attempts
lasted 0.5, 1, 2 and 1.5 s, and a node that was sending counted as silent.

A part of a reply now counts as an answer. The call still ends after 5 s. A first version for Go used
`HasLargeInputSince`, which ignores frames of up to 1 MiB, so the test now uses a smaller reply. For requests, see
[slow-upload.md](slow-upload.md).

Test: `TestLargeReadOverSlowLinkWithTwoEndpoints`. This fix caused
[slow-endpoint-failover.md](slow-endpoint-failover.md).
