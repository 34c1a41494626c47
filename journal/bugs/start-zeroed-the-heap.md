# One start in seven zeroed 4 GiB

**Symptom.** In one of three runs, a restarted store was ready after 6.6 s instead of 2. It logged nothing for its first 3.5 s. The first guess was that its syncs waited for the dump of the cache.

**Cause.** `AdviseHugeHeap` allocated the heap's address range with `make`. The Go runtime skips the zeroing only if no page of the allocation was used before. In 14 of 100 starts of an empty store with `--memory 24GiB`, it began with such a page, and the start took 1.3 to 2.0 s and 4,134 MiB instead of 0.06 s and 43 MiB.

**Fix.** `strings.Builder.Grow` allocates without zeroing. None of 200 starts was slow. The test is `TestAllocationOfUsedPagesIsNotTouched`.
