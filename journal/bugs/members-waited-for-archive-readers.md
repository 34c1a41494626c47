# Members that were behind waited for the archive's readers

**Found by** an independent model-run test. It was a regression of [the fix for erased values](consumer-got-erased-values.md).

**Symptom.** 64 members with a function of 1 s, all behind the log, ran it for 25% to 30% of the time. Before that fix it was 82% and 96%.

**Cause.** Each member reopens its watch every 5 s. The new watch filled its buffer at once, and then kept one of the node's 8 readers idle for 2 s.

**Fix.** A watch whose buffer has been full for 100 ms releases its reader if others wait, and asks for another when half of the buffer is free. Members then ran for 79% and 93% of the time, in two runs on 6 cores of a shared machine. Buffers are still discarded every 5 s.

**Test.** `TestWatchWithAFullBufferYieldsItsReader`. Its first version wrongly limited the sum of 17 consecutive starts, each of which can wait for 100 ms.

**Cost.** The members now get the reads that they had waited for. In about 90 s the node used 194 and 214 s of CPU and read 59 and 73 GB, against 119 s and 23 GB without this fix.

**What remains.** A watch of a sparse prefix fills its buffer slowly, and still keeps its reader for 2 s. Avoiding the repeated reads needs nodes that learn of erasures.
