# A stop just after another store's failure (suspect-21)

Known from reading, in [demotion.md](../demotion.md).

**Symptom.** A follower's disk stalled, and the leader got SIGTERM or was the subject of `can-stop` directly afterwards. The stop
was approved, because the leader lists such a voter only after 1 to 2 s.

**Fix.** A stop is approved only from reports that were sent at least 600 ms after the request, by when a failed machine or link is
listed. A replica also reports a write that has taken 250 ms, and the approval then waits until that write ends or the leader
lists the voter, for up to 4.9 s.

| Option | Verdict |
|---|---|
| List a voter after 250 ms | Not built. One slow sync would fail `/readyz` on every store. |
| Always wait for 2 s | Not built. It would delay every stop four times as long, and find no more. |

**What no fix can change.** A failure after the request can still precede the stop unseen, or follow it. `/readyz` has no request to
wait from, and so lags a failure as before. SIGTERM still ends the wait after 55 s, even during a peer's long cache load: the
process promises to exit within the 120 s after which its supervisor kills it, and a kill would only lose the handover.
`can-stop --wait` has no such limit.

**Test.** `TestLeaderDoesNotStopAfterAFaultOfItsFollowers`, on separate processes.

**Cost.** SIGTERM and a successful `can-stop` take about 0.6 s longer by design, during which the store serves. Reports have the new
field `is_disk_stalled`, which earlier releases do not set.

**The limit of 55 s, on real processes.** With one follower's disk stalled, the leader exited 56 s after SIGTERM with a warning, and commits stopped.

**Other faults, on real processes.** Under load, `can-stop` refused directly after a follower was paused, isolated, cut off in one direction or given a stalled disk, and approved before each fault.
