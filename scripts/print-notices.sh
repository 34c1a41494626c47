#!/usr/bin/env bash
# Prints the licenses and notices of Go and of each module that cmd/seqkv links for $GOOS and $GOARCH.
set -euo pipefail
cd "$(dirname "$0")/.."

# print_notices TITLE DIRECTORY... prints the files of each DIRECTORY, and fails if there is none.
print_notices() {
  local paths path
  paths=$(find "${@:2}" -maxdepth 1 -type f -not -name '*.go' \
    \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' -o -iname 'patents*' \) | sort)
  if [[ -z $paths ]]; then
    echo "$1 has no license file in ${*:2}" >&2
    exit 1
  fi
  while read -r path; do
    printf '\n======== %s: %s\n\n' "$1" "${path#"$2"/}"
    cat "$path"
  done <<< "$paths"
}

echo "The seqkv binary contains the following third-party software."
print_notices "Go $(go env GOVERSION)" "$(go env GOROOT)"
packages=$(go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}}	{{.Dir}}	{{$.Dir}}{{end}}{{end}}' ./cmd/seqkv)
cut -f 1 <<< "$packages" | sort -u | while read -r module; do
  # A package can have a license of its own.
  mapfile -t directories < <(awk -F '\t' -v module="$module" '$1 == module { print $2; print $3 }' <<< "$packages" | sort -u)
  print_notices "$module" "${directories[@]}"
done
