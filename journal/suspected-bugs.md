# Suspected bugs without a test

Models noted these while reading the code or in runs under load.

- `cluster remove` takes a store that has not reported since the controller's start for one with disk space.
- Some calls of a stock gRPC client reached their deadline of 8 s during layout changes under faults.
- If a missing queue replica returns during `cluster recover`, the command can exit with 7 although the cluster is healthy.
