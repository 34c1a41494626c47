# A resent entry for a hot key was aborted

`TestRefusalsForAHotKeyStayTrueThroughFailovers` failed once: a commit returned `STATUS_ABORTED` after 76 ms, and no client had
queried its ID. The answer was true and final, but none of the documented causes of an abort applied.

The first guess was an overdue entry in the sequencer. The cause was in the node. It had sent the entry twice after a failover, and the
sequencer refused one copy because the queue of its key was full. The other copy could still get an outcome, so the node could not
report the refusal. It sent a query instead, which aborted the ID.

| Option | Why not |
|---|---|
| Report the refusal after that query | The ID of a refused request has no outcome, and may be sent again |
| Send the entry again until it is not refused | An overloaded key is closed most of the time, so the call would often time out |
| Let the history checker accept such aborts | It could no longer find an abort without a cause |

The node now sends the entry again with a flag that requires an outcome. The sequencer treats it as it treats every entry below cluster
version 6: it stores the conflict, and withholds the verdict for as long as a refusal takes. A second request to resend also counts as
a possible copy, because a new sequencer repeats the requests of the previous one.

`TestResentEntriesForAHotKeyAreNotAborted` got 60 aborts from 60 resent entries in each of three runs before, and none after.
