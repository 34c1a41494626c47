# PostgreSQL: a standby on the old timeline confirmed commits (data-8)

Found by an independent model-run test of the PostgreSQL backend.

**Symptom.** After a correct failover, a server with more WAL of the old timeline was attached to the new primary.
Commits were acknowledged, and a second failover to that server had 0 of 20.

**Cause.** Such a server cannot follow the new timeline, but stays connected and reports its old flush position.
`durabilityQuery` took that number for a position in the primary's own WAL. PostgreSQL's wait does the same.

**Fix.** A position counts only if the sender is `streaming` or `stopping` and has sent at least that much.
`least(flush_lsn, sent_lsn)` was rejected: a position beyond what was sent belongs to another history, and says nothing
about what was flushed of this one.

**Test.** `TestStandbyOnOldTimelineConfirmsNothing`.

**Cost.** Commits wait until a standby really follows the new primary. No further round trip. Speed not measured.
