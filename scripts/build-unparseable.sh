#!/usr/bin/env bash
# Builds a seqkv binary whose sequencer adds a byte to every verdict frame, so that no node can parse one.
# Usage: scripts/build-unparseable.sh OUTPUT
set -euo pipefail
output_path=$(cd "$(dirname "$1")" && pwd)/$(basename "$1")
cd "$(dirname "$0")/.."
source_path=$PWD/internal/verdict/codec.go
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

sed 's/conn.Write(b.frame, nil)/b.frame.Body = append(b.frame.Body, 0xff); &/' "$source_path" >"$work_directory/codec.go"
if cmp -s "$source_path" "$work_directory/codec.go"; then
  echo "$source_path no longer has the statement that this script replaces" >&2
  exit 1
fi
printf '{"Replace": {"%s": "%s"}}' "$source_path" "$work_directory/codec.go" >"$work_directory/overlay.json"
go build -overlay "$work_directory/overlay.json" -o "$output_path" ./cmd/seqkv
