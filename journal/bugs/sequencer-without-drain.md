# A sequencer that received no large packets kept the lease

**Found by** an independent model-run test of link faults.

**Symptom.** The links of the sequencer's store dropped packets above 1,500 bytes. Nothing committed through another store's queue partition once that had a larger entry, and every process was ready.

**Cause.** The sequencer's drain retried for ever. Its batches and lease renewals are small, and the [pings that find such a fault](stalled-leader.md) went only to queue leaders.

**Fix.** A store whose replica has entries that no batch has consumed for 500 ms sends the sequencer's store pings of 10 KiB. The existing confirmation and handover follow. That store's sequencer also has the lowest rank meanwhile, in case it is not the leader.

**Test.** `TestLeaseLeavesStoreThatReceivesNoLargeFrames`.

**Cost.** Two such pings per second and replica while a queue does not move. A sequencer on a node is not covered.
