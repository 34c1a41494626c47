# An unreadable `erased` stopped archiving

Suggested by an independent model-run test of the archive. It was never released.

**Symptom.** While reads of `erased` failed with EIO, no segment was written. EIO on `head` kept an archiver from starting. An `erased` with a wrong checksum fenced nothing.

**Cause.** Only restores treated a lasting EIO as damage, and a damaged fence counted as absent.

**Fix.** For both objects, EIO counts as damage. An archiver replaces a damaged fence by the version at which the log ends, because every erasure has extended the log through its own. An erasure writes the object again, and fails if it cannot read it back.

**Test.** `TestUnreadableFenceStopsOnlyEarlierRows` fails without the fix.

**Cost.** Such an archiver cannot write lost segments from before that version again.
