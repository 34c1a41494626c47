# One seed of the simulation had two traces

**Open.** In one run of CI on `e1efc530`, `TestSeedDeterminesTrace` got two hashes for seed 5, on the layout `dedicated-log`: `22fcabd879a6f895` with `GOGC=200` and `dbfe64bbbc419b4e` with 50. The other 31 seeds agreed,
and no seed violated a promise. The test keeps no logs, so the point of the divergence is unknown.

90 further runs of that seed, with `GOGC` from 15 to 200 and up to two per core, all had the first hash. In CI the simulator runs in the idle scheduling class, where it can wait for seconds.
The simulated stores do not read the CPU counters of the machine, except for the limit of cache warmers, which is always 1 there. The next step is to keep both logs of a mismatch, and to repeat the seed with `-events` under such starvation.
