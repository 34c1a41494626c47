#!/usr/bin/env bash
# Writes a synthetic archive of COMMITS trades to DIRECTORY unless that exists, indexes it, and times queries of it: from
# the directory, and with the latency of an object store. 100 million commits take 45 GB.
# Usage: [PLAYERS=1000000] scripts/bench-history-index.sh SEQKV_BINARY DIRECTORY COMMITS
set -euo pipefail
binary=$(realpath "$1") archive=$(realpath -m "$2") players=${PLAYERS:-1000000}
cd "$(dirname "$0")/../internal/archive"
flags=(-count 1 -timeout 0 -trade-archive "$archive" -trade-players "$players")

if [ ! -d "$archive" ]; then
  go test -run TestWriteTradeArchive -trade-count "$3" "${flags[@]}" >/dev/null
  TIMEFORMAT='index: %1R s, %1U s of user CPU'
  time "$binary" archive index --to "$archive" 2>/dev/null
fi
(cd "$archive" && du -sm -- */ | xargs echo MiB:)
go test -run TestMeasureHistory "${flags[@]}" | grep -vE '^(PASS|ok)'
