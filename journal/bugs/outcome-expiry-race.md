# An untested race, and a benchmark whose parts disagreed

suspect-13. Both were noted by models.

**The race.** The [fix](../history-checker.md) of a race between outcome expiry and the end of a compaction had no test. Pebble's listener runs inside the interval, so `TestOutcomeExpiryCutsNoOutputOfEndingCompaction` starts the expiry from there. Without the fix, the expiry cut the compaction's output in 3 of 3 runs.

**The benchmark.** The parts of one run once reported different last versions. They do not communicate, and each reads the last version 10 s after the load should have ended. Pausing one of two parts for 14 s reproduced it (730 against 815), and for 4 s did not. So a late part suffices, without a stale read. The logs of the original run were not kept. The error now names that cause.
