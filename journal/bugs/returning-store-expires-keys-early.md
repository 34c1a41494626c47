# A returning store made keys expire early

Suspected in a model's reading of the expiry clock, and shown on real processes on both backends.

**Symptom.** One store was paused while the others were down for 4 s and restarted under wall clocks that were behind. When it resumed during their next restart, the expiry clock advanced by 5.1 s within 0.6 s. Keys written in between lost that much of their TTL.

**Cause.** The others had restarted cluster time from the log, so it was 4 s behind that of the paused store. They then adopted that store's time, with its claim that it had never stepped. The next sequencer counted the difference from the last batch as measured time, although that batch was dated by another clock.

**Fix.** A restart of cluster time is followed by a new epoch. So a process that learns of batches from an epoch that it has not seen counts that as a step, and nobody adopts the measured interval of a peer that has missed an epoch. The sequencer makes the same check against its node's last heartbeat.

**Rejected.** Storing the writer's last step in each batch. Estimates step under load without any restart, and each such step would have made the next failover delay all deadlines.

**Test.** `TestReturnOfStoreWithLaterClusterTimeExpiresNothingEarly`.

**Cost.** If the only process that outlasts an outage had missed a failover before it, deadlines are delayed by the outage, as after a reboot of all stores. No format changed.
