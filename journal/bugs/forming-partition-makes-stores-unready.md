# A queue partition that could not form made its healthy members unready

core-2. Found by an independent model-run test of the core. Partly fixed.

**Symptom.** While queue partitions opened, one store's disk writes hung. The partitions stayed "forming", and `/readyz` failed on the healthy stores for as long as the fault lasted. Commits and reads continued. One cut link between two members also keeps a partition from forming.

**Cause.** A new group needs every member, and its replicas counted against readiness before it existed.

**Fix.** A queue partition counts for a store's readiness only once it is created, as it already did for safe stops. It takes no entries before that. `seqkv init` and `cluster set-partitions` still wait for it. On real processes, the healthy stores then stayed ready beside the hung disk.

**Open.** The partition does not form until the fault ends. It is [replaced](partition-creation-loses-member.md) only if a member is lost, and this one still reports to the controller. Choosing other members after `--rebuild-delay` was not tried, for lack of time.

**Tests.** `TestFormingPartitionLeavesHealthyStoresReady` fails without the fix. `TestKnownIssueNewPartitionWaitsForFaultyMember` shows the open part with hung writes.

**Cost.** `/readyz` no longer shows a partition that cannot form. `seqkv cluster status` lists it as pending.
