# An overdue entry was skipped instead of aborted

`TestUpgradeOpensQueuedTransactions` failed once on a loaded machine. Twenty entries had waited in the queue for 5 s while all
processes were down. They were still in the log, but had no outcome, and got none after another restart.

The new holder had to read their outcomes before it could abort them. That read was slow, so their batch
[left them behind](../detached-reads.md), and asked their node to resend them. That node had restarted. The IDs stayed undecided until
a query, which is a right answer, but a lookup never became final.

A batch now waits for the outcome of an entry that is overdue. An entry that is not overdue, whose read is slow and whose node is gone,
still stays undecided until a query aborts it.
