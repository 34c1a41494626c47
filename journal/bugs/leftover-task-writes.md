# A function that leaves a task running commits its partial writes

suspect-10. Noted by a model that read the code. It stays open, because no complete fix exists.

**Symptom.** A transaction function starts a task and returns. Its writes so far commit, with the idempotency key.

**Why no fix is possible.** In Go, Python and C#, the return is the request to commit. Take two programs that hand the transaction to a worker, which later writes only if some input says so. They are in the same state at the return. One is correct and must commit, and the other must not. Waiting only moves the moment of that input. An explicit commit, as in C++, breaks every program, and can also be called too early.

**Failed attempts.** Both were built and run.

| Check at the return | Found | Missed | Correct functions that it refused |
|---|---|---|---|
| Go: run the function under a profiler label, and search the goroutine profile for it | `go`, 100 of 100 | A timer and a work queue, 100 of 100 each | One that made an HTTP request, whose connection's goroutines inherit the label |
| Python: compare the transaction's reference count | A `threading.Timer` | None tried | One with a recursive inner function, and one that kept the transaction for its `id` |

The profile also took 0.2 ms per transaction, and 18 ms with 10,000 goroutines.

**What was fixed.** A write that raced with the return did more harm than being absent:

- In Go it changed the request during the commit, without an error. By the code, it could also reach the pooled buffers of another transaction.
- In Python an `add` could commit without its bounds.
- In C# half of a statement was sent, which corrupted the connection that all calls share.

A write is now whole or fails. In Go, a call that is in progress at the return fails the attempt.

**Tests.** `TestUseDuringCommitFailsAndLeavesRequestUnchanged`, `test_add_of_a_leftover_thread_keeps_its_bound` and `TestLeftoverWriterAsync`, which all failed before. `TestKnownIssueUnfinishedFunctionCommitsPartialWrites` shows what remains.

**Cost.** Two atomic operations or one uncontended lock per write; not measured.
