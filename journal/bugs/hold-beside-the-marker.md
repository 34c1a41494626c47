# A restore's hold made b5e2587 refuse its archive

Found by an independent model-run test of the fixes of the archive and of erasure. It was never released.

**Symptom.** After a killed restore, the archiver and the restore of b5e2587 exited.

**Cause.** That release expects one object in `cluster/`.

**Fix.** Holds are in `base/`.

**Tests.** The case passes on real processes, also without its trigger. See `internal/archive/compatibility_test.go`.

**Cost.** None.
