# PostgreSQL: a resumed watch exceeded the documented connections (promise-12)

Found by an independent model-run test of the PostgreSQL backend.

**Symptom.** With `CONNECTION LIMIT 17`, a watch that resumed from 10 s ago got neither an event nor an error.

**Cause.** Each reader of old log records opened its own connection: up to eight cursors, each archiver and each erasure.

**Fix.** Old records are read on the four fetch connections, on at most two at a time. The purge and the table upgrade, which
also had their own, share that of the log cleaner. Documenting a higher number would have weakened the promise.

**Test.** `TestHistoryNeedsNoFurtherConnection`.

**Cost.** While a consumer catches up, reads of keys can share a round trip with a read of the log. That read was reduced
from 4 MiB to 1 MiB. Speed not measured.
