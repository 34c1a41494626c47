#!/usr/bin/env bash
# Measures contention, large values and overload on one machine of 32 cores, and prints one line per case.
# Usage: scripts/bench-traffic.sh SEQKV_BINARY [SECONDS [CASE...]]. It needs jq, and the floods on limited links
# need what 'seqkv bench --link-mbit' needs. BENCH_FLAGS is appended to every run.
set -uo pipefail
binary=$1 seconds=${2:-60}
shift $(($# < 2 ? $# : 2))
flood="--nodes 6 --node-cores 0 --players 100000 --rate 2000 --duration 10s"
busy="--nodes 400 --players 1000000 --duration ${seconds}s"
declare -A flags_by_case=(
  [trade]="$busy --rate 40000,60000,115000"
  [blobs]="$busy --rate 40000 --workload blobs"
  [market]="$busy --rate 60000 --workload market"
  [documents]="$busy --rate 60000 --workload documents"
  [trade-all]="$busy --rate 60000 --workload trade-all"
  [ranking]="$busy --rate 60000 --workload ranking"
  [popular]="$busy --rate 20000 --players 50000"
  [overload]="$busy --rate 55000 --duration 1s --retry-refusals 3s
    --event overload --overload-factor 4 --event-duration 30s"
  [commits]="$flood --flood commits"
  [commits-5-cores]="$flood --flood commits"
  [commits-link]="$flood --flood commits --link-mbit 300"
  [scans-link]="$flood --flood scans --link-mbit 300"
  [30kb-link]="$flood --flood commits --link-mbit 300 --flood-bytes 30000"
)
cases=("$@")
[ $# -gt 0 ] || mapfile -t cases < <(printf '%s\n' "${!flags_by_case[@]}" | sort)

# shellcheck disable=SC2016 # These are variables of jq.
summary='def ms: if . >= 60000 then "failed" elif . < 10 then (. * 10 | round / 10) else round end;
  .check as $check | (.steps // [.])[] | [
    $name, (select($check != "ok") | $check),
    if .events then .events[0].trials[0] | "\(.phases[0].committed_per_second | round)/s recovery \(.recovery_s)s"
    else "\(.committed_per_second | round)/s p50 \(.p50_ms | ms) p99 \(.p99_ms | ms) max \(.longest_stall_ms | ms)"
    end,
    (.results | del(.committed) | to_entries[] | "\(.key) \(.value)"),
    (.large // empty | "large p99 \(.p99_ms | ms) attempts \(.max_attempts)"),
    (.small // empty | "small p99 \(.p99_ms | ms)"),
    if .flood then .flood | "\(.goodput_mb_per_second | ms)MB/s epochs \(.epoch_changes)"
    else "cpu \(.usage.cpu_us_per_transaction.machine | round) steal \(.usage.steal_percent)" end
  ] | join(" ")'

for name in "${cases[@]}"; do
  prefix=()
  [ "$name" != commits-5-cores ] || prefix=(taskset -c 0-4)
  # shellcheck disable=SC2086 # The flags are split into words.
  "${prefix[@]}" "$binary" bench ${flags_by_case[$name]:?unknown case} --json ${BENCH_FLAGS:-} 2>/dev/null |
    jq -r --arg name "$name" "$summary" || echo "$name failed"
done
