# A loss in one shard blocked the moves of other shards

**Found by** a model that read the [fix of moves](lost-block-affects-other-work.md), and then shown on real processes. `90a87b3` has it too.

**Symptom.** Of four stores, the three with one shard had lost the same block. `cluster remove` of the fourth copied its intact shards, but still waited after 60 s. Without the damage it took 0.6 s.

**Cause.** `canReplaceLeavingCopies` compared the losses within the shard only if the leaving store had a loss too. Otherwise any loss of a member blocked the move.

**Fix.** It always compares them within the shard. The command then took 1.9 s, and the moved rows were intact after a restart of the other stores.

**Second fix.** An independent model-run test of the fix found that the move still waited if the leaving store was down. A member that has lost nothing of the shard now needs no comparison with it.

**Test.** `TestLeavingCopyStaysOnlyForALossInItsShard` fails without either fix.

**Cost.** None. A move still waits for a member that has lost outcomes which the leaving store has, until they are imported or expire, because that loss names no shard.
