#!/usr/bin/env bash
# Runs the examples of the previous release, unchanged but for the endpoint, against a cluster of this
# checkout: the README's Go program with each release's library, the game server, and the TypeScript client.
# Usage: scripts/check-previous-examples.sh [COMMIT], where COMMIT replaces the previous release.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
previous=$work_directory/previous

run_with_cluster() { "$repository/scripts/with-dev-cluster.sh" "$work_directory/seqkv" "$@"; }

cd "$repository"
go build -o "$work_directory/seqkv" ./cmd/seqkv
git archive --prefix=previous/ "${1:-$(cat scripts/previous-release)}" | tar -x -C "$work_directory"
scripts/print-readme-program.sh "$previous/README.md" > "$work_directory/main.go"

# The working directory selects the library.
for library in "$previous" "$repository"; do
  go build -C "$library" -o "$work_directory/program" "$work_directory/main.go"
  run_with_cluster "$work_directory/program" | grep STATUS_COMMITTED
done
go test "$previous"/examples/gameserver/*.go

cd "$previous/examples/typescript"
npm ci --ignore-scripts --no-audit --no-fund
run_with_cluster sh -c 'npm test && node dist/main.js'
