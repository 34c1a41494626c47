# The tests of repairs tolerated a rebuild (test-6)

**Found by** a model-run review of the tests' history.

**Symptom.** `writeMarkedRows` accepted storage that was being replaced, and `TestBlockThatEveryCopyHasLostFailsOnlyItsOwnReads` made an extra checkpoint to avoid that. Either could hide a rebuild that a bug had caused.

**Cause.** The tests kept 256 KiB of log and wrote a batch of 1.5 MB. So the log was rightly truncated past the slowest copy.

**Fix.** They keep the log until every copy is durable. `writeMarkedRows` fails if any engine is replaced, and the extra checkpoint is gone. Tests that need a short log afterwards restart with one.

`readWithLivePeers` stays. It repeats only the two refusals that `store.Log.Read` requires ([storage-repair.md](../storage-repair.md)), and neither can hide a rebuild or a wrong final answer.
