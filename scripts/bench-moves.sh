#!/usr/bin/env bash
# Runs trade on six stores of one machine, changes the layout after 10 s, and prints the latency before and after.
# Usage: scripts/bench-moves.sh SEQKV_BINARY balance|replace [RATE [SECONDS [PLAYERS]]]. It needs jq.
#   balance: all data is in one shard, and placement becomes automatic.
#   replace: one store is destroyed and two are added. The rebuild starts 3 s later.
set -euo pipefail
binary=$1 scenario=$2 rate=${3:-15000} seconds=${4:-35} players=${5:-800000}
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
# `seqkv bench` warms up for 3 s.
change_second=10 warmup_seconds=3 memory=3072 flags=()
if [ "$scenario" = replace ]; then
  flags=(--split-keys "$("$binary" load --players "$players" --print-split-keys 24)" --store-flag=--rebuild-delay=3s)
fi

"$binary" dev --dir "$directory" --base-port 0 --stores 6 --nodes 1 --store-memory-mib "$memory" "${flags[@]}" \
  >/dev/null 2>&1 &
until [ -s "$directory/cluster.json" ]; do kill -0 $! && sleep 0.1; done
list_stores() { jq -r ".processes[] | select(.role == \"store\") | .$1" "$directory/cluster.json"; }
stores=$(list_stores address | paste -s -d ,)
run_cluster_command() { "$binary" cluster "$@" --stores "$stores" --no-wait >/dev/null 2>&1; }
run_cluster_command set-placement manual
"$binary" load --stores "$stores" --players "$players" >/dev/null 2>&1
added=()
if [ "$scenario" = replace ]; then
  for index in 7 8; do
    added+=("127.0.0.1:$((${BASE_PORT:-7500} + index))")
    "$binary" store --name "store-$index" --listen "${added[-1]}" --data-dir "$directory/store-$index" \
      --peers "$stores" --memory "${memory}MiB" --rebuild-delay 3s 2>"$directory/logs/store-$index.log" &
  done
fi

start_time=$(($(date +%s) + 3))
"$binary" bench --stores "$stores" --players "$players" --nodes 20 --rate "$rate" --duration "${seconds}s" --json \
  --exclude-from-lease --node-cores 0 --skip-scan --start-at "$start_time" >"$directory/bench.json" 2>/dev/null &
bench_pid=$!
until [ "$(date +%s)" -ge $((start_time + warmup_seconds + change_second)) ]; do sleep 0.05; done
if [ "$scenario" = replace ]; then
  kill -9 "$(list_stores pid | tail -n 1)"
  run_cluster_command add "${added[@]}"
fi
run_cluster_command set-placement automatic --no-wait
wait "$bench_pid" || true

copied_bytes=$(sed -n 's/.*copied shard.* bytes=\([0-9]*\).*/\1/p' "$directory"/logs/store-*.log | jq -s 'add // 0')
jq -r --arg scenario "$scenario" --argjson change "$change_second" --argjson bytes "$copied_bytes" '
  def describe: map(.p99_ms | round) | sort | "\(.[length / 2 | floor])/\(max)";
  "\($scenario): median/worst p99 of a second \(.intervals[:$change - 1] | describe) ms before, " +
  "\(.intervals[$change - 1:$change + 2] | describe) at, \(.intervals[$change + 2:] | describe) after; " +
  "\(.failed) failed, \($bytes / 1e6 | round) MB copied, check \(.check)"' "$directory/bench.json"
