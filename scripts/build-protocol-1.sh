#!/usr/bin/env bash
# Builds a seqkv binary from this checkout that speaks protocol version 1 only. An upgrade from it
# measures the change of protocol without the defects of the previous release.
# Usage: scripts/build-protocol-1.sh OUTPUT
exec "$(dirname "$0")/build-patched.sh" "$1" internal/wire/frame.go 's/MaxVersion = [0-9]*/MaxVersion = 1/'
