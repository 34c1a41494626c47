#!/usr/bin/env bash
# Builds a seqkv binary whose sequencer adds a byte to every verdict frame, so that no node can parse one.
# Usage: scripts/build-unparseable.sh OUTPUT
exec "$(dirname "$0")/build-patched.sh" "$1" internal/verdict/codec.go 's/conn.Write(b.frame, nil)/b.frame.Body = append(b.frame.Body, 0xff); &/'
