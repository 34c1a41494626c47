#!/usr/bin/env bash
# Measures the flow control targets on one machine of 32 cores, and prints one line per row.
# Usage: scripts/bench-flow-control.sh SEQKV_BINARY ROW...   A ROW may be a pattern, such as 'flood-*'.
# It needs jq; rows with a delay or a limited link also need what 'seqkv bench --event partition-sequencer' needs.
# BENCH_FLAGS is appended to every run. Each run's report and progress go to REPORT_DIRECTORY, if that is set.
set -uo pipefail

declare -A flags_by_row=(
  [round-trip-nodes]="--nodes 40 --rate 10000 --node-delay 100ms"
  [round-trip-all]="--nodes 40 --rate 10000 --node-delay 50ms --store-delay 50ms --skip-scan"
  [guild-400]="--workload guild --nodes 400 --rate 60000 --duration 30s"
  [guild-1]="--workload guild --nodes 1 --nodes-per-process 16 --rate 60000 --duration 30s"
  [cpu-hog]="--nodes 400 --rate 60000 --duration 2s --event cpu-hog --event-duration 10s"
  [bursts]="--workload bursts --nodes 400 --rate 15000 --duration 16s"
  [no-fault]="--nodes 100 --rate 20000 --duration 600s"
)

# The highest rate that 400 processes commit, as the row capacity-TRANSPORT measures it.
declare -A capacity_by_transport=([embedded]=130000 [dial]=80000 [resp]=85000 [grpc]=55000)
for transport in "${!capacity_by_transport[@]}"; do
  capacity=${capacity_by_transport[$transport]}
  common="--transport $transport --nodes 400 --players 1000000 --warmup 2s"
  flags_by_row[capacity-$transport]="$common --duration 4s
    --rate $((capacity * 8 / 10)),$((capacity * 9 / 10)),$capacity,$((capacity * 11 / 10)),$((capacity * 12 / 10))"
  flags_by_row[overload-$transport]="$common --rate $((capacity / 2)) --duration 1s
    --event overload --overload-factor 4 --event-duration 30s"
  flags_by_row[overload-$transport-retries]="${flags_by_row[overload-$transport]} --retry-refusals 3s"
done

# With three stores, each has every row and any two are a quorum, so no transaction needs the target.
for layout in "" "-sharded"; do
  common="${layout:+--stores 6} --nodes 100 --rate 40000 --warmup 5s --duration 5s --event-duration 5s"
  flags_by_row[store-slow$layout]="$common --event delay-store-follower"
  flags_by_row[store-starved$layout]="$common --event starve-store-follower"
  flags_by_row[store-cold$layout]="$common --event evict-store-follower"
done

declare -A flags_by_flood=(
  [4k]="--flood-bytes 4096 --flood-keys 1 --flood-clients 1000"
  [30k]="--flood-bytes 30000 --flood-clients 1000"
  [4m]=""
)
for size in "${!flags_by_flood[@]}"; do
  for layout in "" "-sharded"; do
    flags_by_row[flood-$size$layout]="${layout:+--stores 6} --nodes 6 --node-cores 0 --players 100000 --rate 2000
      --flood commits ${flags_by_flood[$size]}"
    flags_by_row[link-flood-$size$layout]="${flags_by_row[flood-$size$layout]} --link-mbit 300"
  done
done

# shellcheck disable=SC2016 # These are variables of jq.
summary='def ms: if . >= 60000 then "failed" elif . < 10 then (. * 10 | round / 10) else round end;
  def thousands: . / 1000 | round;
  def failures: .results | del(.committed) | to_entries[] | "\(.key) \(.value)";
  def phase($name): .phases[] | select(.name == $name);
  .events[0].trials[0] as $trial | [
    $row, (select(.check != "ok") | .check),
    if $row | startswith("capacity") then .steps[] | "\(.committed_per_second | thousands)k/\(.p99_ms | ms)"
    elif $row | startswith("overload") then
      ([.intervals[$trial.second:][:$trial.phases[0].duration_s | round][].committed] | sort
        | "seconds \([first, .[length / 2 | floor], last] | map(thousands) | join("/"))k"),
      "admitted p99 \($trial.phases[0].admitted_p99_ms | ms) recovery \($trial.recovery_s)s",
      (failures | select(startswith("refused") | not))
    elif $row == "cpu-hog" then
      "hog \($trial.hog_percent)% p99 \($trial.phases[0].p99_ms | ms) recovery \($trial.recovery_s)s", failures
    elif $trial then "p99 steady \(.steady.p99_ms | ms)", ($trial.phases[] | "\(.name) \(.p99_ms | ms)"), failures
    elif .burst then "p99 in bursts \(.burst.p99_ms | ms) of 100 keys \(.large.p99_ms | ms)", failures
    elif .flood then "p99 \(.p99_ms | ms) \(.flood.goodput_mb_per_second | round)MB/s", failures
    else "\(.committed_per_second | thousands)k p50 \(.p50_ms | ms) p99 \(.p99_ms | ms)", failures
    end,
    "epochs \(.epoch_changes)",
    ([.usage.store_counters // {} | to_entries[] | select(.key | startswith("seqkv_log_leader_changes_total")).value]
      | add // 0 | select(. > 0) | "leader changes seen \(.)"),
    (.usage.steal_percent | select(. >= 1) | "steal \(round)%")
  ] | join(" ")'

mapfile -t rows < <(printf '%s\n' "${!flags_by_row[@]}" | sort)
if [ $# -lt 2 ]; then
  echo "usage: $0 SEQKV_BINARY ROW..., with rows from: ${rows[*]}" >&2
  exit 2
fi
binary=$1 selected_rows=()
for pattern in "${@:2}"; do
  count=${#selected_rows[@]}
  for row in "${rows[@]}"; do
    # shellcheck disable=SC2053 # The argument is a pattern.
    [[ $row != $pattern ]] || selected_rows+=("$row")
  done
  if [ "$count" -eq ${#selected_rows[@]} ]; then
    echo "no row matches '$pattern', expected one of: ${rows[*]}" >&2
    exit 2
  fi
done

directory=${REPORT_DIRECTORY:-$(mktemp -d)}
[ -n "${REPORT_DIRECTORY:-}" ] || trap 'rm -r "$directory"' EXIT
mkdir -p "$directory" || exit 1
exit_code=0
for row in "${selected_rows[@]}"; do
  # shellcheck disable=SC2086 # The flags are split into words.
  if "$binary" bench ${flags_by_row[$row]} --json ${BENCH_FLAGS:-} >"$directory/$row.json" 2>"$directory/$row.log"; then
    jq -r --arg row "$row" "$summary" "$directory/$row.json" || exit_code=1
  else
    echo "$row failed: $(tail -n 2 "$directory/$row.log")"
    exit_code=1
  fi
done
exit "$exit_code"
