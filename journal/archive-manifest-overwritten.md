# A second archiver replaced a complete manifest

data-20. Found by an independent model-run test of backups.

**Symptom.** A version that `restore --verify-only` had accepted became unrestorable once a second, slower archiver finished.

**Cause.** The second archiver took the first one's running base for an interrupted one, and later overwrote `manifest` with a later end.

**Fix.** Only the archiver that creates a directory writes `manifest`. One that resumes it writes `manifest-RANDOM`, and a base may have several. A repeated write keeps its end time.

**Rejected.** A check that `manifest` is absent leaves a race, and not every S3 server has conditional writes.

**Test.** `TestResumedBaseKeepsEarlierManifest`.

**Cost.** A new object name. Earlier releases take a resumed base for an unfinished one: their archiver completes it, and their restore uses an older base.
