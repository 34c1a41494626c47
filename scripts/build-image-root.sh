#!/usr/bin/env bash
# Writes the file system of the container image. deploy/Dockerfile runs it.
# Usage: scripts/build-image-root.sh VERSION OUTPUT_DIRECTORY
set -euo pipefail
mkdir -p "$2"/{etc/ssl/certs,tmp,usr/local/bin,var/lib/seqkv}
output_directory=$(cd "$2" && pwd)
cd "$(dirname "$0")/.."

export CGO_ENABLED=0
go build -trimpath -ldflags "-X github.com/seqkv/seqkv/internal/buildinfo.release=$1" \
  -o "$output_directory/usr/local/bin/seqkv" ./cmd/seqkv
scripts/print-notices.sh > "$output_directory/THIRD_PARTY_NOTICES.txt"
# An archive in S3 needs the public authorities.
cp /etc/ssl/certs/ca-certificates.crt "$output_directory/etc/ssl/certs"
chmod 1777 "$output_directory/tmp"
