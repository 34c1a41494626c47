# Cluster version 3 without protocol version 3

## Problem

Protocol version 3 is deleted, but a cluster that was never finalized still has cluster version 3. At that version,
verdicts travelled only on direct links from the sequencer to each node, and no store stood for the lease.

## Options

| Option | Result |
|---|---|
| Refuse to serve until `seqkv upgrade finalize` | Not built. An operator who skips the step has an outage. |
| Raise the version to 4 at the first start | Not built. It would remove every check for version 4, but it ends the rollback without a command, and cuts off a store of the first release that still replicates from one of the second. |
| Relay verdicts at every cluster version | Chosen. It only deletes conditions: the relay stores nothing. |

The checks that guard stored formats of version 4 therefore remain.

A process of the second release does not relay at version 3. Next to one, a node can miss its verdict and find it
with the fallback lookup, after a second. `TestUpgradeOfVersion3WithoutFinalization` checks that history.

## Finalization

`seqkv upgrade finalize` asked the sequencer's direct service for the versions of the nodes. No cluster of version 4
has that service, which went unnoticed while 4 was the highest version; simulation seeds 11 and 203 found it. The
sequencer's relayed report would do, but it omits the nodes of a store to which it has no link, and is absent without
a sequencer. The command asks each store instead.

## Finalization right after a restart

`TestUpgradeInAnyOrderLosesNoEntry/sharded` failed once in CI with `store "store-4" speaks up to version 4`. That store had
been restarted last, and the logs end 72 ms after it became ready with the new binary. The code had two defects.

- A store keeps a peer's last report, which counts as live if it is under 500 ms old and the peer is connected. After a fast
  restart, the new connection made the previous process's report live again until the next heartbeat. After a rollback, that
  would have permitted the finalization. The status now takes the build and the version from the connection's handshake.
  Requiring a report from the current connection was not built: it would delay routing after every reconnection.
- The command read one store's view once. A store redials every 50 ms, and a PostgreSQL gateway reads the members every
  500 ms, so a ready store could also have been refused as one that "does not answer". The command now polls for up to 2 s
  before it refuses because of a store.

`TestStatusHasVersionOfReconnectedPeer` and `TestFinalizationWaitsForStatusOfRestartedStore` fail without these changes.

## The PostgreSQL upgrade test

At the default feed retention the log is reclaimed after 10 minutes, or after 64 MiB while no feed is open. The test
timed out at that default even when it wrote 64 MiB. The first guess was that a gateway counts bytes only from its
first cleanup interval, which is true but was not the cause: the workload had gained watches, which rightly raise the
limit to 1 GiB. The test now runs the workload without watches, and writes until the log is reclaimed.
