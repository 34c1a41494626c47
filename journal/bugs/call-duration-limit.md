# Calls beyond 5 s without CPU, and the checker's 8 s

suspect-25 and test-5. Noted by models in the [history checker](../history-checker.md).

**Runs.** With the checker's limit at 5 s, all 12 layouts of `TestFaults`, `TestRollingRestart`, `TestOverloadIsRefused` and `TestBacklogOutlastsLease` passed, two at a time on three cores. The last two also passed twice with all their callers on one thread. So calls that wait for the mutex of `wire.Conn.Write` were not reproduced without the race detector.

**The limit stays.** It has been 8 s since the checker's first commit. A call times out after 4.9 s, so a limit of 5 s would fail whenever the test's own process is not scheduled for 100 ms. The simulation has no such delay, and checks 5 s in every run.
