# A watch never advanced while all log reads were slow

**Found by** a model that looked for the cause of a [stalled recovery](slow-log-reads-stopped-recovery.md) elsewhere, and then shown on real processes. The timeout for hung reads of the history had made it worse than in `90a87b3`.

**Symptom.** With 5 ms per read of the log on all stores and no readahead, a watch of 600 old, small commits got only marks for 40 s. With `90a87b3` it got the commits after 35 s, and without the delay after 0.7 s.

**Cause.** A chunk has up to 2,048 records, and each takes one read. The reader gave up after its timeout, and the next store began the same chunk again.

**Fix.** A chunk ends once its reads from the disk have taken 100 ms. The watch then took 8 s, and 26 s with 20 ms per read.

**Test.** `TestHistoryAdvancesWhileAllLogReadsAreSlow` fails without the fix.

**Cost.** One reading of the clock for each chunk and for each record from the disk. A slow disk yields more and smaller chunks.
