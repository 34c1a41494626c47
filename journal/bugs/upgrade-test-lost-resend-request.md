# An upgrade test could fail on a correct system

**Found by** a model-run of `TestUpgradeInAnyOrderLosesNoEntry/postgres` at a load average of 150 on 32 cores.

**Symptom.** One fallback lookup. The one slow commit had an idempotency key and two adds, and began within 50 ms of a handover.

**Cause, inferred from that timing.** The test removes the node's resend after a gap, so that a dropped entry shows. That is valid only if the
sequencer defers no entry, because a gap can also lose a request to resend. The test turned off the deferrals of reservations.
Detached reads came later, and defer the entries whose operands a new sequencer has not cached.

**Fix.** The test turns those off too. Its limit of no fallback lookup, its workload and its seed are unchanged.
`TestUpgradeInAnyOrderNeedsNoFallbackLookup` runs the same upgrades on the unchanged product.
