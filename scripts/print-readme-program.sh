#!/usr/bin/env bash
# Prints the Go program of a README, changed to dial $SEQKV_ENDPOINT.
# Usage: scripts/print-readme-program.sh README
set -euo pipefail
awk '/^```/ { is_go = ($0 == "```go"); next } is_go' "$1" |
  sed 's/"127.0.0.1:7400"/os.Getenv("SEQKV_ENDPOINT")/; s/^\t"log"/&\n\t"os"/'
