# Commits after a forced recovery were never stored (data-5)

**Found by** an independent model-run test of replication.

**Symptom.** With more stores than replicas, `cluster recover` exited with 0 after the commit log had lost batches. Stores whose storage was ahead then skipped as many new, acknowledged batches.

**Cause.** The recovered log used the lost sequences again, and storage waited for "the next" one. Only a start compared storage with the log.

**Fix.** One mechanism serves this bug and those in [forced-recovery-versions](bugs/forced-recovery-versions.md), [forced-recovery-cold-start](bugs/forced-recovery-cold-start.md), [forced-recovery-queue](bugs/forced-recovery-queue.md) and [forced-recovery-archive](bugs/forced-recovery-archive.md).

1. The fence of a forced recovery raises the Raft term by 2^20, or by 2^40 if the silent, empty and damaged voters are a quorum. The term is durable before anything is copied, so the fact outlives the command and any crash.
2. Until a record follows that term, the log takes no proposal and passes no barrier.
3. If the term shows no loss and no running store is ahead, the leader repeats the topology, which every release can read.
4. Otherwise every store makes a checkpoint, reopens its storage and reports the position. The leader selects the last batch that every shard has, even beyond its log, and appends one record. That holds an empty restore batch, a new epoch, and the newest known topology.
5. The leader does not append it while a running store has a later batch, or while the only copies of a shard are stopped. Status and the command name those stores.

**Options rejected, by reasoning.**

- A check in the command before it forces: the uncommitted end of the logs is unknown then, and a crash would skip the rest. The stores now make [such a check](bugs/forced-recovery-refusal.md) in addition.
- Refusing whenever storage is ahead: with a dedicated log every copy is ahead, so a cluster that has all its data would need a backup.
- A jump of the sequence too: every stream relies on consecutive positions, and storage with discarded commits would be rebuilt without a word.
- A new cluster ID: it is in every identity file and handshake, and would require a restart of all nodes.

**What remains.** If one shard survives only at the end of the log and another only at a later batch, no consistent state exists, because storage cannot undo batches. The command then exits with 7 and says to restore a backup; it used to exit with 0 and keep transactions in part. In runs under load with six stores, where one shard shared the stores of the commit log, that happened in both runs whose survivor was 2.5 s behind, and not with a current survivor. `TestKnownIssueForcedRecoveryRefusesShardsWithoutCommonBatch` shows it.

**Tests.** `TestForcedRecoveryKeepsCommitsOfStorageAheadOfLog` fails without the fix. `TestNewHistoryDiscardsNothingThatRunningStoresHave` and `TestTermShowsWhetherForcedRecoveryCanLoseEntries` cover the decisions.

**Cost.**

- A forced recovery waits 2 s for reports unless all stores run. Sixteen recoveries under load took 2.6 to 3.4 s.
- The record has a new kind. A new history needs this release on all running stores, and an earlier release cannot replay a log that has the record.
- Storage does not record the latest deadline or the expiry clock. If the history continues beyond the log, the cluster acts as if a key had a distant deadline, and the expiry clock counts the outage.
- Storage starts up to one report interval (100 ms) later. Commits and reads get a few comparisons; not measured.
