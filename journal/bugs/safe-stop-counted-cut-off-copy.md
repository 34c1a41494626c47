# A safe stop counted a copy whose store heard no replica of the commit log

**Found by** an independent model-run test.

**Symptom.** A store without a log replica could accept connections but open none. With a second copy down, `can-stop`, `/readyz` and SIGTERM let the last current copy stop, and the shard could not be read.

**Cause.** A store measures its lag against the last batch that it has heard of, so one that hears nothing reports none.

**Fix.** Every report already lists the peers that its sender does not hear. A store that lists all current replicas of the commit log has no current copy, takes over none, and is the last choice as a source. That also holds for stores of earlier releases.

**What was rejected.** A lag that grows with the age of the state: after an outage of the log, all stores would have looked behind, and admission would have refused commits. Counting the copy as stalled: commits do not wait for it, so it counts like one that is down.

**What remains.** Such a store is live, so its copies are not rebuilt elsewhere. Its `/readyz` and the status show it.

**Test.** `TestCopyThatHearsNoCurrentLogReplicaDoesNotCount`.

**Cost.** None measured.
