#!/usr/bin/env bash
# Measures what a store costs as their number grows, on one machine. It runs in a network namespace of its own, in which
# it counts the packets.
set -euo pipefail

usage="usage: SEQKV=BINARY DIRECTORY=D $0 STORE_COUNT [RATE]
Starts and initializes the stores in the new directory D, and prints their CPU and packets: idle, or at RATE tx/s."
: "${SEQKV:?$usage}" "${DIRECTORY:?$usage}" "${1:?$usage}"
: "${MEASURED_SECONDS:=10}" "${WARMUP_SECONDS:=10}" "${MEMORY:=384MiB}" "${PLAYERS:=20000}" "${NODES:=48}"
# INIT_FLAGS and STORE_FLAGS are added to those commands. SHARDS is the number of shards at the start.
: "${INIT_FLAGS:=}" "${STORE_FLAGS:=}" "${SHARDS:=$1}"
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

start=${EPOCHREALTIME/./}
split_keys=$("$SEQKV" load --players "$PLAYERS" --print-split-keys "$SHARDS")
# shellcheck disable=SC2086
"$SEQKV" init --insecure --stores "$addresses" --split-keys "$split_keys" $INIT_FLAGS >"$DIRECTORY/init.log"
for ((index = 0; index < store_count; index++)); do
  curl --silent --fail --output /dev/null --retry 60 --retry-delay 1 "127.0.0.1:$((first_admin_port + index))/readyz"
done
echo "stores: $store_count, ready after $(((${EPOCHREALTIME/./} - start) / 1000)) ms"

if ((rate > 0)); then
  "$SEQKV" load --insecure --stores "$addresses" --players "$PLAYERS" --exclude-from-lease >"$DIRECTORY/load.log" 2>&1
  start_time=$((EPOCHSECONDS + 8))
  "$SEQKV" bench --insecure --stores "$addresses" --players "$PLAYERS" --nodes "$NODES" --rate "$rate" \
    --exclude-from-lease --part 1/1 --start-at "$start_time" --warmup "${WARMUP_SECONDS}s" \
    --duration "$((MEASURED_SECONDS + 2))s" --skip-scan --output "$DIRECTORY/part.json" >"$DIRECTORY/bench.log" 2>&1 &
  bench_pid=$!
  sleep $((start_time - EPOCHSECONDS + 1))
fi
sleep "$WARMUP_SECONDS"
before=$(print_counters)
sleep "$MEASURED_SECONDS"
echo "$before $(print_counters)" | awk -v stores="$store_count" -v rate="$rate" '{
  seconds = ($4 - $1) / 1e6
  printf "cores: %.2f, packets per second and store: %.0f", ($6 - $3) / 1e6 / seconds, ($5 - $2) / seconds / stores
  if (rate > 0) printf ", store CPU per transaction: %.0f us", ($6 - $3) / seconds / rate
  print ""
}'
if ((rate > 0)); then
  wait "$bench_pid"
  "$SEQKV" bench merge "$DIRECTORY/part.json"
fi
echo "topology changes: $(cat "$DIRECTORY"/store-*.log | grep -c 'committed topology')"
