# Suspected bugs without a test

Models noted these while reading the code or in runs under load.

- After a move from a store that stays in the cluster, that store may keep its copy for as long as every member has lost rows of another shard (`hasOtherCopy`).
- With five replicas, recovered stores awaited a store that had returned with a discarded history and exited. This may be the known wait of a majority for a missing store.
- With two queue partitions, `cluster recover` timed out while partition 1 awaited members that only the lost history of the commit log had added. Starting those empty was not tried.
- After an overload, one scan failed with "snapshot has a key that expired more than 5s ago".
- A store exited after a write error on a staged table, although it had logged that the write would be retried.
- Behind a proxy that hides a versioned SeaweedFS, one restore was planned without an error although the log was not listed, so it may end early at a lagging `head`.
- A backup that pins a store with hung disk writes waits 30 s, and its next attempt can choose that store again, because `exportSnapshot` confirms the pin before its checkpoint. No run was watched through all three attempts.
- An import of tiny values followed by values of 1 kB failed in one of four runs at 750 kB/s, as did that of 90a87b3. It limits the transactions in flight, not their bytes.
- During an erasure in a SeaweedFS bucket with suspended versioning and delete markers, an archiver logged a gap in one of six runs. Whether the gap was real was not checked.
- Under faults, one backup failed and some calls of `History` got `INCOMPATIBLE`. Neither was traced.
- In a cluster with stores of an earlier release, those ignore `Recovery.is_from_storage` and `log_epoch`. After such a forced recovery, one may keep the void batches of a deposed leader.
- While previous values are recorded, keys that expire in an unavailable shard may block all batches (`machine/previous.go`).
- A former primary's archiver takes no bases, so its retention may delete nothing until a switch back.
- A shard move checks the disk reserve only when it begins.
