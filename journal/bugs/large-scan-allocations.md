# A large scan allocated seven times its result

`TestRestoreDoesNotRewriteHistory` failed once under the race detector: a scan of 3 MiB exceeded its 4.9 s. Four copies of the test
on one core failed at the same line. The scan was not repeated or hedged. The store's read took 1.8 to 2.3 s, and the transfer the rest.

The store allocated 21 MB for it: `append` grows a large slice by a quarter, and the finished buffer was copied and then dropped. The
detector charges for each new byte. The buffer now doubles, and a large one becomes the result.

| Under the detector, three alternating runs on a busy machine | Before | After |
|---|---|---|
| CPU of the process per scan | 281, 258, 288 ms | 190, 151, 175 ms |
| The store's read, with a quarter of a core | 1.8 to 2.3 s | 0.5 to 1.1 s |

With a quarter of a core the test still fails at times, because [jitter shrinks the window](../lanes.md#jitter-shrinks-the-window) of
the transfer. An idle cluster of `seqkvtest` takes a third of a core under the detector, and this test has four.
