#!/usr/bin/env bash
# Times a bulk load, a backup and restores on three new stores, beside what their disk can write. It needs jq.
set -euo pipefail

usage="usage: $0 BINARY PLAYERS        a load, a backup and its restore
       $0 BINARY --from ARCHIVE the restore of an archive, such as that of
                                go test ./internal/archive -run TestWriteTradeArchive -trade-archive ARCHIVE"
binary=${1:?$usage} players=${2:?$usage}
directory=$(mktemp -d)
trap 'stop_cluster; rm -rf "$directory"' EXIT

start_cluster() {
  "$binary" dev --dir "$directory/cluster" --base-port 0 --nodes 1 --store-memory-mib "${MEMORY_MIB:-4096}" >/dev/null 2>&1 &
  until [ -s "$directory/cluster/cluster.json" ]; do kill -0 $! && sleep 0.1; done
  stores=$(jq -r '[.processes[] | select(.role == "store") | .address] | join(",")' "$directory/cluster/cluster.json")
  until "$binary" status --ask-stores "$stores" >/dev/null 2>&1; do kill -0 $! && sleep 0.1; done
}

# stop_cluster spares the stores their last checkpoint.
stop_cluster() {
  [ -s "$directory/cluster/cluster.json" ] || return 0
  # shellcheck disable=SC2046
  kill -KILL $(jobs -p) $(jq -r '.processes[].pid' "$directory/cluster/cluster.json") 2>/dev/null || true
  wait 2>/dev/null
  rm -rf "$directory/cluster"
  sync
}

# measure NAME COMMAND... prints the times of COMMAND, the last line of each of its phases, and the size of the stores.
measure() {
  local TIMEFORMAT="$1: %1R s, CPU %1U + %1S s"
  time "${@:2}" >/dev/null 2>"$directory/log" || { cat "$directory/log" && exit 1; }
  grep -v ' of [0-9]* ' "$directory/log" | sed 's/^/  /'
  echo "  stores: $(du -s -BMB "$directory/cluster" 2>/dev/null | cut -f1)"
}

# write_files writes as much as the three stores do for the players.
write_files() {
  local index pids=()
  for index in 1 2 3; do
    dd if=/dev/zero of="$directory/file-$index" bs=1MB count=$((players * 650 / 1000000)) conv=fsync status=none &
    pids+=($!)
  done
  wait "${pids[@]}"
}

if [ "$players" = --from ]; then
  start_cluster
  measure restore "$binary" restore --stores "$stores" --from "${3:?$usage}"
  exit
fi
TIMEFORMAT="dd of $((players * 1950 / 1000000)) MB: %1R s"
time write_files
rm "$directory"/file-*
sync
start_cluster
measure load "$binary" load --stores "$stores" --players "$players"
measure backup "$binary" backup --stores "$stores" --max-rate 0 --output "$directory/backup"
stop_cluster
start_cluster
measure restore "$binary" restore --stores "$stores" --input "$directory/backup"
