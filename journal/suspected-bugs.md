# Suspected bugs without a test

Models noted these while reading the code or in runs under load.

- `cluster remove` takes a store that has not reported since the controller's start for one with disk space.
- If a missing queue replica returns during `cluster recover`, the command can exit with 7 although the cluster is healthy.
