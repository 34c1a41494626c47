# Small damage made every store discard all its rows (data-4)

**Found by** independent model-run tests of storage and of faulty disks.

**Symptom.** With one or two flipped bits each, all three stores set their storage aside, although every key was intact somewhere.

**Causes.**

1. Pebble's size estimate reads index blocks and reports damage without a file name. The repair took that for damage outside the tables.
2. The rebuild of the expiry index scans all rows, and gave up at a damaged one.
3. Any failed repair led to a rebuild, whether or not a peer could supply the rows.

**Fix.**

1. For a cause without a file, the repair verifies the index blocks of all tables, and then their data blocks.
2. The scan skips damaged rows as the rewrite does, and records them as lost in the same ingestion, so their import adds the entries. The same repair then rewrites their tables. Repairing the rows first was rejected, because one table can have both kinds of block.
3. If every table is intact, storage is rebuilt only while each shard has an intact copy elsewhere, and is otherwise opened again.

**Tests.** `TestRepairFindsTheTableThatItsCauseDoesNotName` and `TestRepairRebuildsTheExpiryIndexAroundDamagedRows` fail without the fix.

**Cost.** The search can read all tables while storage is closed. Its time on a large store was not measured.
