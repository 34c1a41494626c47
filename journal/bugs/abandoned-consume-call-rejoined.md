# An abandoned call of a consumer joined again after its member had left

`TestMembersCopyARangeInOrder` ran out of its minute in CI under the race detector. The first guess was a lack of CPU. With four copies on eight
cores it took 5 to 62 s, and 2 of 32 runs failed. The consumer's status showed why: it had up to eight members where four were running, and its
position stood still for up to 12 s at a time.

A `Consume` call over the network goes on in the node after its caller's context has ended. `RunConsumer` then left with a second call.
The next round of the first call found no record of its member, and joined again. That record held its partitions for a whole lease, so
all members waited at the next range delete. A member that waits is nearly always inside a call, so each one that left meanwhile
did the same, and the stall sustained itself.

A call that has seen its member now returns no changes once the record is gone. The next call of a live member joins as before.
A call that reaches its node only after the leave can still join, and delays its partitions by one lease.

`TestAbandonedCallDoesNotRejoinAfterLeave` fails without the fix. The fix has no cost.
