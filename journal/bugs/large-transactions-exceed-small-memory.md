# Large transactions exceed a small memory budget

Found by an independent model-run test of the core. It is open.

**Symptom.** Eight clients committed up to 3,000 mutations and conditions each, with keys of 300 bytes, range deletes and long snapshots. One of six stores with `--memory 256MiB` and two queue partitions reached 635 MiB. A repetition on four cores reached 443 MiB of anonymous memory on the sequencer's store, and about 275 MiB on the next. No answer was wrong. With `--memory 1GiB` the peak was 754 MiB.

**Cause.** Range deletes and snapshots are not needed. A profile of the repetition had 224 MiB of live heap:

| Holder | MiB |
|---|---|
| The sequencer's decoded entries | 78 |
| Chunks that the feed reads for the sequencer and for storage | 54 |
| Proposed records | 27 |
| The sequencer's background reads | 18 |

The [budget](../backlog-memory.md) gives the sequencer 40 MiB at any `--memory`: one partition's drain buffer and eight batches of 2 MiB. But each partition has such a buffer, a batch with a large entry has up to 4 MiB, and background reads hold up to 32 MiB. None of these limits shrinks with `--memory`.

**Not fixed.** Their sum does not fit into 256 MiB beside storage, so a larger share is not enough. Smaller buffers were [rejected](../backlog-memory.md#changes), because a standby must hold the batches of any holder. No code was tried.

**Test.** `TestKnownIssueLargeTransactionsExceedSmallMemory`.
