#!/usr/bin/env bash
# Times `seqkv import` of a file with random values into three new stores.
# Usage: scripts/bench-import.sh SEQKV_BINARY [VALUE_BYTES [TOTAL_MB [IMPORT_FLAG...]]]. It needs jq.
set -euo pipefail
binary=$1 value_bytes=${2:-100} total_megabytes=${3:-1000}
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

head -c $((total_megabytes * 750000)) /dev/urandom | base64 -w "$value_bytes" |
  awk '{ printf "{\"key\":\"player/%08d/item/%d\",\"value\":\"%s\"}\n", NR / 10, NR % 10, $0 }' >"$directory/input"
sync "$directory/input"
"$binary" dev --dir "$directory" --base-port 0 --nodes 1 --store-memory-mib 8192 >/dev/null 2>&1 &
until [ -s "$directory/cluster.json" ]; do kill -0 $! && sleep 0.1; done
endpoint=$(jq -r '.processes[] | select(.role == "node") | .address' "$directory/cluster.json")

start_time=$(date +%s.%N)
"$binary" import --endpoint "$endpoint" --json "${@:4}" "$directory/input" 2>/dev/null |
  jq -r --argjson start "$start_time" --argjson file "$(wc -c <"$directory/input")" --arg size "$value_bytes" '
    (now - $start) as $seconds | "import of \($size) B values: \(.byte_count / $seconds / 1e6 | round) MB/s of keys " +
    "and values, \($file / $seconds / 1e6 | round) MB/s of the file, \($seconds * 10 | round / 10) s"'
