#!/usr/bin/env bash
# Lints each client library, builds it as a package, installs it outside the checkout and commits a trade
# with it. Then runs the conformance suite. It needs Go, micromamba and, as root, apt-get.
#
#   clients/check.sh          the whole check
#   clients/check.sh install  only install the tools, and the stock clients that the Go tests use
#   clients/check.sh time     time each library instead of the lint and the conformance suite
set -euo pipefail
cd "$(dirname "$0")"
mode=${1:-check}

tools_directory=${SEQKV_CLIENT_TOOLS:-/var/tmp/seqkv-ci-clients}
debian_packages=(clang-format clang-tidy g++ libasio-dev libhiredis-dev libssl-dev nlohmann-json3-dev python3-redis)
if ! dpkg -s "${debian_packages[@]}" >/dev/null 2>&1; then
  apt-get update -qq
  apt-get install -qq -y --no-install-recommends "${debian_packages[@]}" >/dev/null
fi
# Version 8 of the .NET SDK has the reference assemblies of netstandard2.1. Version 10 downloads them from NuGet.
[ -d "$tools_directory/lib/dotnet/packs/NETStandard.Library.Ref" ] || micromamba create -q -y -p "$tools_directory" \
  -c conda-forge dotnet-sdk=8 python=3.11 pip setuptools mypy ruff cmake ninja
# Mono is the runtime of Unity. Debian's Asio is an old release, and this one a recent release.
extra_directory=$tools_directory-extra
[ -x "$extra_directory/bin/mono" ] || micromamba create -q -y -p "$extra_directory" -c conda-forge mono=6.12 asio=1.36
[ "$mode" != install ] || exit 0

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export DOTNET_ROOT=$tools_directory/lib/dotnet
export PATH=$tools_directory/bin:$DOTNET_ROOT:$PATH
export DOTNET_NOLOGO=1 DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1
export DOTNET_SYSTEM_GLOBALIZATION_INVARIANT=1 NUGET_PACKAGES=$work_directory/nuget
# Builds leave their files in this copy.
cp -r . "$work_directory/clients"
cd "$work_directory/clients"
checkout=$OLDPWD/..
cp -r "$checkout/examples/recipes" .
# The packages must take their version from this tag.
git init -q ..
git -c user.name=check -c user.email=check@example.com commit -q --allow-empty -m check
git tag v9.8.7-rc.1

build_python() {
  if [ "$mode" = check ]; then
    ruff check -q --config python/pyproject.toml .
    ruff format -q --diff --config python/pyproject.toml .
  fi
  python -m pip wheel -q --no-index --no-build-isolation --wheel-dir ../wheels ./python
  python -m venv --without-pip ../venv
  python -m pip --python ../venv/bin/python install -q --no-index ../wheels/seqkv-9.8.7rc1-*.whl
  if [ "$mode" = check ]; then
    mypy --strict python/src
    # This resolves the installed package, and so also checks that it ships its types.
    mypy --strict --python-executable ../venv/bin/python python/examples python/tests conformance/drivers/driver.py \
      recipes/*recipes.py
  fi
}

build_cmake_project() {
  cmake -S "$1" -B "../$2" -G Ninja --log-level=WARNING -DCMAKE_BUILD_TYPE="$3" -DCMAKE_PREFIX_PATH="$PWD/../prefix" \
    -DCMAKE_CXX_FLAGS='-Wall -Wextra -Werror' -DCMAKE_CXX_STANDARD=17 -DCMAKE_CXX_EXTENSIONS=OFF \
    -DCMAKE_EXPORT_COMPILE_COMMANDS=ON
  cmake --build "../$2"
}

build_cpp() {
  build_cmake_project cpp cpp-library Release
  cmake --install ../cpp-library --prefix ../prefix
  grep -rqF 'set(PACKAGE_VERSION "9.8.7")' ../prefix --include seqkvConfigVersion.cmake
  build_cmake_project cpp/examples cpp-trade Release
  [ "$mode" = check ] || return 0
  build_cmake_project conformance/drivers cpp-driver Debug
  g++ -std=c++17 -Wall -Wextra -Werror -fsyntax-only -isystem "$extra_directory/include" -Icpp/include cpp/src/connection.cpp
  find . -name '*.cpp' -print0 -o -name '*.h' -print0 | xargs -0 clang-format --dry-run --Werror
  printf '%s\n' cpp/src/*.cpp | xargs -P 5 -n 1 clang-tidy --quiet -p ../cpp-library
}

build_csharp() {
  # The only package source is a local directory. The compiler's analyzers are the linter.
  mkdir ../feed
  local flags=(-c Release --source "$PWD/../feed" --disable-build-servers -p:NuGetAudit=false)
  dotnet pack csharp/Seqkv "${flags[@]}" -o ../feed
  ls ../feed/Seqkv.9.8.7-rc.1.nupkg
  dotnet build csharp/examples "${flags[@]}" -o ../csharp-trade
  [ "$mode" = check ] || return 0
  dotnet build conformance/drivers "${flags[@]}" -o ../csharp-driver
  "$extra_directory/bin/csc" -nologo -langversion:9 -warnaserror -r:../csharp-driver/Seqkv.dll \
    -r:"$extra_directory/lib/mono/4.5/Facades/netstandard.dll" -out:../csharp-driver/MonoDriver.exe \
    conformance/drivers/MonoDriver.cs
}

build_seqkv() { go build -C "$checkout" -o "$work_directory/seqkv" ./cmd/seqkv; }

declare -A build_pids
for name in python cpp csharp seqkv; do
  "build_$name" >"../$name.log" 2>&1 &
  build_pids[$name]=$!
done
status=0
for name in "${!build_pids[@]}"; do
  wait "${build_pids[$name]}" || { cat "../$name.log"; status=1; }
done
[ "$status" = 0 ]

cd "$work_directory"
./seqkv dev --dir cluster --base-port 0 >dev.log 2>&1 &
dev_pid=$!
trap 'kill "$dev_pid"; wait "$dev_pid" || true; rm -rf "$work_directory"' EXIT
until address=$(grep -Po 'nodes \(RESP\) +\K[^,]+' dev.log); do
  kill -0 "$dev_pid" || { cat dev.log; exit 1; }
  sleep 0.1
done

for program in "venv/bin/python clients/python/examples/trade.py" cpp-trade/trade csharp-trade/Trade; do
  if [ "$mode" = time ]; then
    for concurrency in 1 64; do echo "${program##*/} with $concurrency: $($program "$address" 5 "$concurrency")"; done
  else
    statuses=$($program "$address" | xargs)
    echo "${program##*/}: $statuses"
    [ "$statuses" = "COMMITTED DUPLICATE" ]
  fi
done

[ "$mode" != check ] || SEQKV_REQUIRE_DRIVERS=1 SEQKV_CPP_DRIVER=$PWD/cpp-driver/driver \
  SEQKV_MONO=$extra_directory/bin/mono SEQKV_MONO_DRIVER=$PWD/csharp-driver/MonoDriver.exe \
  SEQKV_CSHARP_DRIVER=$PWD/csharp-driver/Driver go test -C "$checkout" -count 1 -parallel 4 ./clients/conformance
