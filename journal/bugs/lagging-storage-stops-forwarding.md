# Storage that is behind stops forwarding, which keeps it behind

Found by an independent model-run test of `f1e70ea4`. **Open.**

**Symptom.** With the streams to storage at half of a follower's link, a burst of 2 s caused refusals for 8 to 12 s. At `df6db629`, one run had 7,848 late refusals, the last after 7 s, with only 12 rounds for one store. That was on four cores of a busy machine, where another run was refused for lack of CPU before its burst, so the link may not be the only cause.

**Cause.** A store that stops using its forwarders takes all its shards from the log, so the follower sends three copies instead of one.

| Way to stop | State |
|---|---|
| A round of a backlog does not ask for forwarding | [Reduced](../stream-sources.md). Rounds are shared for 5 s instead of 0.5 s, within a 32nd of `--memory`, and a store forwards for 2 s after the last request. |
| The store is more than 1 s behind a forwarder, which then refuses it | Remains |
| A forwarder is later than the log by 80 ms and two rounds, also while both are behind | Remains |

**Left to try.** No fix of the last two was tried. Retain forwarded chunks up to the lag at which admission stops, and judge a forwarder's lateness by positions while the store is behind.

**Test.** `TestKnownIssueLaggingStorageStopsForwarding` shows both remaining ways in virtual time: the store takes 8 shards from the log instead of 2. It does not show the refusals.
