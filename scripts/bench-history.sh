#!/usr/bin/env bash
# Runs the trade benchmark on one machine beside consumers of its history, and prints one line per case.
#   none     no consumer
#   active   WATCHES watches of players, a watch of all keys and an archiver; then the restore of that archive
#   archived an archiver alone, with its lags and cores; then the size of its index, and the history of some players
#   stalled  a watch of all keys that is not read, and a paused archiver
# Usage: [NODES=400 RATE=60000 DURATION=60 WARMUP=10 PLAYERS=1000000 WATCHES=100000] \
#            scripts/bench-history.sh SEQKV_BINARY CASE...
# It needs curl and python3.
set -euo pipefail
binary=$1 duration=${DURATION:-60} warmup=${WARMUP:-10} players=${PLAYERS:-1000000}
directory=$(mktemp -d)

stop_jobs() {
  local pids
  pids=$(jobs -p)
  # shellcheck disable=SC2086
  kill -CONT $pids 2>/dev/null || true
  # shellcheck disable=SC2086
  kill $pids 2>/dev/null || true
  wait
}
trap 'stop_jobs; rm -rf "$directory"' EXIT

# wait_until PID COMMAND... polls COMMAND, and fails if process PID exits.
wait_until() {
  until "${@:2}" 2>/dev/null; do
    kill -0 "$1" 2>/dev/null || { tail -n 5 "$directory"/*.log; exit 1; }
    sleep 0.1
  done
}

# query_json FILE EXPRESSION prints a Python expression over the content of FILE, which is named data.
query_json() { python3 -c "import json, sys; data = json.load(open(sys.argv[1])); print($2)" "$1"; }

list_stores() { query_json "$1/cluster.json" "','.join(p['address'] for p in data['processes'] if p['role'] == 'store')"; }

find_free_address() {
  python3 -c "import socket; s = socket.create_server(('127.0.0.1', 0)); print('%s:%d' % s.getsockname())"
}

# start_bench FLAG... sets bench_pid and stores, and returns once the players are loaded.
start_bench() {
  "$binary" bench --dir "$directory/source" --nodes "${NODES:-400}" --rate "${RATE:-60000}" --players "$players" \
    --warmup "${warmup}s" --duration "${duration}s" --skip-scan --json "$@" \
    >"$directory/report.json" 2>"$directory/bench.log" &
  bench_pid=$!
  wait_until "$bench_pid" grep -q "^load: $players players" "$directory/bench.log"
  stores=$(list_stores "$directory/source")
}

# start_archiver sets archiver_pid and archiver_address.
start_archiver() {
  archiver_address=$(find_free_address)
  "$binary" archive --to "$directory/archive" --stores "$stores" --max-rate 0 --admin-listen "$archiver_address" \
    2>"$directory/archiver.log" &
  archiver_pid=$!
}

finish_bench() {
  wait "$bench_pid" || tail -n 2 "$directory/bench.log"
  query_json "$directory/report.json" "'$1: check', data['check'], *(f'{name} {data[name]}' \
    for name in ('p50_ms', 'p99_ms', 'p999_ms', 'failed'))"
}

run_none() {
  start_bench
  finish_bench none
}

run_active() {
  start_bench --watches "${WATCHES:-100000}"
  start_archiver
  wait_until "$bench_pid" grep -q 'of warm-up' "$directory/bench.log"
  sleep "$warmup"
  local end=$((SECONDS + duration)) max_lag
  max_lag=$(while ((SECONDS < end)); do
    curl -s "http://$archiver_address/metrics" | sed -n 's/^seqkv_archive_lag_seconds //p'
    sleep 0.25
  done | sort -g | tail -n 1)
  finish_bench active
  query_json "$directory/report.json" "'  watch delay:', *(f'{name} p50 {d[\"p50_ms\"]} p99 {d[\"p99_ms\"]};' \
    for name, d in data['watches'].items() if name != 'watches'), 'max archive lag %.2f s' % $max_lag"
  stop_jobs
  rm -rf "$directory/source"

  "$binary" dev --dir "$directory/target" --base-port 0 --nodes 1 --store-memory-mib 8192 >"$directory/dev.log" 2>&1 &
  wait_until $! test -s "$directory/target/cluster.json"
  stores=$(list_stores "$directory/target")
  local TIMEFORMAT='whole restore: %1R s'
  { time "$binary" restore --from "$directory/archive" --stores "$stores"; } 2>&1 |
    grep -E '^[a-z ]+: [0-9]+ [a-z]+ in|^whole|^seqkv' | paste -s -d ';' | sed 's/^/  /'
}

run_archived() {
  start_bench
  start_archiver
  wait_until "$bench_pid" grep -q 'of warm-up' "$directory/bench.log"
  sleep "$warmup"
  local end=$((SECONDS + duration))
  while ((SECONDS < end)); do
    curl -s "http://$archiver_address/metrics" | grep -E '^(seqkv_archive_(index_)?lag_seconds|process_(cpu_seconds_total|resident_memory_bytes)) '
    sleep 0.25
  done >"$directory/samples"
  finish_bench archived
  query_json "$directory/report.json" "'  committed per second:', data['committed_per_second']"
  awk -v duration="$duration" '!($1 in first) { first[$1] = $2 } $2 > max[$1] { max[$1] = $2 } END {
    printf "  max lag %.2f s, max index lag %.2f s, %.2f cores, %d MB\n", max["seqkv_archive_lag_seconds"],
      max["seqkv_archive_index_lag_seconds"], (max["process_cpu_seconds_total"] - first["process_cpu_seconds_total"]) / duration,
      max["process_resident_memory_bytes"] / 1e6 }' "$directory/samples"
  stop_jobs
  (cd "$directory/archive" && du -sm -- */ | xargs echo '  MiB:')
  local TIMEFORMAT='  history: %3R s'
  for player in 00000001 00001234 00012345; do
    time "$binary" history "player/$player/" --from "$directory/archive" --newest-first --limit 100 >/dev/null 2>&1
  done
}

run_stalled() {
  start_bench
  local node_address
  node_address=$(find_free_address)
  "$binary" node --stores "$stores" --listen "$node_address" --priority 0 2>"$directory/node.log" &
  wait_until $! curl -sf -o /dev/null "http://$node_address/readyz"
  # The reader of this pipe never reads.
  mkfifo "$directory/changes"
  "$binary" watch player/ --endpoint "$node_address" 1<>"$directory/changes" 2>"$directory/watch.log" &
  local watch_pid=$!
  start_archiver
  wait_until "$archiver_pid" grep -q 'taking a base' "$directory/archiver.log"
  sleep 1
  kill -STOP "$archiver_pid"
  finish_bench stalled
  # Neither may have failed, and neither would finish its write after SIGTERM.
  kill -KILL "$watch_pid" "$archiver_pid"
}

for case_name in "${@:2}"; do
  "run_$case_name"
  stop_jobs 2>/dev/null
  rm -rf "${directory:?}"/*
done
