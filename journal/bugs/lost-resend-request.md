# A lost request to resend waits for the timer (suspect-31)

**Found by** a model's [reading of the verdict path](../test-reliability.md), and shown with stores that were patched to lose the request.

**Symptom.** An entry above 32 KiB waits 3.5 s and counts a fallback lookup. On a node of `b5e2587`, a small entry waits for its timer too.

**Not fixed.** A large entry may still be waiting at two gates, so an earlier resend would double a backlog. The released node cannot be changed.

**The upgrade tests.** `TestUpgradeInAnyOrderNeedsNoFallbackLookup` patches `b5e2587` to avoid this case, which fits the one failure in CI whose history was kept. On the unchanged release, two forced losses gave two fallback lookups. The other known cause of a failure is an outage of the log of over 1 s. `TestFaultsInMixedCluster` runs the unchanged `b5e2587` under faults, and `TestUpgradeFromVersion5UnderFaults` the unchanged `90a87b3`.

**Tests.** `TestKnownIssueLostResendRequestDelaysLargeEntry` and `TestKnownIssueLostResendRequestDelaysSecondRelease`.
