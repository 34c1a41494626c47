# A moved directory made a lossless recovery start a new history

**Found by** an independent model-run test of the [detection of copies](forced-recovery-old-disk.md).

**Symptom.** One store was lost, and another's current directory was moved with `cp`. After `cluster recover` the version jumped from 50 to 7·10¹⁵. With a store of `90a87b3`, the command failed after it had excluded the lost store.

**Cause.** Every copy counted as old.

**Fix.** The command first asks the stores whether the result depends on a copy. If so, it changes nothing until `--copied-directories` says whether the copies are `current` or may be `old`.

**Rejected, by reasoning.** Deciding from the logs. A store that ran on after the copy was taken, while the other survivor was down, leaves the same bytes as one that did not. Either default is therefore wrong in one case.

**Test.** `TestForcedRecoveryFromMovedDirectoryContinuesHistory`. The original case also continues at version 51 with a store of `90a87b3`, and after a rollback to it.

**Cost.** One flag, one field of the report, and fields of the request and of probes that earlier releases ignore. Their command cannot complete a recovery that depends on a copy.

The first version of this fix [could ignore the flag](copy-decision-ignored.md).
