# A disaster during an outage of the archive loses more than 5 s

Found by a model-run review of the documents.

**Symptom.** While the archiver is down or cannot write, a restore lacks every commit since the outage began.

**Cause.** Commits do not wait for the archive.

**No fix is possible.** A commit that is acknowledged while the destination is unreachable exists only in the cluster. The bound would need commits to stop after 5 s, but the archiver is promised never to delay them. `/readyz` fails and `seqkv_archive_lag_seconds` rises meanwhile.

**Test.** `TestKnownIssueArchiveLacksCommitsDuringOutageOfDestination`.
