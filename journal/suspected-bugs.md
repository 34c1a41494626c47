# Suspected bugs without a test

Models noted these while reading the code or in runs under load.

- After a move from a store that stays in the cluster, that store may keep its copy for as long as every member has lost rows of another shard (`hasOtherCopy`).
