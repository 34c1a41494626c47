# A store that was always behind never became ready (suspect-26)

**Found by** a model's [audit of the waits](../log-bounds.md#audit-of-the-waits), and shown on real processes.

**Symptom.** A store restarted under load while the entries of one queue partition reached it late. After 45 s it still reported `storage is replaying`. Such a store imports nothing, and blocks a rolling restart.

**Cause.** The first catch-up ended only at a lag of at most 50 ms, although a running store may be 1 s behind.

**Fix.** It also ends once the lag has stayed within 1 s for 5 s. Accepting 1 s at once would give nodes to every restarted store before it has caught up.

**Tests.** `TestCatchUpEndsAtASteadyLag` fails without the fix. `TestStoreWithSteadyLagBecomesReady` runs the case on real processes, where it passed once without the fix, after 37 s.

**Cost.** The copy now counts for admission, like one that became slow after its start. A store that stays over 1 s behind remains unready, as intended. So does one without the commit log whose round trip to that log exceeds 200 ms, because it passes no barrier.
