# `cluster replace` waits for another lost store

Found by an independent model-run test of the operator's tools. It is open, and the third release has it too. No data is lost.

**Symptom.** Two machines of five replicas are gone. The first `cluster replace` prints `shard "": "store-4" is unreachable` without end, although its new store has the copy. A procedure that replaces the stores in turn never reaches the second.

**Cause.** `PlanProgress` keeps a leaving copy, and with it the store that is being removed, until every member of the shard has reported a complete copy. The other lost store is such a member. The command waits for that removal.

**Workaround.** Pass `--no-wait` for all but the last lost store. A command that already waits returns once the others are replaced.

**Rejected, without an implementation.**

- Completing the move without the unreachable member would delete a leaving copy earlier, and change the majority on which the truncation of the log relies.
- Ending only the wait would report success while the old store is still a holder. A store that is stopped then might have a copy that the others still need.
- Failing the command would also fail it for a member that merely restarts during a long copy.

**Test.** `TestKnownIssueReplaceWaitsForOtherLostStore`, which also checks that both commands return after the second replacement.
