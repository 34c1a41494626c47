# The set-up of the repair tests timed out

`TestImportWithoutASourceDoesNotBlockOtherShards` failed in 8 of 9 runs under the race detector on busy cores. An independent model-run test
traced it to `writeMarkedRows`, which waits until no log has the marked rows. With queue partitions, a batch adds only 241 bytes to the commit
log, so the next truncation point is about 55 batches away. The set-up slept for 250 ms and checkpointed all stores after each of them,
within one timeout of 60 s. The product was not at fault.

It now applies 1, 2, 4, 8 and then 12 batches between two checkpoints. Its condition and the timeout are unchanged.
