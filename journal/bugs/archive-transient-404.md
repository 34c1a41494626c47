# A brief 404 for a manifest counted as a gap

Suggested by an independent model-run test of the operator's tools.

**Symptom.** The archiver logged `THE ARCHIVE HAS A GAP`, although nothing was lost.

**Cause.** A proxy's 404 without a body looks like that of the bucket, and one such answer made a base unusable.

**Fix.** A manifest that is absent, but still listed, is read up to ten times, once a second.

**Test.** `TestBrieflyAbsentManifestIsNoGap` fails without the fix. `TestRestoreDoesNotWaitForManifestWithDeleteMarker` fails if a restore repeats the read of a manifest whose deletion the bucket confirms.

**Cost.** A manifest that stays listed and absent delays each listing by 9 s.
