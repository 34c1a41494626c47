# An erasure waited for writes and archivers that did not exist

**Found by** an independent model-run test of the operator's tools. The damaged record was a suspect from reading the code.

**Symptom.** `seqkv erase` waited, and exited with 7 after its `--timeout`. No value remained after an exit with 0.

| Trigger | Cause | Fix |
|---|---|---|
| A bucket answers the PUTs of a segment with 503 for 10 s | Only a repetition within the same five attempts ended the wait for an unanswered PUT. | The writer keeps the deadlines by object name. It drops one when a later `If-None-Match` PUT finds or creates that object, and the server enforces conditions. |
| A quarter of the bucket's requests fail | As above. The probe of conditions also had one attempt for its four requests, and the release of the erasure's own record had 5 s for up to ten. | Each request of the probe is repeated. The 5 s begin when the writer is canceled. |
| A bucket executes the abandoned first PUT of a record after the writer has exited | The release had deleted the record, so the PUT's `If-None-Match` was true again. This probably happened once on SeaweedFS, and the mock server repeats it. | After an unanswered PUT of its record, a writer marks the record as released instead of deleting it. |
| A record in `writer/` is damaged | It had no deadline, so it blocked every erasure until it was deleted. | The erasure replaces it conditionally by a record that expires in 16 minutes, the latest deadline that it can have had. |
| An archiver is killed | The default `--timeout` of 15 minutes was below the wait of 16. | It is 20 minutes. |
| An archive's directory is renamed | A new `--to` got a new ID, and the stores still reported the former one. | `id` records the host name and the directory's creation time. The ID stays if both match and no former location exists or [was on another file system](archive-snapshot-taken-for-rename.md). |

**Rejected, by reasoning.** The erasure could ignore a former ID that has made no progress since the new one was assigned. That also describes a copy whose original's archiver has stopped, which would get a gap.

**What remains.** An archive that is moved by copying, or on a file system without creation times, gets a new ID, so erasures wait for up to 10 minutes. If the bucket fails all ten attempts to release a record, erasures wait until it expires. They also do if a server that ignores conditions executes an abandoned PUT of a record after its release: `TestKnownIssueLatePutWithoutConditionsDelaysErasure`.

**Tests.** `TestLaterRepetitionEndsWaitForUnansweredPut`, `TestProbeOfConditionsRepeatsFailedRequests`, `TestReleaseOfWriterTimesOutOnlyAfterCancellation`, `TestLatePutDoesNotRestoreReleasedWriterRecord`, `TestDamagedWriterRecordExpires` and `TestRenamedDirectoryKeepsArchiveID` each fail without their fix. `TestDefaultTimeoutOfErasureCoversLongestWait` ties `--timeout` to the longest waits.

**Cost.** One optional field in `id`. A writer that ends with an error, while its bucket is silent, needs up to about two minutes to give up the release, instead of 5 s.
