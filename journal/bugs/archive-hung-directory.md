# An archive on a hung mount blocked its commands

Part of suspect-26. Found by a model-run review of the code.

**Symptom.** On a hung FUSE mount, `erase`, `restore` and `history` waited without a message and ignored SIGTERM. The archiver became unready, but logged nothing.

**Cause.** System calls do not end with a context.

**Fix.** Each call runs in its own goroutine. It is abandoned 10 s after its context has ended, or when a lookup in the archive gets no answer for 30 s either. A stopped archiver gives its last segment one minute.

**Rejected.** A fixed timeout would fail every listing of a large archive on a slow file system. So a call to one hung file of a mount that still answers ends only with a signal. The kernel can also delay the exit of a process until its request is answered.

**Test.** `TestFileCallIsAbandonedOnlyIfCanceledOrHung`. With the FUSE server stopped, the three commands now fail within 70 s, and the archiver logs the cause and exits after SIGTERM.

**Cost.** One goroutine for each call. Not measured.
