# Clients left a healthy node, or stayed on a paused one, in calls of the archive

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** With two endpoints, Python, C++ and C# gave up after 3 s on a node that may take 5 s, and returned `UNAVAILABLE`. `Dial` waited all 5 s for a paused node, and tried no other.

**Cause.** A timeout alone cannot tell a slow call from a silent node.

**Fix.** All give the call 5 s, and test the node with a request for a transaction ID. `Dial` sends one every 500 ms during the call, and the libraries one before it.

**What remains.** In the libraries, a call fails after 5 s if its node pauses after that request. The next call uses another node.

**Tests.** `TestArchiveCallWaitsForASlowNode`, `TestArchiveCallLeavesAPausedNode`, `TestHistoryWaitsForASlowNodeAndLeavesAPausedOne`.

**Cost.** With several endpoints, each page takes a library one more round trip, whose time does not count toward the 5 s.
