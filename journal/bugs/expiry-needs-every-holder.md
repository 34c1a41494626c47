# data-24: an unreachable copy made a snapshot expire

Found by an independent model-run test of storage.

**Symptom.** With six stores, a link fault of 1 s made reads of an intact long snapshot fail with `SNAPSHOT_EXPIRED`, which ends an export.

**Cause.** A read of a long snapshot asks every live store, because a pin stays where it is when its shard moves. Stores that never had the pin answer "expired", and the router kept that answer when no holder was reachable. A read at a version had the same mistake: one restarted copy could answer for the unreachable ones.

**Fix.** `checkExpiryConfirmed` turns the answer into `UNAVAILABLE`, which nodes retry, unless every store that can hold shards has said "expired" or has been absent for `--rebuild-delay`. A store that reaches no holder or no quorum counts nobody as lost.

For a read at a version, a majority of the holders suffices. Such a snapshot lasts 5 s on every copy, and the error only repeats a transaction. Requiring all holders would make each such read wait for its timeout while any one store is down.

**Test.** `TestExpiryIsFinalOnlyIfNoOtherStoreCanHaveTheSnapshot`.

**Cost.** For up to `--rebuild-delay` after a store goes down, reads of a long snapshot that is really gone get `UNAVAILABLE`. Successful reads run no new code. No format or protocol changes.
