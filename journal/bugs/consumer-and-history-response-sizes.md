# Responses of `Consume` and `History` exceeded their limits

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** Small labeled transactions gave a response of 8.2 MB, and 16 range deletes a page of 6.5 MB. A stock gRPC client could pass neither.

**Cause.** `Consume` counted only keys and values. `History` dropped previous values, but never the deletes of removed keys.

**Fix.** `Consume` also counts labels and the encoding of events and changes. A range delete whose removed keys do not fit 3 MiB has none of them, and no `previous`.

**Tests.** `TestEncodedResponseOfSmallTransactionsStaysWithinItsLimit`, `TestRemovedKeysStayWithinTheLimitOfAResponse`.

**Cost.** One call returns at most about 18,000 transactions.
