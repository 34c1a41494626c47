# Short sources with slow numerals were compiled in the serial stage

**Found by** an independent model-run test, which sent distinct sources of 2 KB with 280 times `5e-324`.

**Symptom.** The median of a plain `SET` rose from about 1.5 ms to 8 to 11 ms. `f1e70ea4` had 11.7 ms.

**Cause.** The charge for numerals has a limit, because exponents in comments and strings count too. For a short source that limit kept the
charge below the steps from which a goroutine compiles it.

**Fix.** The limit no longer depends on the length. A source above 6 KB can still be charged less than it costs, by up to 2.5 times.

**What failed.** A limit of at least 100,000 steps moved the work to a goroutine, but let it take 0.76 cores. The median was still 5.3 and 5.5 ms.

**Test.** `TestCompileCostOfExponentsIsBounded` fails without the fix.

In two runs the median was then 1.8 and 1.5 ms.
