# Finalization cut off an older archiver

data-19 was found by an independent model-run test of upgrades and rollbacks.

**Symptom.** After the documented steps, `finalize` exited with 0, later commits were not archived, and status was healthy.

**Cause.** The steps omitted the archiver, and `finalize` counted only stores and nodes.

**Fix.** A store counts an older connection with a change feed among its nodes, so status shows it and `finalize` refuses. The steps name the archiver. One that is stopped cannot be seen; it fails at its start.

**Tests.** `TestOlderArchiverBlocksFinalization` in `test`, with the real b5e2587. It failed before.

**Cost.** None. The protocol is unchanged.
