# A misspelled subcommand exited with 0

outage-10 was found by an independent model-run test of the operator's tools.

**Symptom.** `seqkv cluster can_stop store-1` printed the help and exited with 0, which a script takes for "safe".

**Cause.** cobra does not check the arguments of a command without a function.

**Fix.** Every group of subcommands exits with 2 for an unknown or missing one.

**Tests.** `TestUnknownOrMissingSubcommandIsAUsageError`, which failed before.

**Cost.** `seqkv cluster` alone still prints its help, but exits with 2.
