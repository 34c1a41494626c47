# An erasure gave the archive of a quiet PostgreSQL cluster a gap

Found by an independent model-run test of the operator's tools.

**Symptom.** An archiver was stopped during `erase --archive`, and nothing committed meanwhile. After its restart it logged `THE ARCHIVE HAS A GAP`, and the commits since the erasure could not be restored.

**Cause.** The erasure released the log through the record of the last archived batch. A reader takes its initial state from that record, so it reported a truncation although every later batch was retained. Under load, a later record of entries had the same state.

**Fix.** That record stays. The erasure still ends only when every retained record follows it.

**Test.** `TestPurgeKeepsTheBatchesAfterTheReleasedOne` fails without the fix. The case passes on real processes.

**Cost.** An erasure of a quiet cluster can need one more `--watch-delay`.
