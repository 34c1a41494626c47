# The remedy for a lost primary detached the live standby

Found by an independent model-run test.

**Symptom.** After a promotion and the start of a new standby, `erase` advised `standby remove`. That detached the new standby. After a second `remove`, `erase` succeeded and left the values on it.

**Cause.** The command took the standby first, and a former primary only if there was none.

**Fix.** `standby remove` takes `--cluster-id`, and refuses without it if it could mean several clusters. `erase` and the warning in the status print the command with the ID. The output says which kind of cluster was removed.

**Test.** `TestStandbyStaysAttachedWhenAFormerPrimaryIsRemoved`.

**Cost.** None.
