#!/usr/bin/env bash
# Generates the client, checks the types, and runs the example and its tests on a new local cluster.
set -euo pipefail
cd "$(dirname "$0")"
go build -o dist/seqkv ../../cmd/seqkv
npm ci --ignore-scripts --no-audit --no-fund
../../scripts/with-dev-cluster.sh dist/seqkv sh -c 'npm test && node dist/main.js'
