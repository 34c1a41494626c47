# Backup and restore

## Versions after a restore

A restored cluster must start above any version that the old one could have issued. The backup knows
only its own version; the old cluster went on after it.

| Option | Result |
|---|---|
| Backup version plus a constant such as 2⁴⁰ | Restoring one file twice gives the same base, so the second cluster repeats the first one's versions. |
| A restore counter in the high bits | The same: the counter is in the file. |
| A random base | Not above. |
| A multiple of the restore time | Chosen. Every cluster stays below `k × time` if it averages fewer than `k` commits per unit. |

The factor is 4 per microsecond: above the resolver's limit, and it keeps versions below 2⁵³ until 2041,
so `jq` and JavaScript read them exactly. A factor of 1,024 would also keep an old cluster that is left
running from catching up for much longer, but loses that.

A first draft took the larger of the time-based value and the backup version plus a margin. For a backup
taken soon after a restore the second term wins, and two restores get the same base again.
`TestRestoreDoesNotRewriteHistory` has that case. The margin now applies only if the clock is visibly
behind the backup. Refusing the restore then was rejected: a wrong clock in the old cluster would make
its data unrecoverable.

## The version moves in the first batch

If it moved in the last one, version 0 would name partial data for five seconds, and an interrupted
restore would still look like a new cluster, into which a second restore could mix another file. The
cost is that an interrupted restore cannot resume.

The store server refuses reads while its view says "restoring". That view can be older or newer than the
snapshot that served the read, so the PostgreSQL backend also checks the snapshot.

## Checksums

One CRC-32C per frame, accumulated over the whole file, detects missing, repeated and reordered frames
as well as damage, and names the offset. `TestDamageIsRefused` tries every truncation, every flipped bit
and every removed or repeated byte range of a small file. Restore reads the file twice so that nothing is
written before all of it is known to be sound; that rules out restoring from a pipe.

## Rate limit

The client waits between chunks and TCP passes that on to the store, so no backend needs to know the
limit. The default of 32 MiB/s equals the bundled store's default copy rate. The file is synced every
4 MiB so that its writeback cannot stall a store on the same disk.

That the default keeps p99 under 50 ms is not shown. The one run, on PostgreSQL at 10,000 tx/s of `trade`
for 11 s, had p50 30 ms and p99 116 ms, with the backup at 29 MB/s. The host was taking up to 2.7 cores from
the VM, and the run just before it, at 13,000 tx/s without a backup, had p99 65 ms. The bundled backend was
not timed.
