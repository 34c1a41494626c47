# The expiry clock skipped an outage of some stores

Found by an independent model-run test of the core.

**Symptom.** On separate machines, two of three stores were down for 10 s. Afterwards a fresh read returned a key 9 s after its deadline, and a transaction that had read it committed.

**Cause.** A new sequencer on another machine credits only the time that a monotonic clock has measured. It took that from the age of its own process, although the store from which it had cluster time had measured the whole interval.

**Fix.** Reports, views and the heartbeats of gateways say for how long cluster time has run without a step. A store, gateway or node adopts that duration at its start, but not after a later step of its own clock, because the last batch may be dated by the time before that step.

**Tests.** `TestExpiryClockRunsOnWhileAnyStoreDoes` in `test`, on both backends. Before the fix, the clock lagged by 4.6 and 5.5 s.

**Cost.** One new field in each of three messages. Earlier releases send none, which gives the previous behavior.
