# Approved stops ended all commits (outage-9)

Found by an independent model-run test of replication and recovery. `can-stop`, `/readyz` and SIGTERM share one check.

| Trigger | Cause | Fix |
|---|---|---|
| Another copy of a shard was on a full disk and far behind. | Any copy that had once caught up counted. After the stop it was part of the majority whose lag refuses transactions. | A copy does not count if it is over 1 s behind, or on a full disk while a majority has space. While such a copy runs, a majority of the others must remain. |
| The two followers could not reach each other. | Only the links to the leader were known. | Each store reports the peers that it does not hear. One remaining voter needs links with a quorum. |
| Three stores got SIGTERM together, and each restart took 7 s. | The 10 s for an unreachable peer ran from the signal, and any absent store ended the wait from then on. | They run for each peer's own absence, and only for peers that share a partition or a shard with the store. |

`membership/takeover.go` has these conditions, which [placement](placement-on-full-disks.md) uses too. Full disks still count
while most are full, so that the stores can be restarted in turn with larger ones.

**Tests.** New cases of `TestCheckStop`, `TestLeaderDoesNotStopAfterAFaultOfItsFollowers` and `TestAbsenceIsMeasuredPerPeer`.

**Cost.** `/readyz` now fails on every store in the first two situations. Reports have the new field `unreachable_names`, so a
cut link between two stores of an earlier release stays unknown.
