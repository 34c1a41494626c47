# An undone trade could run again

Noted by an independent model-run test of the client libraries, and then reproduced.

**Symptom.** After `UndoExploit`, a repeated `TradeItem` with the ID of an undone trade committed. Python's undo also raised `UnicodeDecodeError` for a key that is not UTF-8.

**Cause.** The history shows an idempotency key as a put, so the undo deleted it. Python's `write_item` decoded every key.

**Fix.** The undo keeps the keys under `trade/`, and Python accepts any key.

**Rejected.** Keeping every key whose value is its transaction's ID would also keep ordinary data that records that ID.

**Tests.** `TestAuditAndRollbackRecipes` and `TestUndoRevertsExactlyTheDependentTransactions`, whose new steps failed before.

**Cost.** A copy of the recipe must list its own prefixes of idempotency keys.
