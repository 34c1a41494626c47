# Run with: promtool test rules alerts_test.yml
# Each case has one sample per minute, and lists every alert that fires at its eval_time.
rule_files: [alerts.yml]
tests:
  - name: Healthy, with a store that restarts
    interval: 1m
    input_series:
      - &storeUp {series: 'up{job="seqkv-store"}', values: 1x60}
      - {series: 'seqkv_store_batch_sequence{job="seqkv-store"}', values: 0+60x60}
      - {series: 'seqkv_store_batch_sequence{job="seqkv-node"}', values: 0x60}
      - {series: 'seqkv_log_leader{job="seqkv-store", group="0"}', values: 1x60}
      - {series: 'seqkv_storage_checkpoint_age_seconds{job="seqkv-store"}', values: 120x60}
      - {series: 'seqkv_storage_level0_sublevels{job="seqkv-store"}', values: 8x60}
      - {series: 'seqkv_store_missing_copies{job="seqkv-store"}', values: 0x41 1x2 0x15}
      - {series: 'seqkv_tls_certificate_expiry_timestamp_seconds{job="seqkv-store"}', values: 0x60}
      - {series: 'seqkv_tls_authority_expiry_timestamp_seconds{job="seqkv-store"}', values: 0x60}
      - {series: 'seqkv_tls_authority_expiry_timestamp_seconds{job="seqkv-node"}', values: 31536000x60}
      - {series: 'seqkv_sequencer_entries_total{job="seqkv-node", result="committed"}', values: 0+6000x60}
      - {series: 'seqkv_sequencer_entries_total{job="seqkv-node", result="conflict"}', values: 0+60x60}
      - {series: 'seqkv_node_request_seconds_bucket{job="seqkv-node", stage="commit", le="0.01"}', values: 0+60x60}
      - {series: 'seqkv_node_request_seconds_bucket{job="seqkv-node", stage="commit", le="1"}', values: 0+60x60}
      - {series: 'seqkv_node_request_seconds_bucket{job="seqkv-node", stage="commit", le="+Inf"}', values: 0+60x60}
    promql_expr_test:
      - expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 45m
        exp_samples: []
  - name: StoreDown
    interval: 1m
    input_series:
      - {series: 'up{job="seqkv-store"}', values: 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="SeqkvStoreDown"}', value: 1}]
  - name: StoresNotScraped
    interval: 1m
    input_series:
      - {series: 'up{job="seqkv-node"}', values: 1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="SeqkvStoresNotScraped"}', value: 1}]
  - name: NoSequencer
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_store_batch_sequence{job="seqkv-store"}', values: 0+60x9 540x50}
    promql_expr_test:
      - expr: *firing
        eval_time: 13m
        exp_samples: [{labels: '{alertname="SeqkvNoSequencer"}', value: 1}]
  - name: LogWithoutLeader
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_log_leader{job="seqkv-store", group="0"}', values: 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples: [{labels: '{alertname="SeqkvLogWithoutLeader"}', value: 1}]
  - name: DiskFull
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_log_disk_full{job="seqkv-store", group="0"}', values: 1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{labels: '{alertname="SeqkvDiskFull"}', value: 1}]
  - name: CheckpointStalled
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_storage_checkpoint_age_seconds{job="seqkv-store"}', values: 0+60x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples: [{labels: '{alertname="SeqkvCheckpointStalled"}', value: 1}]
  - name: StoreRefusing
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_store_refused_enqueues_total{job="seqkv-store"}', values: 0+600x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvStoreRefusing"}', value: 1}]
  - name: CommitLatency
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_node_request_seconds_bucket{job="seqkv-node", stage="commit", le="0.01"}', values: 0x60}
      - {series: 'seqkv_node_request_seconds_bucket{job="seqkv-node", stage="commit", le="1"}', values: 0+60x60}
      - {series: 'seqkv_node_request_seconds_bucket{job="seqkv-node", stage="commit", le="+Inf"}', values: 0+60x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvCommitLatency"}', value: 1}]
  - name: Overloaded
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_admission_refusals_total{job="seqkv-node"}', values: 0+600x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvOverloaded"}', value: 1}]
  - name: KeyOverloaded
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_sequencer_reservation_events_total{job="seqkv-store", event="refused"}', values: 0+600x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvKeyOverloaded"}', value: 1}]
  - name: TransactionsAborted
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_sequencer_entries_total{job="seqkv-node", result="aborted"}', values: 0+600x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvTransactionsAborted"}', value: 1}]
  - name: MissingCopies
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_store_missing_copies{job="seqkv-store"}', values: 1x60}
      - {series: 'seqkv_store_missing_copies{job="seqkv-node"}', values: 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="SeqkvMissingCopies"}', value: 1}]
  - name: CompactionBehind
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_storage_level0_sublevels{job="seqkv-store"}', values: 24x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 11m
        exp_samples: [{labels: '{alertname="SeqkvCompactionBehind"}', value: 1}]
  - name: ReplicaRecovering
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_log_recovering{job="seqkv-store", group="0"}', values: 1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="SeqkvReplicaRecovering"}', value: 1}]
  - name: ReplicaLag
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_log_replica_lag_entries{job="seqkv-store", member="store-2"}', values: 20000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="SeqkvReplicaLag"}', value: 1}]
  - name: SlowFsync
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_log_sync_seconds_bucket{job="seqkv-store", le="0.01"}', values: 0x60}
      - {series: 'seqkv_log_sync_seconds_bucket{job="seqkv-store", le="1"}', values: 0+60x60}
      - {series: 'seqkv_log_sync_seconds_bucket{job="seqkv-store", le="+Inf"}', values: 0+60x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="SeqkvSlowFsync"}', value: 1}]
  - name: StorageStalled
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_storage_stall_seconds_sum{job="seqkv-store"}', values: 0+6x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="SeqkvStorageStalled"}', value: 1}]
  - name: PostgresFailures
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_postgres_round_failures_total{job="seqkv-store"}', values: 0+1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="SeqkvPostgresFailures"}', value: 1}]
  - name: LeaseChurn
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_sequencer_phase_changes_total{job="seqkv-node", phase="holding"}', values: 0+1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 45m
        exp_samples: [{labels: '{alertname="SeqkvLeaseChurn"}', value: 1}]
  - name: ConflictRate
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_sequencer_entries_total{job="seqkv-node", result="committed"}', values: 0+600x60}
      - {series: 'seqkv_sequencer_entries_total{job="seqkv-node", result="conflict"}', values: 0+600x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples: [{labels: '{alertname="SeqkvConflictRate"}', value: 1}]
  - name: VerdictsNotPushed
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_fallback_lookups_total{job="seqkv-node"}', values: 0+600x60}
      - {series: 'seqkv_unparseable_verdicts_total{job="seqkv-node"}', values: 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="SeqkvVerdictsNotPushed"}', value: 1}]
  - name: CertificateExpiring
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_tls_certificate_expiry_timestamp_seconds{job="seqkv-store"}', values: 2500000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{labels: '{alertname="SeqkvCertificateExpiring"}', value: 1}]
  - name: AuthorityExpiring
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_tls_authority_expiry_timestamp_seconds{job="seqkv-store"}', values: 7000000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{labels: '{alertname="SeqkvAuthorityExpiring"}', value: 1}]
  - name: LostRanges
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_store_lost_ranges{job="seqkv-store"}', values: 1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvLostRanges"}', value: 1}]
  - name: DiskDamaged
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_store_storage_repairs_total{job="seqkv-store"}', values: 0x5 1x55}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvDiskDamaged"}', value: 1}]
  - name: DiskReadErrors
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_storage_read_errors_total{job="seqkv-store"}', values: 0x5 1x55}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvDiskReadErrors"}', value: 1}]
  - name: ClockOffset
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_store_clock_offset_seconds{job="seqkv-store"}', values: 3600x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvClockOffset"}', value: 1}]
  - name: CommitClockBehind
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_sequencer_commit_clock_lag_seconds{job="seqkv-store"}', values: 3600x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvCommitClockBehind"}', value: 1}]
  - name: StandbyBehind
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_standby_lag_seconds{job="seqkv-store"}', values: 0.2x5 6+60x50}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples: []
      - expr: *firing
        eval_time: 9m
        exp_samples: [{labels: '{alertname="SeqkvStandbyBehind"}', value: 1}]
  - name: ConsumerBehind
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_consumer_lag_seconds{job="seqkv-store",consumer="mailer"}', values: 0+60x50}
    promql_expr_test:
      - expr: *firing
        eval_time: 9m
        exp_samples: [{labels: '{alertname="SeqkvConsumerBehind"}', value: 1}]
  - name: ArchiveBehind
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_archive_lag_seconds{job="seqkv-archive"}', values: 2x5 6x50}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvArchiveBehind"}', value: 1}]
  - name: ArchiveGap
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_archive_gaps_total{job="seqkv-archive"}', values: 1x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SeqkvArchiveGap"}', value: 1}]
  - name: ArchiveWithoutBase
    interval: 1m
    input_series:
      - *storeUp
      - {series: 'seqkv_archive_has_base{job="seqkv-archive"}', values: 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 40m
        exp_samples: [{labels: '{alertname="SeqkvArchiveWithoutBase"}', value: 1}]
