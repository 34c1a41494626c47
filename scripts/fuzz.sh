#!/usr/bin/env bash
# Runs every fuzz test for FUZZ_TIME (default 20000x), with each process limited to 2 GiB of data.
# The default is a count because "go test" can report the end of a duration as "context deadline exceeded".
set -euo pipefail
cd "$(dirname "$0")/.."

git grep -E '^func Fuzz[A-Za-z0-9]*\(' -- '*_test.go' | sed -E 's|^(.*)/[^/]*:func ([A-Za-z0-9]*)\(.*|./\1 \2|' |
  xargs -P "$(($(nproc) / 4 + 1))" -L 1 sh -c \
    'go test "$0" -run "^$" -fuzz "^$1\$" -fuzztime "${FUZZ_TIME:-20000x}" -fuzzminimizetime 1000x -parallel 2 -exec "prlimit --data=2147483648"'
