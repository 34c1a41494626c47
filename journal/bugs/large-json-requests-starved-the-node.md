# Concurrent large JSON requests starved their node

**Found by** a model's [test of the API's memory](suspected-api-limits.md). 90a87b3 has this bug too.

**Symptom.** 500 clients each sent two JSON commits of 9,000 mutations to the sequencer's node, which shared four cores with three stores. It lost its lease, only 34 to 71 commits succeeded, and 80 to 90 had an unknown outcome.

**Cause.** All requests were decoded at once. Every other goroutine of the node, such as those of the sequencer and of the link to its store, waited behind hundreds of them.

**Fix.** A process decodes JSON requests above 32 KiB on at most half of its cores. The same case then kept the epoch, with 820 and 889 commits in two runs. The others were refused for `--api-memory`, and no outcome was unknown.

**A first fix was incomplete.** Its wait had no timeout, so a commit of 40 KiB took 12 s beside 300 such clients, as an independent model-run test of the fix found. A request now gets `OVERLOADED` after 1 s, and the longest call of that case took 1.2 s.

**Tests.** `TestOnlyLargeJSONRequestsWaitForADecodeSlot` and `TestLargeJSONRequestWithoutADecodeSlotIsRefused` fail without the fix.

**Cost.** Those requests wait in arrival order, are refused regardless of their size, and their decoding cannot use the other cores.
