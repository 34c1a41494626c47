# PostgreSQL: deletes cannot free a full volume (open)

Found by an independent model-run test of clients and connectors.

**Symptom.** The volume of the tables filled. A delete of every key was acknowledged, but 150 s later the rows were still
stored and writes were refused. Commits resumed once the volume was enlarged.

**Cause.** The flush is in order, so the delete waits behind acknowledged puts that need space. There is no reserve.

**No fix was attempted.** A gateway cannot read the free space of the server's volume. A reserve would have to be a table that
is dropped in need, as large as all unflushed batches (up to 2 GiB), with admission of only deletes until a vacuum has run.

**Test.** `TestKnownIssueDeletesDoNotFreeFullVolume`, which needs the privilege to mount a tmpfs.
