# The documented search for stale rows read from other stores

**Found by** an independent model-run test of the upgrade steps.

**Symptom.** The steps compared exports through nodes that each listed one store. None of 18 comparisons was right. Six blamed a good store, whose storage the next step removes.

**Cause.** `--stores` only seeds a node. Its relay reads from the read group of its name, and without a relay it moves to a random store. The only test of the steps read the engine directly.

**Fix.** `seqkv cluster compare` pins one batch in every copy of a shard, through the request that backups use, and merges the rows. It needs no stop of the writes and no new message. It calls a store stale only for a lower version of a key, because an absent key can be a skipped put or the others' skipped delete, and stale copies can be the majority.

**What was rejected.** Pinning a node to one store: a store answers from others for the shards that it lacks or while it is behind, and in a sharded cluster equal sums would prove little.

**Test.** `TestStaleRowsAreFoundAndReplaced` follows the steps on real processes.

**Cost.** A new subcommand. Each shard costs each of its stores a checkpoint, and all copies cross the network to the command. Rows that are stale in every copy stay undetected.
