# The archive fell behind on a slow bucket

Found by an independent model-run test of the fixes of the archive and of erasure. It was never released.

**Symptom.** At 0.6 s per request it was 7.8 s behind, against 1.9 s in 90a87b3.

**Cause.** A read of `erased` precedes each write, while segments were still cut every second.

**Fix.** A segment grows until the previous one is written.

**Tests.** The case passes on real processes, also without its trigger. See `internal/archive/log_test.go`.

**Cost.** Not measured.
