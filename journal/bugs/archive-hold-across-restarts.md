# Restarts of an archiver prolonged a dead hold

Suggested by an independent model-run test of the archive. It was never released.

**Symptom.** After a restore was killed, an archiver that restarted within each hour deleted nothing.

**Cause.** The age of a hold was only in memory.

**Fix.** The object `holds` has the time at which each hold was first seen. A restarted archiver still observes a hold for five minutes, so a wrong clock ends none that is renewed.

**Test.** `TestAbandonedHoldTimesOutAcrossRestarts` fails without the fix.

**Cost.** One write a minute during a restore.
