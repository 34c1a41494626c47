# Suspected bugs without a test

Models noted these while reading the code or in runs under load.

- If a missing queue replica returns during `cluster recover`, the command can exit with 7 although the cluster is healthy.
