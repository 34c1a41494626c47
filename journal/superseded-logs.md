# A discarded majority must not take the term of a recovery

**Problem.** An independent model-run test of the [fix for discarded memberships](bugs/discarded-membership-deletes-logs.md) found it. The lost history had moved the commit log from stores 1, 2 and 3 to stores 1, 4 and 5. Recovery was forced on 2 and 3, which acknowledged 21 commits. Then all five were started, against the manual, with 4, 5 and 1 first. Reads returned a discarded value. Stores 2 and 3 exited, although only they had the later commits, and at least one advised moving its directory away.

**Cause.** A [lossy recovery](forced-recovery.md) is recorded only in the term. Stores 1, 4 and 5 are a complete group with intact logs. They took that term from the probes of 2 and 3, saw no log with an entry of it, and so took it for a recovery whose command had died, which a group must complete. Their leader's first entry then made their log the most up-to-date one.

## Options

All were judged by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| The position of the sender's log in a probe, as first proposed | It protects one hop. Store 1 passes the term on to 4 and 5 with its own old position. So does a store 1 that was emptied, which is a member of both groups. |
| A history ID in the connection's handshake | The ID exists only once the new history has a record, but the term travels before that. It would also cut off a replica that is merely behind, which must copy from the recovered ones. |
| A replica does not take the term until it has copied the log | A fence must raise every voter that answers. And stores 4 and 5 would go on serving. |
| Evidence only of a committed entry | A leader with an uncommitted entry would still spread the bare term, and could commit afterwards. |
| The same rule for recoveries that lose nothing | A running follower that has missed such a fence would have to recover, which needs more peers than voting does. No known history is discarded there. |
| **Every message carries the evidence** | Chosen |

## The rule

`Message.newest_log_term` is a term after the last lossy recovery of which some log has an entry. A replica records it before it uses the message's term, and passes it on. It is zero, and so not encoded, in a cluster that never had such a recovery. It needs no version check: the fourth release ignores the field, and the `last_term` of its replies counts as evidence.

A replica that learns of a recovery in this way stops voting, and cannot leave recovery until a log with such an entry answers. Then it copies that log, finds that it is no member, or exits because its committed entries conflict. One message therefore stops the whole discarded group.

Three details, each with a test that fails without it:

- **It survives a restart.** The term is stored, so the evidence must be too. It takes the place of the stored vote, which no replica uses after a start. So the log's format is unchanged, and a rollback works.
- **Only an operator gives the recovered history up.** `cluster recover` on a superseded replica starts a later history. A forced probe of a peer does not, because the recovered stores send those to all seeds.
- **An empty replica accepts evidence only once it knows its group,** and takes no such term before. Otherwise a store that was emptied and reused could stop another cluster.

## What remains

- **They serve until the first contact,** and commits that they acknowledge meanwhile are discarded. No fix is possible: until then their disks and messages are those of a restart without any recovery. `TestKnownIssueReturningMajorityServesDiscardedHistoryUntilContact` shows it.
- A replica that has the term of the fence but has never heard of an entry still passes on the bare term. That is the recovery whose command has died. If the discarded group meets only such a replica while the other recovered ones commit, two new histories exist, and the higher term wins. It needs both groups to run within the milliseconds between fence and first entry, or a recovered replica that has been cut off since then.
- If the only log with an entry is lost too, the replicas that have heard of it need `cluster recover` again.

**Tests.** `TestReturningMajorityDoesNotReplaceRecoveredLog` (40 runs, with and without `--peers` and an emptied store), `TestSupersededReplicasAwaitOperatorAcrossRestarts`, `TestEmptyReplicaTakesTermOfRecoveryOnlyWithItsEvidence`, and with processes `TestReturningMajorityDoesNotReplaceRecoveredHistory`. All fail without the rule.

**Cost.** Two comparisons per message, and 8 bytes after a lossy recovery. Not measured.
