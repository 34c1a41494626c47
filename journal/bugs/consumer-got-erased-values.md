# A slow member got erased values

**Found by** an independent model-run test of [history and consumers](../promises-of-history-and-consumers.md).

**Symptom.** A member that was 15 s behind got a value 5 s after `seqkv erase` had returned. A caller that never committed still got it 15 s later.

**Cause.** The node keeps a member's watch and uncommitted events between calls, for as long as it calls. No erasure reaches them.

**Fix.** If the member's position is more than 6 s old, the node replaces a watch that first advanced more than 5 s ago. Counting from its start instead would starve a watch that waits for a reader of the archive.

**What remains.** Nodes do not learn of erasures, so a member can get erased values for 5 s more. A slow watch gets all that its node has buffered, as [the list of what remains](../../docs/internals/erasure.md#what-remains) says.

**Test.** `TestSlowMemberGetsNoErasedChangeFromItsStream`.

**Cost.** A member that catches up reopens its watch every 5 s, and reads its buffer again. That [slowed down many members](members-waited-for-archive-readers.md).
