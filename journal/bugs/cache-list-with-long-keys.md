# A store rejected its own cache list (suspect-32)

**Found by** an earlier model-run test with keys of 1 KiB.

**Symptom.** A page of the list counted as malformed, so the cache stayed cold.

**Cause.** The cache can hold a range bound that is one byte longer than a key, and the list appended another byte to it. A page of long keys could also have 32 MiB.

**Fix.** Such a bound is listed as it is, and a page ends after 1 MiB.

**Test.** `TestCacheListOfLongestKeysHasValidAndSmallPages` fails without either part.

**Cost.** None.

Floods of long keys were also suspected of exceeding `--memory` (suspect-19). With this fix, 16 clients wrote 132,000 random keys of 1 KiB in 70 s to three stores with `--memory 512MiB`. Their anonymous memory peaked at 470 MiB.
