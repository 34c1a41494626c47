# Restores under a clock that is behind reused versions

suspect-6. Found by a model-run review of the code.

**Symptom.** Two restores of a backup that was dated after the new clusters' clock issued the same versions. This was reproduced with clusters inside one test process.

**Cause.** The fallback of `ChooseBaseVersion` did not depend on the current time. It also applied for three days to backups of such a cluster, whose versions are ahead of a right clock.

**Fix.** `ChooseRestoredVersion` grows with the clock in both cases.

**A clock that is behind, but after the backup.** On real processes, a second restore into a cluster that was an hour behind started 14.4 billion versions below the first. `restore` now compares the new cluster's time with its own wall clock, and refuses a difference above 30 s before it writes. A cluster that is ahead is refused too, because the next restore would start below it.

**No fix is possible if both clocks are wrong alike,** or by less than 30 s. The restore then has exactly the input that a right clock would have given it at that earlier time, and must choose the same version, although another restore may have happened since. Rejected by reasoning: the later of the two clocks lets a wrong laptop break a cluster with right clocks, and a margin above every restored source puts that cluster above the next restore of an older backup.

**Tests.** `TestRepeatedRestoreUnderEarlierClockReusesNoVersion` and `TestRestoreRefusesClusterWithWrongClock`.

**Cost.** Each further generation of such a cluster starts another 2⁴⁰ versions ahead. On a machine whose own clock is wrong, a restore needs `--ignore-local-clock` (`TestRestoreCanIgnoreLocalClock`), because it cannot tell which clock is right.
