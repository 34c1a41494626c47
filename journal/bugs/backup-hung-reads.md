# One store with hung reads failed backups

Part of suspect-28. Found by a model-run review of the code.

**Symptom.** While the table reads of one of three real stores hung, four of six backups exited with 7 after 30 s. `import` and `export` succeeded, and the archiver repeated its reads and stopped at SIGTERM.

**Cause.** A backup started again only after damage.

**Fix.** A backup to a file also starts again if a store is unavailable, up to twice. `--output -` [cannot](backup-damaged-copy.md).

**Test.** `TestBackupStartsAgainAfterUnavailableStore` fails without the fix. On real processes, six of six backups succeeded, two of them in a second attempt.

**Cost.** A backup of a cluster that stays unavailable fails after three attempts instead of one.
