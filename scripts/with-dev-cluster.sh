#!/usr/bin/env bash
# Runs COMMAND with SEQKV_ENDPOINT set to a node of a new `seqkv dev` cluster on free ports.
# Usage: scripts/with-dev-cluster.sh SEQKV_BINARY COMMAND [ARGUMENT...]
set -euo pipefail

directory=$(mktemp -d)
"$1" dev --dir "$directory/cluster" --nodes 2 --base-port 0 > "$directory/output" 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid" 2> /dev/null && wait "$cluster_pid"; rm -rf "$directory"' EXIT
shift

# `seqkv dev` exits if the cluster does not become ready.
until SEQKV_ENDPOINT=$(grep -s -m 1 'nodes (gRPC' "$directory/output" | grep -o '127[0-9.]*:[0-9]*,' | tr -d ,); do
  if ! kill -0 "$cluster_pid" 2> /dev/null; then
    cat "$directory/output" >&2
    exit 1
  fi
  sleep 0.1
done
export SEQKV_ENDPOINT
"$@"
