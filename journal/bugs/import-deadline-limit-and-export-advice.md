# Import accepted too late a deadline, and export printed no command for the rest

promise-8. Found by an independent model-run test of backups.

**Symptom.** A deadline after the year 9999 passed `--verify-only`, and the import then stopped at no exact line. An export whose snapshot expired did not print the documented command.

**Cause.** Only the node checked the limit, for a whole chunk. The export's case for an expired snapshot returned before the one that prints the command.

**Fix.** `parseEntry` checks the limit. The export prints both messages.

**Test.** `TestInvalidLinesAreNamed` and `TestExportSucceedsOnlyWithOneVersion`.

**Cost.** None.
