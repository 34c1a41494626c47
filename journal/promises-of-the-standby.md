# Promises of the standby

An independent model-run test listed what the docs promise of the standby cluster at `49fc8913`, and then tested it on separate processes. Pages are under `docs/`, except for the changelog. All processes shared three cores and a loopback network, with at most tens of transactions per second. No link was cut or delayed, and the clocks were equal.

| ID | Promise | Page | Test and result |
|---|---|---|---|
| SB1 | The primary never waits for its standby. | `guarantees.md` | The standby was killed or paused beside a running load, and once had full disks. Commits went on. Latency was not measured. |
| SB2 | Each state of a complete standby is one that the primary had, with the same versions, outcomes, deadlines and idempotency keys. | `guarantees.md`, `standby.md` | Three random runs compared all rows, versions and deadlines, and sampled outcomes, after each of 101 operations. Also 4 MB transactions with previous values. Held. |
| SB3 | `standby start` needs an unused cluster, cluster version 6 on both sides and the same outcome retention. The numbers of stores may differ. | `standby.md` | A used cluster and one of version 5 are refused. Pairs with 1 to 5 stores work. **Failed** for a different retention ([fixed](bugs/standby-start-ignored-settings.md)), and for stores of `f1e70ea4`, see SB22. |
| SB4 | The standby follows through restarts and broken links. Beyond the primary's log it reads `--primary-archive`, or copies again by itself. | `standby.md` | 23 restarts or emptied stores, and new copies after a short log and after a bulk import: held. **Failed:** a standby with full disks never applies the primary's deletes ([partly fixed](bugs/full-standby-ignored-deletes.md)), and `start` ignores new addresses of the primary ([fixed](bugs/standby-start-ignored-settings.md)). A catch-up from the archive was not tested. |
| SB5 | During a new copy, a promotion returns to the fallback. After `--discard-fallback`, it is refused until all rows are copied. | `standby.md` | 10 promotions to a fallback, and one with full disks. `--discard-fallback` freed full disks. Held. |
| SB6 | A primary with a standby refuses a bulk load. `standby remove` detaches the standby. | `standby.md` | Held. A standby that is attached again after the import copies again. **Failed:** the `remove` that the docs advise for a lost region detaches a new standby instead ([fixed](bugs/standby-remove-detached-wrong-cluster.md)). |
| SB7 | A standby takes no commit and no fresh read. With `--accept-lag`, each read, export and backup sees one version of the primary. | `guarantees.md`, `standby.md` | Refusals, 7 restored backups, and an export and a backup across a new copy: held. **Failed** after a forced recovery, see SB19. An export during the first copy printed nothing for 20 s. |
| SB8 | `standby status` tells the state, the lag and whether a promotion is possible. A `stopped` standby can be promoted. | `standby.md` | Held for lag, copies and fallbacks. Full disks show only as `behind`, without a `failure` ([fixed](bugs/full-standby-ignored-deletes.md)). |
| SB9 | A switch loses no commit, leaves no gap and keeps each outcome. The former primary follows without a new copy, and watches and consumers continue. | `guarantees.md`, `standby.md` | 26 switches in the random runs, conflicts across a switch, an idempotency key and a watch: held. Consumers were not tested. |
| SB10 | At most one cluster takes commits, also if a switch is interrupted or canceled. The table of roles tells how to continue. | `guarantees.md`, `standby.md` | 182 attempts with kills, pauses, interrupts and `cancel-switch`, 78 with TLS. In eight, the primary was seen fenced. None of 4,688 acknowledged adds was lost or repeated. |
| SB11 | A switch changes nothing unless the lag is at most 1 s, and cancels itself 5 s after the fence. | `standby.md` | Only as a part of SB10. The limits were not timed. |
| SB12 | The archiver of the former primary continues after a switch back. `History` can use the archive of either cluster. | `standby.md`, `history.md` | Restores and the history held, also after a restart of the archiver. After a new copy, the archiver stops advancing while its cluster is the standby, see SB21. |
| SB13 | `promote` refuses while the primary answers, and can be repeated. It keeps every commit through the version that it prints, and no later one. | `guarantees.md`, `standby.md` | 13 promotions in the random runs had exactly the rows of the printed version. The refusal and a repetition held. |
| SB14 | After a promotion, lost IDs get `ID_EXPIRED`, no version is used again, watches end with `HISTORY_TRUNCATED`, and an idempotency key applies once. | `guarantees.md`, `standby.md` | One directed run. Held. |
| SB15 | A former primary is deposed once the promoted cluster reaches it, and never follows. | `standby.md` | Held for an attached standby. **Failed** if it had been removed: the former primary keeps committing, and the warning about it ends ([partly fixed](bugs/removed-standby-ended-warning.md)). |
| SB16 | `lost-commits` prints the commits that only the former primary has, or fails with the missing versions. | `standby.md` | One run, after a restart of the former primary. Held. A truncated log was not tested. |
| SB17 | A node with both clusters uses the primary, resends its calls, finds a replaced standby and never returns to a replaced cluster. | `guarantees.md`, `standby.md` | One node served each random run, through all switches, promotions and new clusters. Held. |
| SB18 | A node with one cluster answers `STANDBY` without effect. A library that has seen the promoted cluster refuses the former primary. | `guarantees.md`, `standby.md` | Nodes with one cluster took part in SB10. Held. Libraries were not tested. |
| SB19 | A restore or a forced recovery that starts a new history stops the standby. | `standby.md` | **Failed:** a standby that is recovered from a store which missed the switch becomes a second primary ([fixed from the first contact on](bugs/recovered-standby-became-primary.md)). A restore was not tested. |
| SB20 | The standby follows through an upgrade of both clusters without a new copy. | `standby.md`, `upgrades.md` | Not tested, because of SB22. |
| SB21 | `erase` on the primary also purges the standby, and fails if that does not answer or has a fallback. | `standby.md`, `backup.md` | Held during a switch and a first copy, with the archives of both clusters. **Failed:** after a new copy, the standby's archiver blocks every erasure ([fixed](bugs/archiver-of-standby-blocked-erasure.md)). The failures with a fallback or a silent standby were not tested. |
| SB22 | Two consecutive releases run together in any mix. Archives and backups of an earlier release restore, and a rollback is possible before finalization. | `upgrades.md`, `CHANGELOG.md` | Archives and backups of both releases restored with both: 41 of 42 restores, and erasures in both directions. **Failed:** `f1e70ea4` cannot read an archived transaction with a label and previous values, and pairs with its stores stall or lose a store ([fixed](bugs/new-formats-had-no-gate.md)). |
