# A discarded membership made intact stores delete their logs

Found by an independent model-run test of the operator's tools. 90a87b3 has the bug too.

**Symptom.** The history that a forced recovery discarded had moved replicas of the commit log. Later the recovered stores restarted while a missing store returned with its old directory. That store did not exit, and the others deleted their logs. With two moves, 20 acknowledged commits and the cluster were lost. An emptied store could also stay in recovery.

**Cause.** `mergeMemberships` took the committed membership with the highest index from any reply, although indexes of two histories cannot be compared. A replica that the membership lacked reported `RoleRemoved`, and its store deleted the log.

**Fix.** A log whose last term precedes a forced recovery that another log has an entry of contributes no membership of its own. That includes the local log, so the returning store finds the new members and exits, and a membership that was adopted before a later log answered.

**Rejected.** Ignoring such a log entirely: it may be the only one to know that a surviving membership is committed, and a member that this membership added would count as removed. So it still confirms a membership that a later log has.

**Tests.** `TestDiscardedMembershipRemovesNoReplica` and `TestLogFromBeforeForcedRecoveryConfirmsSurvivingMembership`. The four original cases pass on real processes.

**Cost.** None: no message or format changed. A store of 90a87b3 that restarts still has the bug.
