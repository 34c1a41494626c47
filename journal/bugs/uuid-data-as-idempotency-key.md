# Data that is a UUIDv7 counts as an idempotency key (no fix is possible)

suspect-9. Noted by a model in the design of [idempotency keys](../idempotency-keys.md).

**Symptom.** After `put order/1 UUID`, the first transaction with the idempotency key `order/1` gets `STATUS_DUPLICATE`.

**Cause.** An idempotency key is an ordinary key whose value is a transaction ID, so the two have one stored form.

**Attempt.** A prototype accepted a duplicate in `Commit` only if the stored ID had an outcome with the key's version. After `export | import`, it then refused the repetition of a payout as "ordinary data", with the advice to use another key. A caller that follows it pays twice.

**Why no fix is possible.** An import, like any program that copies keys, writes an idempotency key with a plain put of its value. That is the same request as the put of a UUID as data, so no mark in the row and no lookup can tell them apart. The keys that earlier releases stored have no mark either. Of the two errors, a false duplicate needs a caller that shares a key between data and idempotency, and a missed one needs only a copy.

**Tests.** `TestKnownIssueUUIDInDataCountsAsIdempotencyKey`. `TestImportedIdempotencyKeyPreventsSecondCommit` fails with the prototype.
