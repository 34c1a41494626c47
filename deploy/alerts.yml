# Prometheus alert rules for one cluster whose processes are scraped as the jobs seqkv-store, seqkv-node
# and, if there is an archiver, seqkv-archive. prometheus.yml has those jobs.
groups:
  - name: seqkv
    rules:
      - alert: SeqkvStoreDown
        expr: up{job="seqkv-store"} == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Store {{ $labels.instance }} is down. With three replicas, a second failure stops commits."}
      - alert: SeqkvStoresNotScraped
        expr: absent(up{job="seqkv-store"})
        for: 5m
        labels: {severity: page}
        annotations: {summary: "The job seqkv-store has no targets, so no other seqkv alert can fire."}
      # The stores report this, because nodes may be down or not scraped. The range needs two scrapes.
      - alert: SeqkvNoSequencer
        expr: max(changes(seqkv_store_batch_sequence{job="seqkv-store"}[2m])) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No batch commits, so every commit fails. 'seqkv status --ask-stores' has the state."}
      - alert: SeqkvLogWithoutLeader
        expr: max by (group) (seqkv_log_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Log {{ $labels.group }} has no leader. 'seqkv status --ask-stores' names the awaited replicas."}
      - alert: SeqkvDiskFull
        expr: seqkv_log_disk_full == 1
        labels: {severity: page}
        annotations: {summary: "Store {{ $labels.instance }} refuses writes until disk space is freed."}
      - alert: SeqkvCheckpointStalled
        expr: seqkv_storage_checkpoint_age_seconds > 300
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Store {{ $labels.instance }} has not checkpointed for 5 minutes. Writes will stop."}
      - alert: SeqkvStoreRefusing
        expr: sum(rate(seqkv_store_refused_enqueues_total[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Stores refuse {{ $value }} commits per second. 'seqkv status' has the cause."}
      - alert: SeqkvCommitLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(seqkv_node_request_seconds_bucket{stage="commit"}[5m]))) > 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Commit p99 is above 50 ms. 'seqkv top' has the slowest stage and the busiest keys."}
      - alert: SeqkvOverloaded
        expr: sum(rate(seqkv_admission_refusals_total[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Nodes are refusing {{ $value }} transactions per second."}
      - alert: SeqkvTransactionsAborted
        expr: sum(rate(seqkv_sequencer_entries_total{result="aborted"}[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Transactions wait more than 4 s in the queue, or clients get no verdicts."}
      - alert: SeqkvMissingCopies
        expr: max(seqkv_store_missing_copies) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} copies of shards are missing. 'seqkv cluster status' lists them."}
      - alert: SeqkvCompactionBehind
        expr: seqkv_storage_level0_sublevels >= 20
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Compaction on {{ $labels.instance }} is behind. Checkpoints wait at 24 sublevels."}
      - alert: SeqkvReplicaRecovering
        expr: seqkv_log_recovering == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Store {{ $labels.instance }} does not count toward a quorum. Pause rolling restarts."}
      - alert: SeqkvReplicaLag
        expr: seqkv_log_replica_lag_entries > 10000
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Replica {{ $labels.member }} is behind in log {{ $labels.group }}."}
      - alert: SeqkvSlowFsync
        expr: histogram_quantile(0.99, sum by (le, instance) (rate(seqkv_log_sync_seconds_bucket[5m]))) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Fsync p99 on {{ $labels.instance }} is above 20 ms."}
      - alert: SeqkvStorageStalled
        expr: rate(seqkv_storage_stall_seconds_sum[5m]) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Writes on {{ $labels.instance }} wait for memory. Raise --memory or add stores."}
      - alert: SeqkvPostgresFailures
        expr: rate(seqkv_postgres_round_failures_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "PostgreSQL does not confirm the writes of {{ $labels.instance }}."}
      - alert: SeqkvLeaseChurn
        expr: sum(increase(seqkv_sequencer_phase_changes_total{phase="holding"}[10m])) > 5
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The sequencer keeps changing. Ignore this during a rolling restart."}
      - alert: SeqkvConflictRate
        expr: sum(rate(seqkv_sequencer_entries_total{result="conflict"}[5m])) / sum(rate(seqkv_sequencer_entries_total[5m])) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Over 10% of commits conflict. 'seqkv top' lists the keys."}
      - alert: SeqkvKeyOverloaded
        expr: sum(rate(seqkv_sequencer_reservation_events_total{event="refused"}[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A key gets more transactions than it can commit. 'seqkv top' names it."}
      - alert: SeqkvVerdictsNotPushed
        expr: sum(rate(seqkv_fallback_lookups_total[5m])) + sum(rate(seqkv_unparseable_verdicts_total[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Nodes look verdicts up in the store. Check the links from the sequencer to the stores, and the running versions."}
      - alert: SeqkvCertificateExpiring
        expr: (seqkv_tls_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
      - alert: SeqkvAuthorityExpiring
        expr: (seqkv_tls_authority_expiry_timestamp_seconds > 0) - time() < 90 * 86400
        labels: {severity: ticket}
        annotations: {summary: "The certificate authority of {{ $labels.instance }} expires within 90 days."}
      - alert: SeqkvLostRanges
        expr: seqkv_store_lost_ranges > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "No peer has supplied what {{ $labels.instance }} lost to disk damage. Keep its quarantined directories."}
      - alert: SeqkvDiskDamaged
        expr: increase(seqkv_store_storage_repairs_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Store {{ $labels.instance }} has repaired damaged files. Check its disk."}
      - alert: SeqkvDiskReadErrors
        expr: increase(seqkv_storage_read_errors_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Reads from the disk of {{ $labels.instance }} fail. Replace the disk."}
      - alert: SeqkvClockOffset
        expr: abs(seqkv_store_clock_offset_seconds) > 30
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Cluster time differs from the wall clock of {{ $labels.instance }}. See 'seqkv status'."}
      - alert: SeqkvCommitClockBehind
        expr: max(seqkv_sequencer_commit_clock_lag_seconds) > 30
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The expiry clock is behind cluster time, so keys expire late. See 'seqkv status'."}
      # The primary's stores report it too, so it fires when the standby is gone.
      - alert: SeqkvStandbyBehind
        expr: max(seqkv_standby_lag_seconds{job="seqkv-store"}) > 5
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The standby cluster is copying or more than 5 s behind. 'seqkv standby status' says why."}
      - alert: SeqkvConsumerBehind
        expr: min by (consumer) (seqkv_consumer_lag_seconds{job="seqkv-store"}) > 120
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Consumer {{ $labels.consumer }} is more than 2 minutes behind. See 'seqkv consumers'."}
      # With two archivers, the one that is further ahead counts.
      - alert: SeqkvArchiveBehind
        expr: min(seqkv_archive_lag_seconds{job="seqkv-archive"}) > 5 or max(up{job="seqkv-archive"}) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The archive is more than 5 s behind. It gets a gap once the stores drop their log."}
      - alert: SeqkvArchiveGap
        expr: max_over_time(seqkv_archive_gaps_total[1h]) > (seqkv_archive_gaps_total offset 1h or seqkv_archive_gaps_total * 0)
        labels: {severity: page}
        annotations: {summary: "The archive has a gap. Later commits cannot be restored until its new base is complete."}
      - alert: SeqkvArchiveWithoutBase
        expr: max(seqkv_archive_has_base{job="seqkv-archive"}) == 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "The archive cannot restore the current state until its base is complete."}
