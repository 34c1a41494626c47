# A malformed batch from a faulty sequencer stops every copy (suspect-22)

**Found by** a model's [reading](../invalid-input-to-storage.md).

**Run.** A sequencer was patched to omit the results of adds. With a dedicated log, one add committed and all three stores of the shard exited. No input is known that makes the unchanged sequencer do this.

**Why no fix is possible.** The sequencer alone decides results, so a faulty one can also send wrong ones that are well formed. Storage can neither invent a value nor skip an acknowledged commit, so it stops.
