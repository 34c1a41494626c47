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
