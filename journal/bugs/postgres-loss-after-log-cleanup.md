# PostgreSQL: a loss of commits went unnoticed after a log cleanup (data-9)

Found by an independent model-run test of the PostgreSQL backend.

**Symptom.** A lagging standby was promoted. The gateway that had confirmed the lost commits reached it late, accepted it,
and an acknowledged ID became aborted.

**Cause.** `checkLog` compared tokens only while the known record was still in the log. Otherwise any record with larger
counters passed.

**Fix.** Before its first append on a server, a gateway registers that run of the server with the head's position. If the known
record has been deleted, the run that confirmed it must be listed, and no later run may start before its position.

- A run is identified by the postmaster's start time. The timeline would miss a primary that is started from a copy of its disk.
- The list is the comment of a function. A new table would stop the subscribers of a publication of all tables, and a new
  object would be absent after a recovery to a time before the upgrade.

**Test.** `TestLostCommitsAreNoticedAfterLogCleanup`, which also checks that a gateway that lost nothing accepts the server.

**Cost.** Two more statements in the round trip that checks a new connection, and none per commit. The list has 1,000 runs, so
a gateway that is cut off for more restarts than that reports a loss.

**Not covered.** A gateway of an earlier release registers nothing, so its appends can hide a loss until all are upgraded.
A gateway that never read the lost records still serves until one that did reaches the server.
