# A spare log store ignored the zones (outage-21)

Found by an independent model-run test of durability and placement.

**Symptom.** `set-replicas 3` left two spare stores of a dedicated log. The log store of the third zone was down for
`--rebuild-delay`, and the commit log stayed in two zones from then on.

**Cause.** `selectTarget` took the first spare log store whatever its zone, and `isCrowded` never moved a log store.
`rankMembers` had the same mistake: with fewer replicas it dropped an ordinary store first, even the only one of its zone.

**Fix.** The spare in the zone with the fewest members is chosen, and only if the log does not lose a zone by it. Otherwise
an ordinary store takes the replica. A log store in a crowded zone moves to a spare in another, which also repairs a cluster that
the bug has affected. A log that the operator created in one zone stays on its stores, and status warns of it as before.

**Tests.** `TestDedicatedLogStaysInThreeZones`, and `TestLogStoreIsReplacedWithinTheOnlyZoneOfTheLog` for what must not change.

**Cost.** After such a rebuild one replica of the commit log shares its store with shards. The effect on latency was not measured.
