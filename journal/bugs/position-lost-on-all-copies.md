# A damaged position on every copy lost all rows

**Found by** reading, during the fix in [manifest-mirror.md](manifest-mirror.md).

**Symptom.** Every copy of a shard had damage in the small table with its position. All set their storage aside, and nothing was served.

**Cause.** Only that table says which batches and shards the rows belong to.

**Fix.** The position has a table of its own, so its [parity file](flipped-bit-lost-wide-range.md) is a complete copy, from which the repair restores it.

**Rejected.** A file with the last position cannot be replaced atomically with the ingestion, and an older position would make newer rows look like an earlier snapshot. A parity file belongs to one immutable table.

**Test.** `TestPositionLostOnAllCopiesIsRestored`.

**Still open.** A position has no parity until this release has made a checkpoint or a scrub. `TestKnownIssuePositionWithoutParityLosesAllRows` shows it.

**Cost.** That of the parity files.
