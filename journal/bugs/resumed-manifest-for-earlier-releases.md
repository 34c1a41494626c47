# Earlier releases missed a resumed base

Found by an independent model-run test of the fixes of the archive and of erasure. It was never released.

**Symptom.** 90a87b3 found no usable base after one restart of a new archiver.

**Cause.** The manifest had only a new name.

**Fix.** It is also written as `manifest`, unless that exists.

**Tests.** The case passes on real processes, also without its trigger. See `internal/archive/compatibility_test.go`.

**Cost.** One more object per resumed base.
