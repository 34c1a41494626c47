# Errors of the API with an imprecise reason

The parts of suspect-32 that concern the API. Noted by models in single runs, and tried on real processes.

| Case | Seen | Result | Test |
|---|---|---|---|
| A commit on a node that has not reached a store | Redis commands got `UNAVAILABLE`, but `SEQKV.COMMIT` got `OUTCOME_UNKNOWN` | Fixed: `UNAVAILABLE` | `TestStartingNodeRefusesCommit` |
| A gRPC `Watch` request above 8 KiB | `resource_exhausted` without a reason, from the RPC library | Fixed: `INVALID_ARGUMENT` | `TestOversizedWatchRequestIsAnInvalidArgument` |
| `OpenSnapshot` on a node of the first release | "404 Not Found" after 4.9 s | Fixed: `INCOMPATIBLE` once every endpoint has answered so | `TestSnapshotOnNodeWithoutThatMethodIsIncompatible` |
| h2spec's invalid preface without TLS | An HTTP/1.1 400, and the connection closes | No bug: the port also serves HTTP/1.1, and that line selects no HTTP/2 | |

Each of these tests failed before its fix.

A TTL at cluster version 3 gets `INVALID_ARGUMENT`, with a message that names `upgrade finalize`; `TestKnownIssueTTLBeforeFinalizationIsInvalidArgument` shows it. That stays open. No release counts `INCOMPATIBLE` as the refusal of a commit, so it would turn "no effect" into an unknown outcome over RESP.

A node of the first release ignores the TTL that a later `Dial` sends, because it does not know the field. This release does not support running with that one.

**Cost.** `OpenSnapshot` no longer retries if proxies answer 404 for every endpoint.
