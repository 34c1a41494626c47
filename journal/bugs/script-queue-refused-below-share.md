# A rolling restart refused cheap scripts, and so did a small burst

Found by an independent model-run test.

**Symptom.** With 8 sources of 4 KiB at 1,000 calls per second, a rolling restart gave 310 of 19,168 calls `OVERLOADED`. A burst of 1,000 scripts that needed 0.18 s of the share lost 348.

**Cause.** A new sequencer has compiled nothing, and the queue expected a compilation of 33 ms for every waiting call. It also ended at 256 scripts.

**Fix.** The calls of an uncompiled source wait as one group and are released together. The queue takes 2,048 scripts. A longer queue can admit far more than 1 s of work when the scripts become costlier, so a script that has waited 2 s gets one last attempt and is then refused. The same two cases had no failure afterwards, and the slowest call of the restart took 89 ms instead of 1.2 s (one run each).

**A regression on the way.** The new cost of compilation counted every digit before an `e` as a slow numeral, so a comment full of `1e999` took 2.2 s of the share. An independent model-run test found that. Only whole words count now, and never for more than the earlier quadratic cost (`TestCompileCostOfExponentsIsBounded`).

**Rejected.** Leaving compilations out of the mean cost would release all waiting new sources at once, again and again. Compiling on the standby was not needed.

**Tests.** `TestCallsOfUncompiledSourcesWaitOnlyForTheCompilation`, `TestBurstOfScriptsWithinTheShareIsNotRefused` and `TestUnderestimatedWaitForTheShareEndsAsOverload`.

**Cost.** None for a script that does not wait.
