#!/usr/bin/env bash
# Measures what a store costs as their number grows, on one machine. It runs in a network namespace of its own, in which
# it counts the packets.
set -euo pipefail

usage="usage: SEQKV=BINARY DIRECTORY=D $0 STORE_COUNT [RATE]
Starts and initializes the stores in the new directory D, and prints their CPU and packets: idle, or at RATE tx/s.
Under load it also prints the cost of a transaction to each of the first three stores, which have the commit log."
: "${SEQKV:?$usage}" "${DIRECTORY:?$usage}" "${1:?$usage}"
: "${MEASURED_SECONDS:=10}" "${WARMUP_SECONDS:=10}" "${START_SECONDS:=8}"
: "${MEMORY:=384MiB}" "${PLAYERS:=20000}" "${NODES:=48}"
# INIT_FLAGS and STORE_FLAGS are added to those commands. SHARDS is the number of shards at the start. HOSTS is the
# number of groups of nodes with a relay each; with 0, the nodes use the relays of the stores.
: "${INIT_FLAGS:=}" "${STORE_FLAGS:=}" "${SHARDS:=$1}" "${HOSTS:=0}" "${WORKLOAD:=trade}"
store_count=$1 rate=${2:-0} first_port=13000 first_admin_port=13500

if [ -z "${IS_IN_NAMESPACE:-}" ]; then
  ((EUID == 0)) || user_flag=--map-root-user
  IS_IN_NAMESPACE=1 exec unshare ${user_flag:-} --net "$0" "$@"
fi
ip link set lo up
mkdir "$DIRECTORY"
pids=()
trap 'kill -KILL $(jobs -pr); wait 2>/dev/null; rm -rf "$DIRECTORY/data"' EXIT

addresses=$(seq -s, -f '127.0.0.1:%g' "$first_port" $((first_port + store_count - 1)))
for ((index = 0; index < store_count; index++)); do
  # shellcheck disable=SC2086
  "$SEQKV" store --insecure --name "store-$index" --listen "127.0.0.1:$((first_port + index))" --peers "$addresses" \
    --admin-listen "127.0.0.1:$((first_admin_port + index))" --pprof --data-dir "$DIRECTORY/data/$index" \
    --memory "$MEMORY" $STORE_FLAGS >"$DIRECTORY/store-$index.log" 2>&1 &
  pids+=($!)
done

# print_counters prints the time, the packets, and the CPU time of all stores. Times are in microseconds.
print_counters() {
  local stat_files=("${pids[@]/#//proc/}")
  awk -v time="${EPOCHREALTIME/./}" -v hertz="$(getconf CLK_TCK)" '
    $1 == "lo:" { packets = $3 }
    FILENAME != "/proc/net/dev" { ticks += $14 + $15 }
    END { printf "%s %.0f %.0f\n", time, packets, ticks * 1e6 / hertz }' /proc/net/dev "${stat_files[@]/%//stat}"
}

# print_log_counters prints the CPU time in microseconds, and the bytes and packets sent and received, of each log store.
print_log_counters() {
  local pid
  for pid in "${pids[@]:0:3}"; do
    ss --tcp --info --numeric --processes --oneline | awk -v pid="pid=$pid," -v hertz="$(getconf CLK_TCK)" '
      FILENAME != "-" { ticks = $14 + $15 }
      index($0, pid) { for (field = 1; field <= NF; field++) if (split($field, pair, ":") == 2) sums[pair[1]] += pair[2] }
      END { printf "%.0f %.0f %.0f %.0f %.0f\n", ticks * 1e6 / hertz, sums["bytes_sent"], sums["bytes_received"],
        sums["data_segs_out"], sums["data_segs_in"] }' "/proc/$pid/stat" -
  done
}

start=${EPOCHREALTIME/./}
split_keys=$("$SEQKV" load --players "$PLAYERS" --print-split-keys "$SHARDS")
# shellcheck disable=SC2086
"$SEQKV" init --insecure --stores "$addresses" --split-keys "$split_keys" $INIT_FLAGS >"$DIRECTORY/init.log"
for ((index = 0; index < store_count; index++)); do
  curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 "127.0.0.1:$((first_admin_port + index))/readyz"
done
echo "stores: $store_count, ready after $(((${EPOCHREALTIME/./} - start) / 1000)) ms"

if ((rate > 0)); then
  flags=(--insecure --stores "$addresses" --players "$PLAYERS" --workload "$WORKLOAD" --exclude-from-lease)
  "$SEQKV" load "${flags[@]}" >"$DIRECTORY/load.log" 2>&1
  start_time=$((EPOCHSECONDS + START_SECONDS)) part_count=$((HOSTS > 0 ? HOSTS : 1)) bench_pids=()
  for ((part = 1; part <= part_count; part++)); do
    "$SEQKV" bench "${flags[@]}" --nodes "$NODES" --rate "$rate" --relays "$HOSTS" --part "$part/$part_count" \
      --start-at "$start_time" --warmup "${WARMUP_SECONDS}s" --duration "$((MEASURED_SECONDS + 2))s" --skip-scan \
      --output "$DIRECTORY/part-$part.json" >"$DIRECTORY/bench-$part.log" 2>&1 &
    bench_pids+=($!)
  done
  sleep $((start_time - EPOCHSECONDS + 1))
fi
sleep "$WARMUP_SECONDS"
log_before=$(print_log_counters) log_start=${EPOCHREALTIME/./} before=$(print_counters)
sleep "$MEASURED_SECONDS"
echo "$before $(print_counters)" | awk -v stores="$store_count" -v rate="$rate" '{
  seconds = ($4 - $1) / 1e6
  printf "cores: %.2f, packets per second and store: %.0f", ($6 - $3) / 1e6 / seconds, ($5 - $2) / seconds / stores
  if (rate > 0) printf ", store CPU per transaction: %.0f us", ($6 - $3) / seconds / rate
  print ""
}'
if ((rate > 0)); then
  paste <(echo "$log_before") <(print_log_counters) |
    awk -v count="$((rate * (${EPOCHREALTIME/./} - log_start) / 1000000))" '{
      printf "store-%d per transaction: %.1f us, sent %.0f B in %.3f packets, received %.0f B in %.3f packets\n", NR - 1,
        ($6 - $1) / count, ($7 - $2) / count, ($9 - $4) / count, ($8 - $3) / count, ($10 - $5) / count }'
  for ((index = 0; index < 3; index++)); do
    if curl --silent "127.0.0.1:$((first_admin_port + index))/metrics" | grep -E '^seqkv_log_leader(\{.*"0".*\})? 1' >/dev/null; then
      echo "leader: store-$index"
    fi
  done
  wait "${bench_pids[@]}"
  "$SEQKV" bench merge "$DIRECTORY"/part-*.json
fi
echo "topology changes: $(cat "$DIRECTORY"/store-*.log | grep -c 'committed topology')"
