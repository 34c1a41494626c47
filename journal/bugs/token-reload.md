# A revoked token on a quiet node

security-1 was found by an independent model-run test of the network protocols.

**Symptom.** 3 s after its line was deleted, a token made 63 of 64 concurrent commits. After 10 s without a call, a token file that was missing for a millisecond revoked every token.

**Cause.** The reloader read its files on use, under `TryLock`, so concurrent callers got a value of any age. The time for which a file was missing counted from the last use.

**Fix.** Callers wait for a reload that is due, for certificates and authorities too. A timer reads the token file every second. Counting from the first failed read would need no timer, but would accept a token on a quiet node whose file had been gone for an hour.

**Tests.** `TestRevocationAppliesToCallsDuringTheReload` and `TestIdleProcessMeasuresHowLongTheTokenFileIsMissing` in `internal/security`. Both failed before.

**Cost.** Once per second, calls wait for one read of the token file. The first form of the fix made all calls wait for as long as that read hung, which an independent model-run test of the fix found. They now wait until 2 s after its start, and a read that hangs for 10 s counts as an unreadable file (`TestBlockedReadOfTheTokenFileBlocksNoCall`). An idle process reads the file once per second.

**Open.** A read that never returns blocks all later reloads, even of a file that has replaced it, so all tokens stay refused until a restart. An independent model-run test of the clients found that with a FIFO (`TestKnownIssueBlockedReadStopsTokenReloads`). Certificates have the same reloader. A new read beside each hung one was considered and not built: each holds a thread, so a hung mount would either exhaust the threads or reach a limit and block again.
