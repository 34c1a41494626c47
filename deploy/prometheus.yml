# Prometheus configuration for one cluster. docs/operations.md has the steps.
# monitor.token is from 'seqkv token monitor', so it can read no keys or values.
global:
  # The rules need at least one scrape per minute.
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: seqkv-store
    scheme: https
    tls_config: {ca_file: tls/ca.crt}
    authorization: {credentials_file: monitor.token}
    static_configs:
      - targets: [store-1.game.example:7501, store-2.game.example:7501, store-3.game.example:7501]
  - job_name: seqkv-node
    scheme: https
    tls_config: {ca_file: tls/ca.crt}
    authorization: {credentials_file: monitor.token}
    static_configs:
      - targets: [node-1.game.example:7402]
  - job_name: seqkv-relay
    scheme: https
    tls_config: {ca_file: tls/ca.crt}
    authorization: {credentials_file: monitor.token}
    static_configs:
      - targets: [host-1.game.example:7452]
  - job_name: seqkv-archive
    scheme: https
    tls_config: {ca_file: tls/ca.crt}
    authorization: {credentials_file: monitor.token}
    static_configs:
      - targets: [archive.game.example:7420]
