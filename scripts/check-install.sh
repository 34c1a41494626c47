#!/usr/bin/env bash
# Checks HEAD from outside the checkout, once from a local git URL and once from the release
# archives: the binary installs, and a new module runs the README's Go program and seqkvtest.
set -euo pipefail

repository=$(cd "$(dirname "$0")/.." && pwd)
module=github.com/seqkv/seqkv
version=v0.0.0-check
platform=$(go env GOOS)/$(go env GOARCH)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# check_module SEQKV_BINARY checks the binary, and the library that ./go.mod requires.
check_module() {
  "$1" version | grep -F "seqkv $version "
  "$repository/scripts/print-readme-program.sh" "$repository/README.md" > main.go
  cat > main_test.go << 'EOF'
package main

import (
	"testing"

	"github.com/seqkv/seqkv/seqkvtest"
)

func TestTrade(t *testing.T) {
	t.Setenv("PATH", "")
	t.Setenv("SEQKV_ENDPOINT", seqkvtest.StartCluster(t).Endpoint)
	main()
}
EOF
  go get -t .
  go test .
  "$repository/scripts/with-dev-cluster.sh" "$1" go run . | grep STATUS_COMMITTED
}

enter_new_module() {
  mkdir "$work_directory/$1"
  cd "$work_directory/$1"
  go mod init "example.com/$1"
}

"$repository/scripts/release.sh" "$version" "$work_directory/dist" "$platform"

echo "The file system of the container image:"
"$repository/scripts/build-image-root.sh" "$version" "$work_directory/image"
env -i "$work_directory/image/usr/local/bin/seqkv" version | grep -F "seqkv $version "

# A separate module cache keeps the temporary version out of the user's. It is filled from the user's.
GOPROXY=file://$(go env GOMODCACHE)/cache/download,$(go env GOPROXY)
export GOPROXY GOMODCACHE=$work_directory/modules GOFLAGS='-modcacherw -trimpath' GOWORK=off CGO_ENABLED=0

echo "From the release archives:"
enter_new_module archive
(cd ../dist && sha256sum --check "seqkv-$version.sha256")
tar -xzf "../dist/seqkv-$version-source.tar.gz" -C ..
tar -xzf "../dist/seqkv-$version-${platform/\//-}.tar.gz" -C ..
binary_directory=../seqkv-$version-${platform/\//-}
grep -F "github.com/cockroachdb/pebble" "$binary_directory/THIRD_PARTY_NOTICES.txt"
for file in python/setup.py cpp/CMakeLists.txt csharp/Seqkv/Seqkv.csproj; do
  grep -F "${version#v}" "$binary_directory/clients/$file"
done
for directory in clients examples proto; do
  diff -r "../seqkv-$version/$directory" "$binary_directory/$directory"
done
go mod edit -require "$module@$version" -replace "$module=../seqkv-$version"
check_module "$work_directory/seqkv-$version-${platform/\//-}/seqkv"

echo "From a local git URL:"
git init --quiet --bare "$work_directory/seqkv.git"
git -C "$work_directory/seqkv.git" fetch --quiet --update-shallow "$repository" "HEAD:refs/tags/$version"
export GOPRIVATE=github.com/seqkv GIT_ALLOW_PROTOCOL=file
export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0=url.file://$work_directory/seqkv.git.insteadOf GIT_CONFIG_VALUE_0=https://$module
enter_new_module git
GOBIN=$work_directory/bin go install "$module/cmd/seqkv@$version"
go get "$module@$version"
check_module "$work_directory/bin/seqkv"
echo "ok"
