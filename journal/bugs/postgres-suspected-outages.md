# PostgreSQL: four suspected outages (suspect-29)

Found by a model's review of the code. All were tried on real servers.

## A large range delete made all gateways unready

**Symptom.** A range delete of 10 million rows occupied the flush for about 25 s. No commit failed, but `/readyz` did for half of the run.

**Cause.** Only a new checkpoint counted as progress.

**Fix.** The owner's heartbeat has the number of rows that it has deleted, and its growth counts too. `TestAdvancingRangeDeleteIsNoStall`.

**Limit.** Later batches still wait in memory, and are refused as overload beyond its limit. The checkpoint cannot pass an unfinished
delete, because gateways of earlier releases would then serve its rows. `TestKnownIssueLongRangeDeleteRefusesOtherCommits` shows it.

## A start read the whole log

**Symptom.** A starting gateway visited every deleted record that an old snapshot retained, in a round that may take 2.5 s. It also read
the records that were kept for change feeds, and counted them as new bytes toward the limit of the retention.

**Cause.** The replay began at position 0.

**Fix.** One query bisects the log for the first record after the checkpoint. `TestStartSkipsRecordsBeforeTheCheckpoint` counts the index
entries and bytes that are read.

## A finalization could rely on old versions of gateways

**Symptom.** If its heartbeat took more than 500 ms, a gateway's status had the protocol versions of an earlier one, of any age.

**Fix.** Such a status has no versions of other gateways, so `finalize` waits or refuses. `TestStaleStatusHasNoVersionsOfOtherGateways`.
Any other status follows a fresh heartbeat, and so has every gateway that has registered.

**Cost of all three fixes.** One protocol field, and two more round trips at a start.
