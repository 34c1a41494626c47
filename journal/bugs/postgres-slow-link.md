# PostgreSQL: a gateway on a slow link never caught up

Found by an independent model-run test of clients and connectors.

**Symptom.** On a link of 40 Mbit/s, a restarted gateway stayed unready, and no commit succeeded.

**Cause.** Each round asked for 16 MiB of the log, and was discarded after 2.5 s.

**Fix.** A failed round quarters that size, down to 64 KiB. A fast round that leaves a backlog doubles it. A start also
[skips flushed records](postgres-suspected-outages.md).

**Test.** `TestGatewayCatchesUpOnSlowLink`.

**Cost.** After an outage, a large backlog takes up to eight more rounds.
