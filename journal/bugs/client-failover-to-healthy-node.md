# Clients did not reach a healthy endpoint

`outage-8`. Found by an independent model-run test of the client libraries.

C++ and C# stayed on a node that was cut off from the stores. That node still answers `SEQKV.NEWID`, and any answer
extended the timeouts of all calls. Answers to `SEQKV.NEWID` and `SEQKV.WATCH` no longer extend a call that needs a
store. In all four libraries, an attempt that the deadline has cut below 500 ms no longer changes the preferred
endpoint.

Go's `Dial` doubled its timeout at each endpoint, so it reached only four, and `Watch` waited 3 s at each. The timeout
now doubles once per round in `Dial` and while a request cannot be sent. A starting watch gives each endpoint but the
last 500 ms in its first round. A first version ended `Dial` after one round of 500 ms each, which would have failed if
all endpoints were slow; a round with a timeout is now followed by another.

Other calls still double at each endpoint, so that a large request can finish. Behind four silent endpoints one such
call can fail, and the next starts where it ended.

Tests: `TestClientLeavesNodeThatOnlyIssuesIDs`, `TestGoReachesLastEndpointBehindSilentOnes`,
`TestGoDialsEndpointsThatAreAllSlow`. Cost: if all of two or three endpoints are silent, `Dial` fails after 5 s instead
of 1.5 or 3.5 s.
