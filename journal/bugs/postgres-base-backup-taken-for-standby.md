# PostgreSQL: a base backup was taken for a standby (outage-17)

Found by an independent model-run test of the PostgreSQL backend.

**Symptom.** One `pg_basebackup` under Barman's `application_name` stopped the cluster of a single server for good.

**Cause.** A role without `pg_read_all_stats` cannot read a WAL sender's state. The gateway guessed from the name that the
client was a standby, and stored the guess in `control.requires_standby`.

**Fix.** A base backup is recognized by `pg_stat_progress_basebackup` and its temporary slot, which every role can see.
Any other unreadable sender stops commits only while it is connected, with an error that names the missing grant. A round
waits up to 255 ms for it to be identified, which covers the start and the end of a backup. Only a sender that is known to
replay WAL is stored. Without the grant, that is known from the default name `walreceiver`, or from the `xmin` that
`hot_standby_feedback` gives the sender or its slot.

Requiring the grant at the start would have stopped installations that follow the manual. Ignoring unreadable senders would
have let commits be acknowledged beside an asynchronous standby.

**Tests.** `TestBackupToolWithOwnNameIsNoStandby`, `TestAsynchronousStandbyAttachedLaterIsRefused`.

**Cost.** Without the grant, a gateway serves again once an asynchronous standby with its own name and without feedback has
disconnected. It looks exactly like Barman's `pg_receivewal`. A flag that an earlier release has stored stays set. Speed not
measured; the added subqueries run only for unreadable senders.
