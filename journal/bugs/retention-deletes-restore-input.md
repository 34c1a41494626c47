# The retention deleted the input of a running restore

data-23. Found by an independent model-run test of operations.

**Symptom.** A restore that had passed its check failed with a missing segment, and its version was gone.

**Cause.** The retention knew of no readers.

**Fix.** A restore writes a hold before it lists the archive, and renews it under a new name every minute. The retention looks for holds before it starts, and again between the manifests and the other objects. A restore that has read a manifest wrote its hold before that manifest was deleted, so the second check sees it. An archiver deletes a hold that it has seen for an hour of monotonic time. Holds are in `base/`, because an archiver could not list a directory that a restore by root had created, and the second release refuses other objects in `cluster/`.

**No fix is possible for a restore with read access alone.** It leaves no trace in the archive and does not know the old cluster's addresses, so an archiver acts the same with and without it. Any delay of the deletions is only a longer retention, whose end a restore can meet too. The restore cannot protect its input either: that can exceed its memory and disk, and can be deleted while it is copied. So it warns and goes on, because refusing would prevent restores from read-only media. Only a version that has left the retention is affected, and the restore then fails. Archivers of earlier releases ignore holds. `TestKnownIssueRetentionIgnoresReadOnlyRestore` shows the former.

**Test.** `TestRetentionWaitsForRestore`, `TestRestoreThatStartsDuringRetentionKeepsItsObjects` and `TestOnlyRenewedHoldOutlastsTimeout`.

**Cost.** The archive grows during a restore, and for an hour after one is killed.
