# Imports waited for a store whose table reads hung

**Found by** an independent model-run test of the core. 90a87b3 has this bug too.

**Symptom.** The table reads of one store hung, and `cluster replace` had copied 6 of its 16 shards after 120 s. Without the fault it ended in 76 s.

**Cause.** Each pass of an import chose a random source, and waited 30 s for the hung one, although that store reported its slow tables.

**Fix.** Such a source is chosen last, and a pass ends when its source becomes slow. A pass to a source that was already slow continues, because it may be the only one. The case then ended in 71 s.

**Test.** `TestImportAvoidsSourceWithSlowTables` fails without the fix.

**Cost.** The other sources carry the share of a slow one.
