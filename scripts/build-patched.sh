#!/usr/bin/env bash
# Builds a seqkv binary with a sed script applied to one source file, which stays unchanged.
# Usage: scripts/build-patched.sh OUTPUT SOURCE SED_SCRIPT
set -euo pipefail
output_path=$(cd "$(dirname "$1")" && pwd)/$(basename "$1")
cd "$(dirname "$0")/.."
source_path=$PWD/$2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

sed "$3" "$source_path" >"$work_directory/patched.go"
if cmp -s "$source_path" "$work_directory/patched.go"; then
  echo "$source_path no longer has the text that $3 replaces" >&2
  exit 1
fi
printf '{"Replace": {"%s": "%s"}}' "$source_path" "$work_directory/patched.go" >"$work_directory/overlay.json"
go build -overlay "$work_directory/overlay.json" -o "$output_path" ./cmd/seqkv
