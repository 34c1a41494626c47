# A restore gave up at EIO, and wrote a redirected file unchecked

promise-7. Found by an independent model-run test of backups.

**Symptom.** A bad sector in the newest base failed the restore although an older base was intact. `restore --input - < FILE` left partial data if the file was truncated.

**Cause.** EIO did not count as damage. A wrapper around standard input hid that it was a regular file.

**Fix.** `restore` and `history` take three EIOs of one file for damage. The archiver does not, because it can wait for the disk. Standard input is passed as it is, and read from its current offset.

**Test.** `TestUnreadableBaseIsReplacedByOlderOne` and `TestRestoreChecksRedirectedFileFirst`.

**Cost.** A redirected file is read twice.
