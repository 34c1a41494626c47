# One seed of the simulation had two traces

**Found by** one run of CI, in which `TestSeedDeterminesTrace` got two hashes for seed 5. An independent model-run test found the mechanism.

**Cause.** The simulator's root goroutine readied the next goroutine, and then ran the due timers. The real scheduler preempts it
between the two a few times in a run. The readied goroutine then ran first, and a timer that it made due fired one step early.

**Wrong guesses.** 90 further runs with other values of `GOGC` all agreed, and the CPU counters of the machine were suspected. At
`f1e70ea4` no seed had such a timer, so a planted one was needed to show the mechanism there.

**Fix.** The root selects the goroutine, runs the timers, and only then readies it.

**Test.** The second run of each seed in `TestSeedDeterminesTrace` now forces that preemption at every step. With the former order,
five of the first six seeds then differ, among them seed 5.
