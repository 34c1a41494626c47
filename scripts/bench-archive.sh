#!/usr/bin/env bash
# Archives the trade benchmark on one machine, and times the restore of that archive into a new cluster.
# Usage: scripts/bench-archive.sh SEQKV_BINARY [RATE [SECONDS [PLAYERS [STORE_MEMORY_MIB]]]]
set -euo pipefail
binary=$1 rate=${2:-60000} seconds=${3:-120} players=${4:-1000000} memory=${5:-4096}
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

# start_cluster NAME sets cluster_pid and stores.
start_cluster() {
  "$binary" dev --dir "$directory/$1" --base-port 0 --nodes 1 --store-memory-mib "$memory" >/dev/null 2>&1 &
  cluster_pid=$!
  until [ -s "$directory/$1/cluster.json" ]; do kill -0 "$cluster_pid" && sleep 0.1; done
  stores=$(tr -d ' \n' <"$directory/$1/cluster.json" | grep -o '"role":"store","pid":[0-9]*,"address":"[^"]*' |
    cut -d '"' -f 10 | paste -s -d ,)
}

start_cluster source
"$binary" load --stores "$stores" --players "$players" >/dev/null 2>&1
"$binary" archive --to "$directory/archive" --stores "$stores" --max-rate 0 &
archiver_pid=$!
until "$binary" restore --from "$directory/archive" --verify-only 2>/dev/null; do kill -0 "$archiver_pid" && sleep 1; done
"$binary" bench --stores "$stores" --players "$players" --rate "$rate" --duration "${seconds}s" --nodes 4 2>/dev/null || true
kill "$archiver_pid" "$cluster_pid"
wait
du -sh "$directory"/archive/{base,log}

start_cluster target
time "$binary" restore --from "$directory/archive" --stores "$stores"
