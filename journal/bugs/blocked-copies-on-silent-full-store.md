# A missed report postponed the reassignment of copies on a full disk

**Found by** a model's review of the controller after [a related bug](removal-beside-silent-full-store.md).

**Symptom.** Copies that waited for space on a full store never went to another one if that store was briefly silent once per `--rebuild-delay`.

**Cause.** The controller read only the reports of live stores, so each silence restarted the delay.

**Fix.** The delay follows the store's last report. The reassignment still needs a current one.

**Test.** `TestBlockedCopiesAreReassignedDespiteMissedReports` fails without the fix. On real processes, with `--rebuild-delay 12s` and the full store paused for 4 s of every 9, a removal completed within 18 s. Without the fix it had not completed after 63 s.

**Cost.** None.
