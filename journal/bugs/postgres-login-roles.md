# PostgreSQL: gateways with different login roles blocked each other

Found by an independent model-run test of clients and connectors.

**Symptom.** No gateway took over a flush that hung inside a statement of another role. After an upgrade by a member of the owner, other
members could not clean the log: `permission denied for sequence feed_marker`.

**Cause.** A claim ended only the sessions of its own role. `feed_marker`, `expiries` and the mark of lost commits belonged to their creator.

**Fix.** A claim ends every such session that its role may signal, and the manual asks for `pg_signal_backend`. New objects belong to the
owner of `control`. The creator of an existing one grants it to that owner at its next start. Roles that may read `rows` may read
the new objects too, because their `pg_dump` would otherwise fail after an upgrade.

**Tests.** `TestClaimEndsFlushOfOtherRole`, `TestRelationsOfOneMemberAreUsableByAnother`, `TestReaderOfRowsCanReadAddedSequence`.

**Cost.** None known. Without `pg_signal_backend`, gateways work as in 90a87b3 (`TestMembersNeedNoSignalPrivilegeUnlessOneHangs`).
PostgreSQL has no other way to end the session of another role.
