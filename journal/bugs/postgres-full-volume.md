# PostgreSQL: deletes cannot free a full volume (open)

Found by an independent model-run test of clients and connectors.

**Symptom.** The volume of the tables filled. A delete of every key was acknowledged, but 150 s later the rows were still
stored and writes were refused. Commits resumed once the volume was enlarged.

**Cause.** The flush is in order, so the delete waits behind acknowledged puts that need space. There is no reserve.

**Failed attempt.** After a flush had failed for lack of space, the next one applied the deletes of all due batches first, vacuumed and
truncated `rows`, and wrote only the last content of each key. It ran on real processes, with all tables on a volume of 24 MiB:

| Deleted | `rows` was vacuumed before | Writes 40 s later |
|---|---|---|
| All keys, or half (3 runs) | No | Refused |
| Half of the keys (3 runs) | Yes | Refused: the log tables could not grow |
| All keys (1 run) | Yes | Committed |

PostgreSQL keeps freed pages in their table, unless they are at its end. So the change helped only after a delete of everything, and was not kept.

**Not tried.** A gateway cannot read the free space of the server's volume. A reserve would have to be a table that
is dropped in need, as large as all unflushed batches (up to 2 GiB), with admission of only deletes until a vacuum has run.

**Test.** `TestKnownIssueDeletesDoNotFreeFullVolume`, which needs the privilege to mount a tmpfs.
