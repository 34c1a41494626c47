# An import never ended while outcomes were added faster than it copied (suspect-26)

**Found by** a model's run with a [fast appender](../automatic-placement.md), and shown on real processes.

**Symptom.** With `--copy-rate 128KiB` and one writer, the move of a shard of 2.5 MiB had not ended after 45 s.

**Cause.** Outcomes are in time order, so every workload appends to them. The import read them up to the newest, at the copy rate, although the log supplies the new ones. Appended rows were not the cause: the source omits them, and no rate limits that scan.

**Fix.** The import of outcomes ends at the `max_id_time` of a state that includes the last batch applied without the shard. A prefetch for other shards moves that bound, because their batches are applied only from then on.

**Test.** `TestImportEndsAlthoughWritesExceedCopyRate` appends rows and outcomes.

**Cost.** None. Repairs already used bounded ranges of outcomes, in requests and in the saved progress.
