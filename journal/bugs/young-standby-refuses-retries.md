# A standby that has just started refuses retries after a failover

Found by the [simulation of contention](../contention.md#failovers). **Open.**

**Symptom.** On an overloaded key, the retries of 361 admitted transactions were refused after a crash of the sequencer, whose node returned 1 s later. Two seeds of five had such refusals.

**Cause.** A successor admits one retry for each loser in the last 650 ms of batches that it has replayed. One that is younger knows only some of them, and takes the other retries for first attempts.

**Left to try.** No fix was tried. Close no key until the holder has 650 ms of history, or replay from further back.

**Test.** `TestKnownIssueYoungStandbyRefusesRetries`.
