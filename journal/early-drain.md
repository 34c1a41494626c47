# Draining entries before they are synced

## Problem

A commit waited for two quorum syncs in series: its entry's, and then its batch's. When idle that
made seqkv slower than PostgreSQL. At 60,000 tx/s, timestamps showed an entry reaching the sequencer
2.7 ms after the leader had appended it, of which 1.7 ms were its own commit.

## Options

| Option | Verdict |
|---|---|
| Send entries early, but resolve them only once they are committed | Saves the summarizing and one hop, about 0.3 ms. Not built. |
| Resolve early; the batch is a later record of the same log | Chosen. Raft commits a record only with all before it, so one sync can cover both. |
| The same, and delay the sync of entries by up to 2 ms until their batch arrives | p50 7.8 to 8.0 ms, against 7.5 to 8.5 for the other settings of that run; 0.3 to 0.5 fewer cores. Within the noise, so not kept. |

## Safety

The danger is a leader change that loses entries and gives their positions to others: the batch
would continue the commit log in every respect, and commit the wrong transactions. So an early chunk
names its last record by Raft index and term, the sequencer's batches carry that guard, and a leader
appends a batch only if its log has the record. The refusal ends the sequencer's tenure like any fence.

- A stream that resumes gets a new guard only from a log that has the previous one. Otherwise a later,
  valid guard would hide the loss.
- The standby drains durable entries only. It would otherwise be refused too, right after taking over.
- Only partition 0 has the batches in its log. Other partitions, and PostgreSQL, drain as before.
- The sequencer's state machine did not change. The store client tracks the guard.

The first version turned this on at cluster version 2, on the argument that no release had that
version yet. The independent check mixed it with an earlier build that also spoke version 2 and
ignores guards, and lost acknowledged commits in 3 of 3 runs. It now needs version 3. The planted bug
"no guard" and the fault `lose-drained-entries` cover it.

## Gain

Switched once per second within a run, as in [poll-loop.md](poll-loop.md#method); p50 in ms:

| Load | Without | With |
|---|---|---|
| 2,000 tx/s, 16 nodes | 2.9, 2.7, 2.7 | 2.3, 2.2, 2.1 |
| 60,000 tx/s, 400 nodes, two runs | 7.8 and 8.5 | 7.7 and 7.5 to 10.1 |
| 80,000 tx/s, 400 nodes | 15.0 | 12.6 and 12.9 |

Whole runs of `44c38b0` and its parent in turn, at 2,000 tx/s on a noisy host, could not resolve it:
p50 3.1, 6.0 and 9.0 ms without, and 5.8, 2.3 and 3.5 ms with.

The estimate under load had been 2 ms. The wait from append to cut did fall from 3.7 to 1.6 ms, but
entries then arrive in more and smaller chunks, and a batch more often waits for the sync of its own entries.
