# outage-2: a leader whose entries did not pass kept its role

Found by independent model-run tests of link faults.

**Symptom.** The links of one leader dropped packets above 1,400 bytes, or carried less than the load. Nothing committed through its partition for as long as that lasted, and every process was ready.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Heartbeats have their own connection, and counted as progress. | A leader resigns once a quorum of healthy, responding followers has acknowledged no entry for 1.5 s, and stays out of the election for 1.5 s. The timeout doubles with each resignation of the last 30 s, so a network that is slow everywhere still commits. |
| A slow leader did decide to hand over, but Raft's transfer first sends the uncommitted entries over the faulty link. | It resigns if that transfer takes 1 s. |
| Entries that other stores forward never arrive, so the leader has nothing uncommitted. | A store pings its queue leader on the link for entries, and reports a ping without an answer after 1.5 s. It then uses another partition, or sheds its nodes. The other stores confirm the report with pings of 10 KiB. If most do, the leader is not ready and hands over, with the usual backoff. |

The third case was not in the finds. It showed when asking what the first fix does if no node uses the leader's store, as with a dedicated log.

A leader resigns only if the other voters are healthy and reach each other. Resigning is an ordinary loss of leadership, so no safety argument changes.

**Rejected.** Padding the heartbeats would turn the fault into a cut link, which is handled already. It would also cost bandwidth all the time, and delay heartbeats on every slow network.

**Tests.** `TestLeaderWhoseEntriesDoNotPassIsReplaced`, `TestOnlyFaultyLeaderResignsAfterFailedTransfer` and `TestLeaderThatReceivesNoEntriesHandsOver` show the three causes. `TestLeaderDoesNotResignForFaultsOfOthers`, `TestGroupCommitsIfEveryLeaderIsSlowToReplicate` and `TestLeaderResignsOnlyIfItsFollowersReachEachOther` guard against needless failovers.

**Cost.** One optional report field, and two pings per second from an idle store. A network on which one append takes more than 1.5 s now changes its leader until the timeout has grown. Stores of earlier releases neither resign nor confirm a report. Speed was not measured.
