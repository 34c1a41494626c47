# CI in lanes

## Problem

`.ci/run` took 39 minutes on 32 cores. Its steps ran one after another, and those with clusters wait in real time.

## Measurements

On a machine with other load, so only the CPU times are exact.

| Work | Cost |
|---|---|
| Simulation of 32 seeds with the planted bugs, from a cold cache | 60 core-minutes, mostly builds |
| Fuzz tests | 35 core-minutes, mostly builds |
| Package `test` | Over 4,100 s of test time, of which 290 s are tests that must run alone |
| Package `bundled`, package `engine` | 270 s each |

## Options

| Option | Result |
|---|---|
| Everything at once | At load averages of 150 to 330, five tests of package `bundled` timed out |
| Fixed cores for every job | The estimate was 77 minutes of eight cores, of the 72 that fit, and the cores of waiting tests stay idle |
| **Four lanes of eight cores for jobs with clusters, and the idle scheduling class for the others** | Chosen |

A lane takes the next job when it is free. Each job has a network namespace, so jobs cannot take each other's ports, and every module,
also of the earlier releases, is downloaded first. Package `test` is divided into three jobs by the index of each test in its list.
The known issues ran twice, once for their output, and now run once.

## The first run

From a cold build cache on 32 cores, the simulation ended after 1,212 s, because it gets only idle time. The longest jobs in lanes were the
store's faults under the race detector (756 s) and a third of package `test` (530 s). All other packages under the race detector took over 1,000 s
in one job and ended last, so they are two jobs now. The lanes have about 4,500 s of work, which is 19 minutes each, and the checks of the
installation follow. So the goal of 20 minutes from a cold cache needs less work, not another order.

In the second run, the race detector's own code crashed with SIGSEGV under `synctest.Run`, in package `sequencer`. The runtime of Go 1.26 gives
all timers of a bubble one race context (`unlockAndRun` in `time.go`), and threads can use it at once. That is the likely cause; golang/go#78156
reports a failure of the detector under `synctest` too. That package now runs on one thread under the detector, which still finds races by their
missing order. Other packages with bubbles could crash alike.

## From 28.5 minutes

The run on 2f9823d2 took 1,710 s, with installed tools and 49 test results from the cache. The lanes had 4,339 s of work and ended after about
1,120 s. The simulation ended at 1,626 s, and two serial checks took 84 s more. An earlier run without cached results had 4,800 s in the lanes.

| Change | Effect by itself |
|---|---|
| One simulator for all planted bugs, directed faults, and a search that widens ([details](simulation.md#one-build-and-directed-faults)) | The whole job takes 97 core-minutes with a warm build cache: 986 s on six cores. It no longer has a serial tail. |
| All tests compile before the lanes start, while the packages install | `-p 2` had also limited the compiler to two of a lane's eight cores. Not timed. |
| `-trimpath` | Each of three jobs compiled earlier releases in a new directory, which the cache cannot serve without it. A cached release takes 3 s. |
| Seven packages without real time run in the idle class | About 500 s of package time leave the lanes, which is 250 s of a lane at `-p 2` |
| The linter and `buf` are installed by their idle jobs | Their builds no longer precede the lanes. Not timed. |
| The checks of the installation and the examples are lane jobs | 65 s and 37 s on six cores, beside other lanes, instead of 84 s at the end |
| Package `archive` has its own lane under the race detector | A cost of about 130 s of a lane. Beside a second package its clusters starved. |
| `-count=1` | A cost: with `-trimpath`, a new clone would otherwise get the results of an earlier run |

The sum of the earlier package times gives about 4,200 s in the lanes, so 1,050 s each, after a set-up of an estimated 60 to 150 s.
That is 19 to 20.5 minutes; it is derived, not run. The lanes are now the limit, and most of their time is waiting.

| Not done | Why |
|---|---|
| A fifth lane, or a higher `-p` or `-parallel` | Each gives tests with timeouts less CPU |
| Packages `engine` and `consensus` in the idle class (about 340 s of a lane) | They mix models with tests in real time |
| Linking the test binaries before the lanes (an estimated 165 s of a lane) | `go test` does not cache them, so it needs a runner of its own |

## Measured

`e1efc530` took **1,172 s** from an empty build cache, with installed tools and no other load: 95 s of set-up, and then the lanes and the simulation ended within 40 s of each other. Two jobs failed.
One was [a divergence of the simulation](bugs/simulation-diverged-once.md). In the other, `TestMembersCopyARangeInOrder` ran out of its minute under the race detector. It takes 9 s alone and 13 to 24 s on two cores, where
one of four runs of `2f9823d2` timed out too. Its members wait for each other at every range delete, so its time follows the latency. The root package now has a lane of its own, which adds about 40 s by estimate.

## The lanes alone

CI then failed twice on commits that had just passed a full run. The idle class takes no CPU time from a lane in theory, but at a load
average near 200 the lanes still shared caches, memory bandwidth and the disk with 32 simulators. About 830 tests depend on real time.

The jobs without real time now run first, and the lanes afterwards. Under the race detector a lane runs one package at a time instead
of two, and two of the store's fault tests instead of three. No test was dropped or eased. The former schedule is
`scripts/test-under-load.sh`, because four of its failures were bugs of the product: [a rebalance that omitted a
store](bugs/rebalance-omitted-late-store.md), a large read that started again, a refused commit with a stored conflict, and an abandoned
call of a consumer that joined again.
