# `sudo seqkv erase` left files that their owner could not read (promise-6)

**Found by** an independent model-run test of operations.

**Symptom.** After an erasure by root, `restore` and `history` failed with `permission denied` for the archive's owner, while the archiver was ready.

**Cause.** A replacement is a new file with mode 0600.

**Fix.** It gets the user and the group of the file that it replaces, or the erasure fails and leaves that file. Objects and directories that root adds, such as the missing log, get the owner of the archive's subdirectories.

**Test.** `TestErasureBySuperuserKeepsOwners` fails without the fix. It needs root.

**Cost.** A user other than root can no longer rewrite the files of another user.
