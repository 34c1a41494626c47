# Each failover between machines delayed all deadlines

A regression of the fix for a [returning store](returning-store-expires-keys-early.md). Found by an independent model-run test of the core.

**Symptom.** With one boot clock per store and steady writes, each pause of the sequencer's store added about 0.5 s of lag to the expiry clock. A condition on a lock held after its deadline. A store that had been paused during a failover and then became the sequencer added the whole time since the last batch, 6.5 s in the test.

**Cause.** A store learns of batches late, so it saw the last batches of one epoch together with the next epoch, and took them for a missed epoch. A process that had really missed one never regained its measurement.

**Fix.** The state has the epoch of the last batch. A process that has missed an epoch adopts the measured interval of a peer that has the same time and has missed none. Until then, for at most 1.5 s, it does not acquire the lease if that would delay deadlines.

**Failed attempts.** Without that wait, a gateway took the lease 40 ms after its return, in one run of three. A wait that began anew with each standby never ended, because the stores evict a standby after 200 ms of vacancy; `TestSimulationWithFaultsAndDeadlines` found that.

**Rejected.** Correcting the lag after the takeover would shorten the TTLs that were set meanwhile.

**Two quick failovers.** A model suspected that these delay deadlines too. With sequencer nodes of distinct boot IDs, a second fault 0.1 to 0.8 s after the first added no lag in 8 trials before this fix and 8 after it. By the code, it could if the standby's last heartbeat predates the epoch, so a standby now requests one at once.

**Tests.** `TestStoreThatMissedFailoverDelaysNoDeadline`, `TestSteadyDurationAfterFailover` and `TestLastBatchesOfKnownEpochAreNoMissedEpoch`.

**Cost.** One field in the state and one in a gateway's heartbeat, which earlier releases ignore. While a key has a deadline, a takeover within 1.5 s of a missed epoch, a step of cluster time or a reboot of all stores waits until that time has passed or a peer has answered. A gateway sends four times as many heartbeats for 2 s after those events.
