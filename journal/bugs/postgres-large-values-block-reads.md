# PostgreSQL: conditions and reads on many large values stalled other clients

Found by an independent model-run test of clients and connectors. It is the case of [outage-15](conditions-on-large-values.md) on the other backend.

**Symptom.** Behind 1 Gbit/s, 3,000 conditions on values of 256 KiB were always aborted. Other commits took up to 4.9 s, and the epoch changed. A read of those keys got `UNAVAILABLE` instead of `INVALID_ARGUMENT`, so clients repeated it.

**Cause.** The gateway fetched each whole value, and only then summarized it or applied the limit of the read.

**Fix.** PostgreSQL summarizes values above 1 KiB. A read with enough keys to exceed 32 MiB has its own query, which returns no values if they exceed the limit. The large transactions now commit, and others take at most 0.2 s.

**Tests.** `TestLargeValuesAreSummarizedAndLimitedOnTheServer`, and `TestFlushedDeadlines` for a large value with a deadline.

**Cost.** PostgreSQL computes those hashes. A round trip can have more statements, and each row has 8 more bytes. `seqkv bench --backend postgres --nodes 100 --players 250000 --rate 10000 --duration 30s`, alternated three times on an idle 32-core VM, used 1,252, 1,273 and 1,267 µs of CPU per transaction, against 1,289, 1,246 and 1,246 before. Its values are small, so it does not measure the hashes. On a busy machine, reads of 200 keys used about 25% more PostgreSQL CPU and had 3 to 19% less throughput. Reads of 10 keys showed no change.
