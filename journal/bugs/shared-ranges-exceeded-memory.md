# Shared ranges exceeded a store's memory (suspect-19)

**Found by** a model's reading, and shown on real processes.

**Symptom.** One store's storage stalled behind a cut link while its peers scanned cold ranges of 28 kB. It reached a resident size of 433 MiB with `--memory 256MiB`, and its peers 268 MiB.

**Cause.** Only its 256 frames, of up to 2 MiB each, limited the queue of shared ranges.

**Fix.** Frames are also dropped while the queue has a 64th of storage's memory. The same load then gave 269 MiB, and 260 MiB on the peers. That remaining excess was not examined.

**Test.** `TestQueueOfSharedRangesIsLimitedByBytes`.

**Cost.** More cache misses on a store that was behind.

**Drain buffers** did not exceed the budget. With 16 partitions, 32 nodes, 3,200 writers of 18 kB of keys and repeated stalls of the commit log, no store passed 159 MiB of 256. The run had four cores, and the buffers still have only a limit per partition.
