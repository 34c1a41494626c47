# The parts of a restore never completed

Found by an independent model-run test.

**Symptom.** With the same `--until-version`, part 2 exited with "the first part restores other data", and part 1 waited for an hour. Part 1 also waited for good after two stores had lost their disks in turn.

**Cause.** Each part chose the newest base that was intact in its share, and the fingerprint named that base. A new or a damaged base made the choices differ. Part 1 sent its rows again only if it was the only part.

**Fix.** A part with another fingerprint looks for the base that gives it, and takes its keys from the division of that base. It reads their rows from any intact base. Part 1 sends missing rows in each round of its wait, and says when the others must run again.

**Rejected.** Adopting the base of part 1 fails if that is damaged in another share.

**Limit.** If part 1 is interrupted, the restore starts again in a new cluster.

**Tests.** `TestPartsOfRestoreCanChooseDifferentBases` and `TestFirstPartOfRestoreResendsLostRows`.

**Cost.** A part with another base checks its input and folds the log twice. All parts must be of one release.
