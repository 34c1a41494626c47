# Blank RESP lines leaked the budget

security-3 was found by an independent model-run test of the network protocols.

**Symptom.** After 60,000 lines of 8,200 spaces, a ready node refused every client until its restart.

**Cause.** `readCommand` skipped an empty command without releasing its charge.

**Fix.** It releases the charge.

**Tests.** `TestBudgetIsEmptyAfterAnyInputAndADisconnect` in `internal/frontend` draws inputs for RESP, JSON, gRPC and the framed protocol, cuts them anywhere, and requires empty budgets. Before the fix it failed for RESP only.

**Cost.** None.
