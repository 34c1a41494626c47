# Dropping cluster versions 3 and 4

## Problem

About 40 branches kept the formats of cluster versions 3 and 4, or refused a feature below them. Protocol 6 changes most of the
same files. The stored data of those versions must still open.

## Options

| Option | Cost |
|---|---|
| Keep the branches until an operator finalizes | Every new mechanism has to work at four cluster versions |
| Refuse to start below version 5 | Old data opens only through an intermediate binary |
| Delete the branches and leave the version as it is | A cluster of version 4 would get formats of version 5, and the second release would still accept its directories |
| **Delete the branches, and raise the version to 5 at the first start** | No rollback from this release to the second one, which could not run beside it anyway |

Each store proposes the ordinary finalization to version 5 until it sees that version. It then fences its identity file as before.
Batches can precede that update by about 100 ms. Only a process of the second release could misread them, and this release
refuses its handshake.

Cluster version 6 writes identity format 3. `97845f1` takes a topology that it cannot validate for damage, so it must not start
on one with more stores or shards than it knows.

## What stayed

- The replay of a shard that the second release stopped serving (`shard/recover.go`). It is needed to open that data.
- The handling of archives that earlier archivers wrote.
- The second read of an idempotency key after `STATUS_DUPLICATE`, because outcomes of the first release are still resent.

## Wrong guesses

- A check of the cluster version was also the only check that the state existed. Without it, the controller dereferenced nil
  on a new leader. The tests of package `bundled` found that at once.
- Many unit tests ran at cluster version 0, so they had never met deferred entries, winner IDs, compression or demotion.
  `TestSimulationWithPlannedRestarts` counted one verdict per entry, but a successor repeats requests to resend. It now counts
  outcomes, and requires a request or an outcome for each deferred ID. Its seed 15 shows that a deferred entry gets no request once a
  query has aborted its ID.
- Two tests make the second release damage its own data, through a node or an operator's link of this release. They now build it
  with protocol number 5 and cluster version 4.
