# PostgreSQL fault tests assumed that the log had not rotated

**Found by** a failure of `TestGatewayStopsIfConfirmedCommitsAreLost` in CI on an overloaded machine.

**Cause.** The test deletes records from `log_0`. The log moves to another table after 4 s, so after a slow set-up the head stayed, and there was no loss to notice. A pause of 6 s before the deletion reproduced the failure. Seven waits of other tests read only `log_0` too.

**Fix.** The waits read all four tables, and that one test runs without rotation. Its fault, assertions and timeouts are unchanged. With a pause of 6 s in the fixture, the package passes.

**Cost.** None; only tests changed.
