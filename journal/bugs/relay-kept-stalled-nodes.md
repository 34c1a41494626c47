# A relay kept its nodes while their commits did not advance

Found by three independent model-run tests of link faults.

| Symptom | Cause | Fix |
|---|---|---|
| The path from a host to the leader dropped large packets, or lost the connection for entries. The node committed nothing for the whole fault of 40 s, and stayed ready. | The relay detected the stall, but `RelayBackend.CheckReady` asked only for the leader's reports, which have their own connection. | The relay fails heartbeats and `/readyz` while the leader that takes its entries is stalled. After a redial that lasts until a ping of 10 KiB has passed. One stall makes it ping the leaders of all partitions at once. |
| With queue partitions, a host was cut off from the sequencer. 8% of its calls took over 0.9 s, and some failed. | Entries and barriers passed, and no lookup finds a request to resend. | A relay is cut off if it has had no verdict link for 1 s, and the same holder then commits a batch or renews. A host's relay fails heartbeats and `/readyz`. A store's relay, which had the same gap, reports itself as avoided with the highest penalty. |

The longest gap is now 1.7 to 2.1 s in the first case. In the second, no call failed or was slow from 6 s after the cut.

**Rejected.** A limit on the age of the oldest entry cannot tell a dead link from a slow log, and would move all nodes in an overload. It also has nothing to measure once the nodes have left. Both rules therefore need evidence that the other side works.

**Tests.** `TestNodeLeavesRelayWhoseCommitsDoNotAdvance`, `TestNodeLeavesStoreThatGetsNoVerdicts` and `TestObserverKeepsStallAcrossRedialUntilLargeFramePasses`. `TestSlowLinkIsNotStalled` and `TestRelayIsCutOffOnlyFromSequencerThatAdvances` guard against needless moves.

**Cost.** One more lock per tick of 10 ms. While one link is stalled, a relay sends 20 KiB/s of pings to each leader of a partition. After the fault it can stay unready for up to 15 s, until the stalled connection is replaced.
