#!/usr/bin/env bash
# Runs every step of bench-large-cluster.sh on one machine, and then an archive's base and a restore in parts. Each store
# gets a loopback address of its own, which needs Linux.
set -euo pipefail

usage="usage: SEQKV=BINARY $0 STORE_COUNT PLAYERS DIRECTORY
STORE_COUNT includes the three of the commit log. DIRECTORY must be new. The variables of bench-large-cluster.sh apply."
: "${SEQKV:?$usage}" "${3:?$usage}"
store_count=$1 root=$3 script=$(dirname "$0")/bench-large-cluster.sh
: "${LOAD_MACHINES:=3}" "${PORT:=7500}" "${NODES:=6}" "${RATE:=1000}" "${ONLINE_PLAYERS:=$(($2 / 100))}" "${LOGIN_RATE:=50}"
: "${MEMORY:=384MiB}" "${LOG_MEMORY:=2GiB}" "${RESTART_COUNT:=4}" "${RESTART_INTERVAL:=15}"
: "${ROWS:=cold:40 warm:30 lose-and-restart:120}"
STORES=$(seq -s, -f '127.0.1.%g' "$store_count")
export SEQKV STORES PLAYERS=$2 RESULTS=$root/results DIRECTORY=$root PAGE_CACHE_GIB=unlimited LOAD_MACHINES PORT NODES RATE \
  ONLINE_PLAYERS LOGIN_RATE MEMORY LOG_MEMORY RESTART_COUNT RESTART_INTERVAL ROWS
IFS=, read -ra hosts <<<"$STORES"
connection=(--insecure --stores "127.0.1.1:$PORT,127.0.1.2:$PORT,127.0.1.3:$PORT")
mkdir "$root"

# run_on_stores STEP [START] runs a step on each store at once. stop-store takes no host.
run_on_stores() {
  local host pids=()
  for host in "${hosts[@]}"; do
    if [ "$1" = stop-store ]; then
      [ ! -d "$root/$host/data" ] || DIRECTORY=$root/$host "$script" "$1" &
    else
      DIRECTORY=$root/$host "$script" "$1" "$host" "${@:2}" &
    fi
    pids+=($!)
  done
  wait "${pids[@]}"
}

delete_stores() {
  run_on_stores stop-store || true
  rm -rf "$root"/127.0.1.*
}
trap 'kill $(jobs -pr) 2>/dev/null || true; delete_stores; rm -rf "$root/archive"' EXIT

start_cluster() {
  run_on_stores start-store
  "$script" init
}

# run_parts NAME COMMAND... runs COMMAND for each load machine, with its number in place of PART, and fails if any does.
run_parts() {
  local part pid pids=()
  for ((part = 1; part <= LOAD_MACHINES; part++)); do
    local command=("${@:2}")
    "${command[@]/PART/$part}" >"$RESULTS/$1-$part.log" 2>&1 &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

print_store_seconds() {
  cat "$root"/127.0.1.*/pid 2>/dev/null | sed 's|.*|/proc/&/stat|' | xargs cat 2>/dev/null |
    awk -v hertz="$(getconf CLK_TCK)" '{ ticks += $14 + $15 } END { printf "%.1f\n", ticks / hertz }' || true
}

# measure NAME COMMAND... prints the time of COMMAND, its CPU time, and that of the stores.
measure() {
  local before TIMEFORMAT="$1: %1R s, CPU of the command %1U + %1S s"
  before=$(print_store_seconds)
  time "${@:2}"
  echo "$1: CPU of the stores $(awk "BEGIN { print $(print_store_seconds) - $before }") s"
}

print_disk_usage() {
  du -s -B1 "$root"/127.0.1.*/data | sort -t. -k4,4n | awk -v players="$PLAYERS" '
    NR > 3 { sum += $1; count++; if ($1 > highest) highest = $1 }
    END { printf "disk: %.0f bytes per player, fullest store %.2f times the mean\n", sum / players, highest * count / sum }'
  echo "topology changes: $(cat "$RESULTS"/127.0.1.*.log | grep -c 'committed topology')"
}

write_base() {
  "$SEQKV" archive "${connection[@]}" --to "$root/archive" --max-rate 0 2>"$RESULTS/archive.log" &
  until grep -qs 'base is complete' "$RESULTS/archive.log"; do
    kill -0 $!
    sleep 0.1
  done
  kill $!
  wait $!
}

measure init start_cluster
measure load run_parts load "$script" load PART
print_disk_usage
start=$((EPOCHSECONDS + 15))
run_on_stores run-store "$start" &
run_parts bench "$script" run-load PART "$start"
wait $!
"$script" report
print_disk_usage
measure base write_base
delete_stores
start_cluster
measure restore run_parts restore "$SEQKV" restore "${connection[@]}" --from "$root/archive" --part "PART/$LOAD_MACHINES"
"$SEQKV" bench "${connection[@]}" --players "$PLAYERS" --nodes 1 --rate 100 --duration 1s --exclude-from-lease 2>&1 | grep '^check: '
