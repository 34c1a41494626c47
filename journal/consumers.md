# Named consumers, and watches from the archive

## Problem

A consumer that was 12 minutes behind got `HISTORY_TRUNCATED`, although the archive had its changes. Each program stored its own
position, none could share the work, and nothing showed a lag. The goal is that four processes catch up at 180,000 tx/s, with the commit
p99 within 1.1 times. [Previous values](previous-values.md) have their own entry.

## Where the position is

| Option | Result |
|---|---|
| In the replicated state, with a new field in each commit | Not built. It needs a cluster version, code in both backends, in backups and in the standby, and a change of `Commit` in five protocols and four libraries. |
| Ordinary keys, and a checkpoint that is one condition and one put | Built. No store knows of consumers, and a library's whole loop is 60 lines. |

The price is that scans of all keys show them, and that an import can bring positions of another cluster. A position that is not below the
version of its own row reveals that.

One key for all members would make their checkpoints fail each other. One key per partition would make a checkpoint 16 conditions
and 16 puts. With one key per member, moving a partition rewrites that key, which is the fence.

A token's scope could have covered the consumer's name, as it does an idempotency key. Then a token for `mail/` could not call its
consumer `mailer`. The prefix is in the member's key instead, so the check of a commit needs no read.

## Calls instead of a stream

A call returns what follows the stored position, so it has no state that a failover could lose, and an unknown outcome needs no query.
It costs a scan per call, and the member waits for its commit before it gets more. The node decodes the next
events meanwhile.

## Range deletes

A range delete has keys of every partition. Giving it to every member applies it several times, and a slow member then deletes what a
fast one has put since. So it is a barrier. Without the wait for the others, `TestMembersCopyARangeInOrder` fails.

An expiry of thousands of keys is one version, and its effects may not fit one transaction. An offset within the version would shift
when an erasure rewrites the archive. Positions per partition already allow 64 steps, so a large version is divided by partition.

## Catching up

`scripts/bench-consumers.sh` on one 32-core VM: 60,000 trades per second on 24 cores, and the archiver and the four processes on the other 8. Each
member commits an add with each call of 5,000 changes. The p99 is that of the step with the catch-up over that of the step before any.

| Source and client | Trades per second, three runs | Commit p99 |
|---|---|---|
| Archive, embedded | 276,000, 261,000, 283,000 | 1.72, 1.61, 1.80 times |
| Archive, `Dial` | 142,000, 137,000, 139,000 | 1.31, 1.41, 1.47 |
| Log, embedded | 184, 179,000, 173,000 | 1.32, 2.65, 20 (198 ms) |
| Log, `Dial` | 189, 129,000, 122,000 | 3.04, 1.96, 2.47 |

These are of commit `98e9eda8`. The next rows are single runs of `STEP=5 BACKLOG_STEPS=3 scripts/bench-consumers.sh bin SOURCE control:0 embedded:5000 dial:20000`,
and the commits were not alternated. The control keeps the members' cores busy without a call to the cluster. On a busy host, the VM's cores waited
67 to 82 s for the host's, against 1 to 3 s otherwise.

| Commit and source | Embedded, trades per second | `Dial` | p99 before, ms | Control | Embedded | `Dial` |
|---|---|---|---|---|---|---|
| `2f9823d2`, archive | 271,000 | 163,000 | 10.4 | 13.8 | 15.1 | 11.5 |
| `2f9823d2`, log | 224,000 | 0 | 9.7 | 12.5 | 22.4 | 14.4 |
| `89e1ab62`, log | 195,000 | 171,000 | 10.3 | 11.6 | 19.7 | 13.6 |
| The same, host busy | 133,000 | 172,000 | 16.3 | 32.4 | 32.6 | 42.6 |
| `89e1ab62`, archive, host busy | 267,000 | 153,000, 163,000 | 12.3 | 25.4 | 23.2 | 51.8, 144 |

So on a quiet host, from the archive the p99 is within 1.1 times that of the control, and the rest is the shared machine. From the log it is 1.2 to 1.8 times that of the
control, which is the cost in the stores.

CPU per trade and member, from profiles on a loaded machine:

| Source | Stores | Node | `Dial` client |
|---|---|---|---|
| Log | 6.5 µs: 4 to read and join, 1.6 under the hub's mutex | 4.2 µs embedded | 2 µs |
| Archive | None | 3.6 µs embedded, 4.2 µs in `seqkv node` | 1.8 µs |

Every member decoded every transaction and kept a quarter. Now the store, or the reader of the archive, omits the other members' partitions, and the
Go client decodes a response into two arrays. On three cores with one idle store, one run each:

| Source and client | Trades per second | Store, µs per trade and member | Node | `Dial` client |
|---|---|---|---|---|
| Log, embedded | 50,000 to 72,000 | 5.9 to 5.1 | 7.9 to 4.6 | |
| Log, `Dial` | 52,000 to 57,000 | 5.6 to 5.6 | 5.0 to 3.3 | 2.7 to 3.0 |
| Archive, `Dial` | 109,000 to 129,000 | 0.2 | 4.3 to 3.7 | 2.0 to 1.8 |

The large VM showed no gain in the rate from that. Two things remain:

- **Each member replays the log by itself.** Four at 180,000 tx/s take about 3.7 cores of the stores, three quarters of it to read, decompress and join.
  One cursor for all would have to wait for the slowest member, and so to know which watches belong to one consumer. That was not built, because a member
  that is far behind starts in the archive if its node has one.
- **A member's round is serial:** the scan, the encoding, the transfer, the decoding and the commit. The next call needs the committed position. `Dial` adds the
  middle three, and reaches about 170,000. It was not traced how that time divides.

Python spent 4.8 µs per change in its parser and 1 µs in its types. A loop over the elements of an array, instead of a call for each, made
the former 2.5 µs. That is still about 40,000 trades per second for each process at best.

## What was wrong

- **One run of three advanced by 184 versions per second.** The guess was a range delete or a large transaction. The likely cause is the hub's rule that a
  late watch waits to share the next replay: with three members on one store, the last waited until the others had caught up, and the
  position of a consumer is that of its slowest member. That was read from the code and reproduced in `TestCatchUpDoesNotWaitForAReplay`; the
  logs of that run were not kept. Members are exempt now, up to five cursors.
- **That fix was not enough:** the next run of the script had a consumer that did not advance at all. The five included cursors without watches, which
  stay for 5 s, and a congested connection left one behind each time: its watch left within a batch, so it could not return to its cursor. Now only
  cursors with watches count (`TestCatchUpWaitsOnlyForCursorsWithWatches`), and a congested watch finishes its batch. The cause was again read from the code.
  Six later catch-ups from the log had no such stall.
- A call whose scan took more than its second of waiting returned no changes, however many were buffered. Reading the code found it.
- The simulation of consumers failed in 5 of 30 seeds with `HISTORY_TRUNCATED`. Its stores keep the log for 5 s unless the layout says otherwise.
