# A canceled transaction reported a failure on an expired value

Found by an independent model-run test of the clients.

**Symptom.** While expiry was behind, a Go transaction's add failed on a value that had expired before it began. If the context ended before the function returned, the result was that final `CONDITION_FAILED`. Go and C# also returned the function's own error unchecked.

**Cause.** They skipped the [check of expired keys](second-read-of-expired-key.md) after a cancellation, and still returned the result.

**Fix.** The check runs, and fails with the error of the cancellation. In C#, an `OperationCanceledException` of the function is still passed on. Attempts that have read no expired key are unchanged.

**Tests.** `TestCanceledTransactionReportsNoUncheckedFailure`.

**Cost.** Such an attempt reports the cancellation instead of its function's error.
