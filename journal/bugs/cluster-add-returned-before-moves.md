# `cluster add` reported completion before any data had moved

**Symptom.** `seqkv cluster add` printed `complete after 0.1s`, and `cluster status` showed no pending work. The moves began afterwards.

**Cause.** Pending work was the difference between the topology and the stores' reports. The change that adds a store assigns it no copy: the planner does that over many rounds, a few shards at a time. `set-placement automatic` had the same gap. `remove`, `replace`, `rebalance` and `set-replicas` assign their copies in the change itself.

**Fix.** Such a change sets `Process.is_balancing`, which status lists and the command awaits. It is in the topology, so it survives a failover. The planner clears it when the store has 85% of the mean bytes and no copy on its way, or when it has had nothing to do for 3 rounds. While bytes are uneven it takes 33 such rounds, which outlast the cooldown of a moved copy. In the planner's model, the emptiest store had 0.76 to 0.95 of the mean at that point, in 20 runs with 4 to 24 stores.

**What failed first.** With processes, the command still returned after 3 rounds with no copy moved. Sizes have only the rows of the last checkpoint, so a cluster that was just loaded looked empty for up to 30 s. A store below 1 GiB now makes a checkpoint when another begins to balance, and marks its sizes as preliminary until then.

**Rejected.**

- Waiting until nothing is pending: under load, the planner may always have some move.
- Refusing to measure during the checkpoint: the planner takes an unmeasured copy for a missing one.
- A checkpoint on large stores too: stores are added when a cluster is busy, and their sizes are good enough.
- Moving by shard count in the change itself, as `rebalance` does: a cluster of three may have one shard, and the planner would then move the data again.

**Tests.** `TestClusterAddReturnsOnceTheStoreHasItsShare` fails without the wait, and without the checkpoint. The rules have the tests `TestBalancing...` on the model.

**Cost.** The command takes about 5 s on an empty cluster. With 37 MiB on three stores, which the planner does not divide, it took 38.5 s. Before cluster version 6 it commits the change and exits with an error, because an older leader would never clear the field.
