# A leaving leader hands over to a voter that cannot win

Found by an independent model-run check of a sharded cluster's history under faults. It is open, and 90a87b3 repeats the elections too.

**Symptom.** `cluster replace` was removing the leader of the commit log, while another voter reached only that leader. Eleven transfers failed in a row, and two clients had no commit for 5.1 s. A directed case had eight or more changes of the leader in 2 of 12 runs, against 1 of 12 for 90a87b3, with stalls of up to 3.1 s.

**Cause.** `transferLeadership` chooses by the match index, and `canSucceed` checks only the link to the leader. The successor ends the term and gets no quorum. The former leader wins, and tries again without a backoff.

**Fix.** None was tried. The leader could name a successor whose reported links leave it a quorum, or skip the successor of a failed transfer.

**Test.** `TestKnownIssueLeavingLeaderChoosesSuccessorWithoutQuorum` shows the choice in the simulator, not the stall.

**Cost.** None, as nothing changed.
