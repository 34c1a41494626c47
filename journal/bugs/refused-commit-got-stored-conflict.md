# A refused commit got a stored conflict

`TestRefusalsForAHotKeyStayTrueThroughFailovers` failed now and then with `no-effect`: an ID whose only request had been refused for a
hot key had a stored conflict. An independent model-run test showed it on separate processes, for 13 to 46 IDs in six failovers. No
refused write committed. After [the first fix](resent-entry-for-hot-key-was-aborted.md), the test still failed in 2 of 32 runs.

The followers can commit an entry and its batch, and release the refusal, while the leader fails before it has answered the proposal.
The relay then proposes the entry to the next leader, whose sequencer has no closed key and stores the conflict. The node counted
only the copies that it had sent itself. The second proposal can follow the refusal, so no mark in the verdict could show it.

| Option | Why not |
|---|---|
| Store the refusal as an abort | A refused ID may be sent again, and an overload would write an outcome per attempt |
| The relay fails the enqueue instead of proposing it again | Each change of the leader would delay all commits in flight by a heartbeat and a resend |
| The relay holds refusals and remembers the resent IDs | That set needs a time limit, and a late verdict would pass it |

Before it reports a refusal, a node now asks its relay with `TypeCheckEnqueue`. The relay answers once the enqueue has ended. It keeps
the pending request IDs of a connection, and the highest one during which its backend has resent anything. After any answer but a
confirmation, the node treats the entry as one that it has resent itself.

The flag that requires an outcome was gated on cluster version 6, at which `f1e70ea4` cannot decode it. It now needs version 7, and at
version 6 the node queries the ID as that release does.

`TestRefusalOfAnEntryThatTheRelayResendsIsNotReported` failed in 3 of 3 runs before the fix, and covers both versions.

The cost is one map insertion and one deletion in the relay for each commit with a read version, and one round trip to the relay for each
refusal, within its 400 ms. The bug remains while the node or its relay has protocol version 6.
