# EXEC after a WATCH of an oversized key

data-25 was found by an independent model-run test of the network protocols.

**Symptom.** `EXEC` committed after a refused `WATCH` whose first key exceeded 256 KiB.

**Cause.** The reader had discarded the keys, so the command looked like a `WATCH` without keys, which does not affect `EXEC`.

**Fix.** A `WATCH` that exceeded a limit invalidates the watches.

**Tests.** `TestExecFailsAfterWatchOfOversizedKey`, which failed before.

**Cost.** None.
