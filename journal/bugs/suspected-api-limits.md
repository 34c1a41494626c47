# Suspected gaps in the limits of the API (suspect-18, suspect-19)

Found by a model's review of the code. Each was run against three stores and a node with `--api-memory 256MiB` that was the sequencer,
all on three cores of a loaded machine.

## Memory: refuted, except for the conflict window

The node may take three times the budget, 768 MiB, plus about 100 KiB per connection.

| Case | Result |
|---|---|
| 2,000 HTTP/2 connections send pings, but no request, and read nothing | 400 MiB resident, 176 MiB live. The reader writes the answers itself, so it stops reading when the socket is full. |
| 200 concurrent JSON reads of 30 MiB | 735 MiB resident. Other commits took at most 0.12 s. |
| 500 concurrent JSON commits of 9,000 mutations | 739 to 777 MiB resident, in four runs |

The runtime's memory limit of 704 MiB has no share for the sequencer. In the last case the live heap stayed at or below 626 MiB. The epoch
changed in each run, and small commits took up to 10 s, but with 256 MiB more the epoch changed in all three runs too, and they took up to
8.5 s. So the limit was kept.

The conflict window and its tables take up to 1 GiB outside the heap and the budget, in `90a87b3` too, so a sequencer or standby can exceed three times the
budget. `TestKnownIssueConflictWindowIsOutsideNodeBudget` passes the share that the heap leaves within 45,000 writes, also on `90a87b3`; no run has filled the heap too. The default budget leaves 128 MiB for them, and such a window covers 5 s of only 225,000 writes per
second, where the target has 390,000. So the window was not reduced, and the README lists the issue.

## Tokens: as specified

- A read-only token opened all 16 long snapshots, and another token's then got `OVERLOADED`. Commits, a backup and a small export work while all are taken.
  A quota per token would refuse programs that use the documented 16 with one token.
- A token with a prefix aborted an ID, and another token's commit with it got `STATUS_ABORTED`. No fix is possible: an undecided ID has no keys and no
  owner, and every writer must be able to abort its own. The ID's 74 random bits protect it.
