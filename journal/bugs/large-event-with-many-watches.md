# One large transaction under many watches exceeded the memory budget

This part of outage-14 was found by an independent model-run test of valid transactions at the limits.

**Symptom.** One transaction of 10,000 puts under 1,000 watches took a store with `--memory 512MiB` to 1,780 MiB.

**Cause.** The cursor copied the matching changes for every watch before it checked their credit, and kept that memory.

**Fix.** It records up to 64 spans of matching indexes, and clips the changes for one watch at a time, after the check. The stores then stayed at 160 MiB or less.

**Failed attempt.** With the whole cluster on three cores, another watch was silent for 2.1 to 5.2 s, presumably because 1,000 goroutines of the node encoded JSON at once. Encoding large responses on all cores but one shortened that to 0.8 to 2.4 s. But the waiting events filled the budget, and 8 to 34 commits were refused, so it was removed.

**Tests.** `TestLargeEventIsNotCopiedForEveryWatch` in `internal/store/changefeed`, which failed before.

**Cost.** The first form kept one span. An independent model-run test of the fix found that transactions with two distant keys for each of 5,000 watches then delayed other watches by 14 s. `TestWatchIsComparedOnlyWithItsOwnChanges` fails for that form.
