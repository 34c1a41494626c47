# A forced recovery made a standby a second primary

Found by an independent model-run test.

**Symptom.** One store was down during a switch, and its cluster then lost the other two disks. After `cluster recover`, both clusters took commits, and neither reported the other.

**Cause.** The surviving log ended before the fence. The new primary had ended its succession, and a primary never dialed its peer.

**Fix.** After a recovery that starts a new history, a primary or fenced cluster asks its peer until that answers. It deposes itself if the peer has a higher term and is not its standby. `lost-commits` then prints what it has committed meanwhile.

**Still open.** It takes commits until that answer. A log that ends before `standby start` names no peer to ask. Waiting for the answer was rejected, because the recovery of a real primary would then need its standby.

**Tests.** `TestStandbyRecoveredToItsFormerRoleIsDeposed` and `TestKnownIssueRecoveredStandbyCommitsUntilContact`.

**Cost.** One connection to the peer at each start of a log replica, in a cluster that has had such a recovery.
