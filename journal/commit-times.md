# Commit times after an outage

## Problem

Commits and deadlines were dated by [one clock](expiry.md#clocks) that skips time which nothing measured. After a power outage of 20 s with one TTL key stored, commit times lagged by 20 s, and `restore --until-time` included the commits of the next 20 s and exited 0. The lag had been judged by its effect on keys, which only last longer. Its effect on a restore is a wrong state.

## Options

| Option | Why not, or why |
|---|---|
| Date everything by cluster time | A start under a wall clock that is ahead expires keys early. |
| Deadlines in cluster time, deleted when the lagging clock reaches them | A lock of 100 ms that is taken after an outage of an hour lasts an hour. |
| Add the lag to `expire_time` in every API | It would change under its reader, and a put that keeps a deadline would move it. |
| A lag per key, by its version | Right for every key, but the index and its watermark are ordered by one time. |
| **Commit times in cluster time, deadlines on the expiry clock, and the lag in reads and events** | No row or index changes. The cost: during a lag, `expire_time` is not the commit time plus the TTL. |

The sequencer and each store derive an outcome from the batch separately, and must agree in every field. So the batch says which time applies, and does so from cluster version 5. The archive needs no such gate, because batches have always carried their lag.

The history checker derived deadlines from commit times. Inferring the lag from the deadlines in the feed would have left it unknown for every commit without a TTL, so events carry it, and the rules stay exact.

## Older archives

They have no lag, but they have transaction IDs, which nodes date by cluster time before the commit. An ID that is dated after the restore point, and more than 250 ms after its own commit time, shows a commit that must not be included.

| Option | Why not, or why |
|---|---|
| Use the later of the two times | A client may date an ID 5 minutes ahead, and the restore would silently end too early. |
| **Fail, and name the last version before that commit** | The operator decides. Bases are checked too, because their times lag as well. |

## The same mistake elsewhere

- A restore, and the acceptance of lost PostgreSQL commits, started the expiry clock at cluster time, which shortened every TTL by the lag.
- The batch in which the last deadline passed had a lagging time but no lag.
- The resolver measured the wait in the queue by the expiry clock.
