# Lookups of a large outcome blocked reads

security-6 was found by an independent model-run test of the network protocols.

**Symptom.** While one client looked up an outcome of 4 MB 4,000 times, another completed 2 to 5 reads in 30 s.

**Cause.** Lookups had no size limit, so their results used the small lane. They also shared the store's queue with the small reads of the node.

**Fix.** `LookupOutcome` and `GetOutcome` try the small lane and then the large one, as reads do. That alone was not enough: 5 reads still timed out, because the store loads the outcome to learn its size. So the lookups of clients also have their own queue in the store. The queue alone was not enough either. With both, about 300 reads complete, the slowest in 0.3 s. Admission control was not used, because an overload must not refuse outcome queries.

**Tests.** `TestLargeOutcomeIsLookedUpInTheLargeLane` in the root package, and `TestLookupsOfClientsDoNotDelayReads` in `internal/store/server`. Both failed before.

**Cost.** The query of an outcome above 32 KiB takes a second round trip, and can get `OVERLOADED` while the large lane is full. The protocol is unchanged.
