#!/usr/bin/env bash
# Builds the release archives of HEAD: one with the source, and one with the binary for each platform.
# Usage: scripts/release.sh VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]
set -euo pipefail

version=${1:-}
if [[ ! $version =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.-]+)?$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY [OS/ARCH...]]; VERSION is '$version', expected the form v1.2.3" >&2
  exit 2
fi
repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${2:-$repository/dist}"
output_directory=$(cd "${2:-$repository/dist}" && pwd)
platforms=("${@:3}")
if ((${#platforms[@]} == 0)); then
  platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64 windows/amd64)
fi
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

git -C "$repository" archive --prefix="seqkv-$version/" HEAD | tar -x -C "$work_directory"
cd "$work_directory/seqkv-$version"
# An archive has no tag from which the client libraries could take their version.
sed -i -E "/The version without a tag/{n;s/[0-9]+\.[0-9]+\.[0-9]+/${version#v}/}" \
  clients/python/setup.py clients/cpp/CMakeLists.txt clients/csharp/Seqkv/Seqkv.csproj
tar -czf "$output_directory/seqkv-$version-source.tar.gz" --owner=0 --group=0 -C .. "seqkv-$version"

export CGO_ENABLED=0
build_binary() {
  go build -trimpath -ldflags "-X github.com/seqkv/seqkv/internal/buildinfo.release=$version" -o "$1" ./cmd/seqkv
}
build_binary "$work_directory/seqkv"
mkdir completions
for shell in bash zsh fish; do
  "$work_directory/seqkv" completion "$shell" > "completions/seqkv.$shell"
done

for platform in "${platforms[@]}"; do
  name=seqkv-$version-${platform/\//-}
  (
    export GOOS=${platform%/*} GOARCH=${platform#*/}
    build_binary "$work_directory/$name/seqkv$(go env GOEXE)"
    scripts/print-notices.sh > "$work_directory/$name/THIRD_PARTY_NOTICES.txt"
  )
  cp -R ./*.md clients completions deploy docs examples journal proto "$work_directory/$name"
  go run ./scripts/checklinks "$work_directory/$name"
  tar -czf "$output_directory/$name.tar.gz" -C "$work_directory" "$name"
done

cd "$output_directory"
sha256sum "seqkv-$version"-*.tar.gz | tee "seqkv-$version.sha256"
