# A relay with the name of a log replica got no new topology

Found by an independent model-run test.

**Symptom.** Above nine stores, reads of moved keys through such a relay failed until its restart, and it stayed ready. The systemd units give every process of a machine the same name.

**Cause.** `Tracker.PublishReport` identified a subscriber by its name. It took the report of the store with that name for the relay's, and that showed the current topology. The pacing of reports and the echo of their time had the same mistake.

**Fix.** A subscriber of the relay service has no store name. The fix is in the stores, so it also serves older relays. The other uses of a peer's name are messages, the loss rate of the path to that machine, and the source of multicast blocks, none of which decides what a relay learns.

**Test.** `TestRelayWithTheNameOfALogReplicaGetsEachTopology`.

**Cost.** None.
