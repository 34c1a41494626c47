# Cheap scripts on large values delay all clients

Found by an independent model-run test. **Open.**

**Symptom.** 48 scripts at a time that each declare 64 keys of 256 KiB gave unrelated puts a p99 of 413 ms on three busy cores, and moved the sequencer.

**Cause.** The values that a script declares cost no steps. The serial stage hashes and copies up to 16 MiB of them per batch, and two such scripts fill the memory of detached reads, after which whole batches wait.

**Why it is open.** No fix was tried. Charging the bytes to the share is not enough: their size is known only after the read, and one script still holds the stage for all of its 16 MiB. The hashing has to leave the serial stage, which changes the prefetch and the detached reads.

**Test.** `TestKnownIssueScriptsOnLargeValuesDelayOtherTransactions` counts the bytes that the stage processes.
