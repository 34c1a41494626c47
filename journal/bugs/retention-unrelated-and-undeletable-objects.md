# The retention deleted unrelated files, and stopped at an undeletable one

Part of suspect-14. Found by a model-run review of the code.

**Symptom.** `base/0/data`, which no archiver had written, was deleted. One base object that could not be deleted kept the whole expired log.

**Cause.** The retention deleted every name in a directory that sorted before the oldest base, and returned at the first error.

**Fix.** The catalog has only names of the form that archivers write. A deletion continues after a failure, up to 100 in a row for each base and for the log. A base whose manifest cannot be deleted keeps its parts.

**Test.** `TestRetentionKeepsUnrelatedFiles` and `TestRetentionContinuesAfterUndeletableObject`.

**Cost.** A destination that forbids all deletions gets more refused requests.
