#!/usr/bin/env bash
# Restarts and kills a follower under the full load, and prints the time until it is ready and the stalls meanwhile.
# Usage: scripts/bench-readiness.sh SEQKV [FLAGS OF seqkv bench...]
set -euo pipefail
seqkv=$1
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
# The load first runs long enough for a checkpoint, so that there is a usual amount of log to replay.
"$seqkv" bench --nodes 400 --rate 60000 --warmup 2s --duration 42s --skip-scan --event-duration 1s \
	--event kill-store-follower,restart-store-follower --dir "$directory" "$@" >"$directory.log" 2>&1 || tail -n 3 "$directory.log"
grep -h -E 'listening|its cache|its state|msg=recovered|shutting down"$|health=ready' "$directory/logs/store-"[12].log |
	sed -E 's/^time=[^T]*T([^Z]*)Z level=[A-Z]* msg=/\1 /' | cut -c 1-95 | tail -n 12
grep -E ', trial [0-9]+: |^none |^check' "$directory.log" | sed -E 's/fault \([^;]*;//; s/ in the worst 10 s//g; s/  +/ /g'
rm "$directory.log"
