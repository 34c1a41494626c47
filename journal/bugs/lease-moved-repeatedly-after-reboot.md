# The lease moves repeatedly after a reboot of all stores

**Open. Found by** a model-run regression case for restores, whose set-up expected the expiry clock to lag after a reboot and found no lag.

**Symptom.** The epoch rose from 1 to 4 within 2 s, and stores logged `vacated lease slot` every 200 ms. `f1e70ea4` changes it once.

**Cause, by reading.** While keys have deadlines, a standby on a rebooted machine waits up to 1.5 s for a measurement of the outage. The
arbiter now vacates the slot of a restarted holder at once, and then takes a standby that has not acquired within 200 ms for stuck. A node
that did not reboot has that measurement, so it acquires, and then yields to a store.

**Wrong guess.** The missing lag looked like an expiry clock that trusts the wall clock. But the node had measured the outage: with the node
rebooted too, the lag was there, and the case held in two runs. The first version of the test had no deadline, and never showed the symptom.

**Fix left to try.** Count a standby as late only from the time at which it reports that it is ready.

**Test.** `TestKnownIssueLeaseMovesRepeatedlyAfterRestartOfAllStores` showed it in two of three runs.
