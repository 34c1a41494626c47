# A second archiver replaced a complete manifest

data-20. Found by an independent model-run test of backups.

**Symptom.** A version that `restore --verify-only` had accepted became unrestorable once a second, slower archiver finished.

**Cause.** The second archiver took the first one's running base for an interrupted one, and later overwrote `manifest` with a later end.

**Fix.** Each archiver that completes a base writes `manifest-RANDOM`, so a base may have several, and none is replaced. It then copies that to `manifest`, the only name that earlier releases read, if there is none. A repeated write keeps its end time.

**Earlier attempts.** At first only an archiver that resumed a base used a random name, and earlier releases took that base for an unfinished one. The copy fixed that, but without conditional writes or hard links it could replace the first archiver's only manifest.

**Rejected.** A check that `manifest` is absent is not enough, because it leaves that race.

**Tests.** `TestResumedBaseKeepsEarlierManifest`, `TestResumedBaseHasManifestForEarlierReleases` and `TestReplacedManifestLosesNoVersion`.

**Cost.** Each manifest is stored twice, and each listing reads both.
