# An independent test of the standby, the history and consumers

A model that wrote none of these features ran them as unchanged processes, each in its own network namespace, on three shared
cores. Clusters had three or four stores, and most links between regions a round trip of 80 ms. The load was a few hundred
transactions per second, so this says nothing about races that need the target's rate.

## Runs

| Scenario | Faults | Checked | Runs | Result |
|---|---|---|---|---|
| Switches under the load of an independent history checker, through `Dial`, gRPC and RESP | Up to three at a random time of each switch: the command killed or paused, one or all stores of a side killed or paused, the link cut, a node paused, `cancel-switch` | Serializability, outcomes, idempotency keys, watches, deadlines, equal exports | 69 attempts in 2 runs | The run that never killed a whole cluster passed. In the other, only rules on deadlines failed, see below. |
| Promotions: following, to a fallback, during the outcomes of a new copy, after a new copy, after a catch-up from SeaweedFS | Kills, pauses and cuts during the copies, and restarts during the promotion | All rows against a watch of the primary, also after restarts and without each store; each ID's outcome; scans that accept the lag; `lost-commits` | 14 | No wrong answer |
| The runbook several times in a row, with nodes of one and of both clusters | The former primary keeps committing; the promoted side's nodes die; a fenced primary is promoted beside its successor | Each acknowledged key is either kept once or in `lost-commits`; no client goes back | 9 promotions | No violation |
| Watches and past rows of a cluster that has copied again | A switch, and a promotion to the fallback | Each watch is complete or ends without a gap | 2 | No wrong answer |
| Two consumers with up to seven members, with range deletes, expiries, adds and scripts | Members, nodes, stores and two archivers killed or paused; truncation; switches | Each key's committed changes, their order and previous values | 6 of 90 s | No gap, repeat or wrong value in about 170,000 changes |
| Random queries of the history and of past rows, a quarter with a scoped token | Two archivers killed or paused, the bucket paused, rebuilds of the index, a retention of 40 s | Each page against a watch: changes, previous values, labels, other keys | 5 of 110 s | No wrong answer in about 4,000 queries |
| Erasure, a bulk import, a restore, 4 MB transactions, 30,000 keys in one range delete, scopes | | By inspection | 1 each | One bug, see below |

## Bugs

| Symptom | State |
|---|---|
| A library that had committed on the promoted cluster failed over to the former primary | [Fixed](standby-clients.md#the-floor) |
| `seqkv erase` exited with 0, and the value was in the standby's archive | [Fixed](bugs/erasure-missed-archive-of-standby.md) |
| After a switch, nodes refused the former primary's archive, so the history failed, and so did watches behind the log | Fixed |
| `seqkv status` showed no archive for `seqkv dev --archive` | Fixed; `TestDevArchiveIsInTheStatus` |
| `TestClientLeavesAStandby` failed once under load | The test was wrong. It let a commit be refused until its deadline, and a last attempt that times out rightly makes the outcome unknown. Pauses of 200 ms showed that in 7 of 8 runs. |

## Limits that were seen

- If all stores of a side restart during a switch, the expiry clock lags by about the outage: 5.9 s after that run. Keys expire
  late, as the docs say of such an outage. The checker assumes no lag, so that run checked no deadlines.
- After each of five promotions to a fallback, `lost-commits` printed nothing and failed, because the old log no longer reached back.
  It now prints the commits that it still has, and names the missing versions.
- `seqkv erase` exits with 0 while a deposed cluster runs and has the values. The runbook now says so.
- After a promotion to a fallback, `HISTORY_TRUNCATED` could name the version of a step of the abandoned copy, and not the base version.
  A consumer that was created after the named version then ended again. The error now names the base version.
- In both runs with a bucket and a retention, a few pages reported missing versions. In the one that logged them, they were the oldest, for 3 s. The retention was probably deleting those:
  it does not wait for the index to advance its start, and `TestKnownIssueHistoryReportsExpiredVersionsAsMissing` shows that this order has the symptom.

## Not tried

TLS, mixed releases, clocks that differ, a forced recovery beside a standby, and the
history and consumers on PostgreSQL. C++ and C# met the former primary only as a fake database.
