#!/usr/bin/env bash
# Runs the trade benchmark in steps, with an archiver. After BACKLOG_STEPS, each CASE gets one step in which four processes
# of a new consumer catch up from the first trade. It prints the commit latency of each step, and the rate of each case.
#   SOURCE  archive, or log for nodes without one
#   CASE    embedded:N or dial:N, with at most N changes per transaction; dial gives each process its own `seqkv node`.
#           control:0 keeps the same cores busy with the archive, without a call to the cluster.
# Usage: [NODES=32 RATE=60000 STEP=6 BACKLOG_STEPS=4 PLAYERS=1000000 CLUSTER_CORES=0-23 CONSUMER_CORES=24-31 PORT=7700] \
#            scripts/bench-consumers.sh BINARY_DIRECTORY SOURCE CASE...
# BINARY_DIRECTORY has seqkv and catchup: go build -o DIRECTORY ./cmd/seqkv ./test/cmd/catchup. It needs python3.
# PREVIOUS_VALUES=true makes the cluster record the previous value of every change, from the second step on.
set -euo pipefail
binaries=$1 source=$2 cases=("${@:3}") step=${STEP:-6} backlog_steps=${BACKLOG_STEPS:-4} port=${PORT:-7700}
on_cluster=(taskset -c "${CLUSTER_CORES:-0-23}") on_consumers=(taskset -c "${CONSUMER_CORES:-24-31}")
directory=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

# wait_for_line COUNT PATTERN returns once the benchmark has logged so many lines with PATTERN.
wait_for_line() {
  until (($(grep -c "$2" "$directory/bench.log") >= $1)); do
    kill -0 "$bench_pid" 2>/dev/null || { tail -n 5 "$directory"/*.log; exit 1; }
    sleep 0.05
  done
}

call_seqkv() { "${on_consumers[@]}" "$binaries/seqkv" "$@" --endpoint "127.0.0.1:$port" --json; }

# get_position NAME prints the time, the version of a consumer, its lag in seconds and its number of members.
get_position() {
  call_seqkv consumers | python3 -c "import json, sys, time; c = next(c for c in json.load(sys.stdin)['consumers'] \
if c['name'] == '$1'); print(time.time(), c['version'], c['lag_seconds'], len(c['members']))"
}

rates=$(yes "${RATE:-60000}" | head -n $((backlog_steps + ${#cases[@]} + 1)) | paste -s -d , || true)
archive=$([ "$source" = log ] || echo "$directory/archive")
touch "$directory/bench.log"
"${on_cluster[@]}" "$binaries/seqkv" bench --dir "$directory/cluster" --nodes "${NODES:-32}" --rate "$rates" \
  --players "${PLAYERS:-1000000}" --warmup 1s --duration "${step}s" --skip-scan >/dev/null 2>"$directory/bench.log" &
bench_pid=$!
wait_for_line 1 '^load: '
stores=$(python3 -c "import json; print(','.join(p['address'] for p in \
json.load(open('$directory/cluster/cluster.json'))['processes'] if p['role'] == 'store'))")
"${on_consumers[@]}" "$binaries/seqkv" archive --to "$directory/archive" --stores "$stores" 2>"$directory/archiver.log" &
for index in 0 1 2 3; do
  "${on_consumers[@]}" "$binaries/seqkv" node --stores "$stores" --listen "127.0.0.1:$((port + index))" --priority 0 \
    ${archive:+--archive "$archive"} 2>"$directory/node-$index.log" &
done
until grep -q 'taking a base' "$directory/archiver.log" && call_seqkv consumers >/dev/null 2>&1; do sleep 0.05; done
[ "${PREVIOUS_VALUES:=false}" = false ] || wait_for_line 2 'of warm-up'
for index in "${!cases[@]}"; do
  call_seqkv consumers create "case-$index" player/ --previous-values="$PREVIOUS_VALUES" >/dev/null
done

for index in "${!cases[@]}"; do
  wait_for_line $((backlog_steps + index + 1)) 'of warm-up'
  if [ "${cases[index]}" = control:0 ]; then
    while (($(grep -c '^offered' "$directory/bench.log") <= backlog_steps + index)); do
      timeout 1 "${on_consumers[@]}" "$binaries/seqkv" restore --verify-only --from "$directory/archive" >/dev/null 2>&1 || true
    done
    continue
  fi
  member_pids=()
  for member in 0 1 2 3; do
    target=(-stores "$stores" -archive "$archive")
    [ "${cases[index]%:*}" = embedded ] || target=(-endpoint "127.0.0.1:$((port + member))")
    "${on_consumers[@]}" "$binaries/catchup" "${target[@]}" -name "case-$index" -max-changes "${cases[index]#*:}" \
      -cpuprofile "${PROFILE_DIRECTORY:+$PROFILE_DIRECTORY/case-$index-$member.pprof}" &
    member_pids+=($!)
  done
  sleep 1
  while (($(grep -c '^offered' "$directory/bench.log") <= backlog_steps + index)); do
    get_position "case-$index"
    sleep 0.25
  done | awk -v name="$source ${cases[index]}" '
    NR == 1 { start = end = $1; first = last = $2 }
    $3 > 1 { end = $1; last = $2 }
    { lag = $3; members = $4 }
    END { printf "%s: %.0f tx/s for %.1f s, then %.1f s behind with %d members\n", name, (last - first) / (end - start + 1e-9), end - start, lag, members }'
  kill "${member_pids[@]}"
  wait "${member_pids[@]}"
done
# The check of the benchmark counts the versions, some of which the consumers have taken.
wait "$bench_pid" || grep -q 'check failed: clients counted' "$directory/bench.log" || { tail -n 5 "$directory/bench.log"; exit 1; }
grep '^offered' "$directory/bench.log" | cut -d ' ' -f 3-10,17-
