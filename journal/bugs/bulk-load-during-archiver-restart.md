# A bulk load gave a restarting archiver a gap

Found by a model's reading of the documents, and then reproduced.

**Symptom.** A bulk load began without `--interrupt-feeds` while the archiver was restarting. The archive could then restore nothing until the end of its next base.

**Cause.** The guard saw only feeds that were connected.

**Fix.** Stores report an archiver, and every log replica remembers that for `--feed-retention`. A store that starts with the marker of a feed assumes that it was an archiver. The first attempt missed an archiver that had lived for under 250 ms, so it now reports before it archives.

**Rejected.** Remembering every feed would refuse an import for 10 minutes after a watch was closed.

**Limit.** The log still lacks the rows, so a load that has begun gives a gap to an archiver that starts later.

**Tests.** `TestBulkLoadIsRefusedWhileArchiverRestarts` and `TestEveryLogExpectsAnArchiverForTheRetention`.

**Cost.** Two fields in reports, which earlier releases ignore.
