# PostgreSQL: remember a loss of commits

## Problem

A gateway that found a confirmed record missing exited, and kept nothing. The service manager restarted it, version 5
was issued twice, and a committed ID became aborted. Reproducing it showed a second fault: the comparison ran only after
a confirmed round. A promoted server often has no standby at first, so the gateway just hung, and an operator's restart
erased the evidence before anything was logged.

## Where to keep it

| Option | Result |
|---|---|
| A file on the gateway | Existing command lines have no directory, containers lose it, and it binds one gateway. |
| A column in `control` | 6c00ec4 ignores it, and every round would have to read it. |
| A negative `schema_version` | Stops starting gateways of both releases, but not running ones. |
| Replace `get_head()` by a function that raises | Chosen. Every append and round of both releases calls it, so the mark costs nothing until it is set. |

The mark is written before any confirmation. The first plan was to mark only the true primary, since a deposed one also
lacks confirmed records. But marking that one is right too: it must never serve. Only the exit needs the confirmation. Until
then the gateway keeps its evidence and tries the other hosts, so a return to the server with all commits needs no step
(`TestGatewayResumesOnServerWithAllCommits`).

## The override

Clearing the mark would repeat the fault. Backup and restore into a new schema is right, but copies all data and needs a
gateway that serves from a marked server. `--postgres-accept-lost-commits` appends the last batch of a restore, with no rows,
in one transaction. 6c00ec4 already applies such a batch, so it needs no cluster version. The flag takes the cluster ID,
which the override replaces, so a flag that is left in a unit file does not accept the next loss.

The mark has the highest version and ID time that each gateway saw. IDs may be dated five minutes ahead, so the clock alone
would not expire all lost ones. Cluster time moves forward to that ID time.

## Not covered

- A loss while no gateway kept running, unless [other evidence](bugs/postgres-loss-without-witness.md) is left. A new timeline shows that a promotion happened, not whether it lost anything,
  and refusing every one would turn each correct failover with restarted gateways into a manual step.
- A gateway that had not read the lost records serves until another one marks the server. Waiting for all members after each
  promotion would narrow that, but needs a timeout, which adds seconds to a failover that coincides with a dead gateway.
