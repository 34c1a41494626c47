# A brief 404 ended a restore

Found by an independent model-run test of the operator's tools.

**Symptom.** The bucket's proxy answered 404 for 2 s. The restore exited with 1, and its cluster had to be replaced.

**Cause.** The restore repeated every failed read except that of an absent object, and did not repeat one with wrong content for long.

**Fix.** The plan has verified every object, so `retryLoad` repeats the read and its checks for 10 minutes, whatever the error.

**Test.** `TestRestoreRepeatsReadOfAbsentObject`.

**Cost.** A restore whose object is really lost after the check fails 10 minutes later.
