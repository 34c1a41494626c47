#!/usr/bin/env bash
# Measures hot keys, scripts, cold operands and jobs on one machine of 32 cores, and prints one line per case.
# Usage: scripts/bench-hard-traffic.sh SEQKV_BINARY [CASE...]. It needs jq. BENCH_FLAGS is appended to every run.
set -uo pipefail
binary=$1
shift
short="--warmup 2s --duration 4s --skip-scan"
trades="--nodes 12 --players 100000 --rate 10000 $short"
hot_key="--workload hot-key --nodes 100 --players 2000 --warmup 4s --duration 3s"
relays="--nodes 64 --relays 4 --players 100000 $short"
cold="--workload cold --nodes 12 --players 1000000 --store-memory-mib 512 --page-cache-mib 64 $short --warmup 4s"
declare -A flags_by_case=(
  [trade]="$trades"
  [bulk-job]="$trades --workload bulk-job --flood-clients 64 --warmup 5s --duration 5s"
  [hot-key]="$hot_key --rate 1000"
  [hot-key-flood]="$hot_key --rate 20000"
  [hot-key-dial]="$hot_key --rate 1500 --transport dial"
  [hot-key-sparse]="$hot_key --rate 50 --warmup 1s"
  [hot-key-sparse-beside-trades]="$hot_key --rate 1000 --unrelated-percent 95 --players 20000 --warmup 1s"
  [online]="$cold --rate 10000 --unrelated-percent 100"
  [offline]="$cold --rate 13000 --unrelated-percent 77"
  [conditions]="--workload conditions --nodes 12 --players 200000 --rate 60000 $short"
  [ledger]="--workload ledger --nodes 400 --relays 8 --players 2000 --rate 100000,200000 $short --warmup 1s --duration 3s"
  [no-scripts]="$relays --workload ledger --rate 20000 --unrelated-percent 100"
  [scripts]="$relays --workload ledger --rate 40000 --unrelated-percent 50"
  [no-scripts-doubled]="$relays --workload ledger --rate 40000 --unrelated-percent 100"
  [stall]="--nodes 100 --players 250000 --rate 30000 $short --duration 1s --event pause-store-leader"
)
cases=("$@")
[ $# -gt 0 ] || mapfile -t cases < <(printf '%s\n' "${!flags_by_case[@]}" | sort)

# shellcheck disable=SC2016 # These are variables of jq.
summary='def ms: if . >= 60000 then "failed" else . * 100 | round / 100 end;
  def latency: "p50 \(.p50_ms | ms) p99 \(.p99_ms | ms)";
  .check as $check | .one_client_per_second as $one | (.steps // [.])[] | [
    $name, (select($check != "ok") | $check), "\(.committed_per_second | round)/s",
    (select($one) | "one client \($one | round)/s"), (.related // . | select(.p99_ms > 0) | latency),
    (.unrelated // empty | "unrelated \(latency)"),
    (.events[0].trials[0].phases // empty | "stall \(map(.longest_stall_ms) | max | ms) refused \(map(.refused) | add)"),
    (.flood // empty | "job \(.goodput_mb_per_second | ms)MB/s"),
    (.results | del(.committed, .read_only) | to_entries[] | "\(.key) \(.value)")
  ] | join(", ")'

status=0
for name in "${cases[@]}"; do
  # shellcheck disable=SC2086 # The flags are words.
  "$binary" bench --json ${flags_by_case[$name]:?unknown case} ${BENCH_FLAGS:-} 2>/dev/null |
    jq -r --arg name "$name" "$summary" || status=1
done
exit "$status"
