#!/usr/bin/env bash
# Measures trade on data larger than memory, on separate machines, through restarts and lost stores. Every machine runs
# its own steps with the same variables, and their clocks must agree. docs/internals/benchmarking.md has the order of the steps.
set -euo pipefail

usage="usage: SEQKV=BINARY STORES=HOST,... SPARES=HOST,... LOAD_MACHINES=N DIRECTORY=D RESULTS=D $0 STEP
  start-store HOST        on each store and spare: limit the page cache and start the store
  init                    on any machine
  run-store HOST [START]  on each store and spare: inject its faults, from the Unix time START or the end of the bulk load
  run-load I [START]      on load machine I, from 1
  load I                  on load machine I: the bulk load. With START, it comes before the previous two steps
  stop-store              on each store and spare
  report                  with the files of all machines in RESULTS: print the table"

: "${SEQKV:?$usage}" "${STORES:?$usage}" "${LOAD_MACHINES:?$usage}" "${DIRECTORY:?$usage}" "${RESULTS:?$usage}"
: "${SPARES:=}" "${PLAYERS:=60000000}" "${ONLINE_PLAYERS:=2000000}" "${LOGIN_RATE:=2000}" "${RATE:=60000}"
: "${NODES:=400}" "${MEMORY_GIB:=4}" "${PAGE_CACHE_GIB:=3}" "${PORT:=7500}" "${ADMIN_PORT:=7600}"
: "${STORM_PLAYERS:=200000}" "${RESTART_INTERVAL:=20}" "${RESTART_COUNT:=20}" "${SEED:=1}"
# MEMORY and LOG_MEMORY are the budgets of the stores with shards and of those with the commit log.
: "${MEMORY:=${MEMORY_GIB}GiB}" "${LOG_MEMORY:=$MEMORY}" "${LOG_RETENTION:=2GiB}" "${HAS_RELAYS:=}"
# These are added to the commands.
read -ra store_flags <<<"${STORE_FLAGS:-}"
read -ra init_flags <<<"${INIT_FLAGS:-}"
read -ra load_flags <<<"${LOAD_FLAGS:-}"
read -ra bench_flags <<<"${BENCH_FLAGS:-}${HAS_RELAYS:+ --relays $LOAD_MACHINES}"
# The rows of the table, in their order, with their seconds. A name may be repeated.
: "${ROWS:=cold:120 warm:600 restart-stores:330 restart-nodes:60 kill-store:70 login-storm:60 kill-all:100 lose-store:300 add-stores:240}"

IFS=, read -ra store_hosts <<<"$STORES"
# The first stores hold only the commit log.
log_store_count=3
# A fault comes this many seconds into its row. A transaction counts in the second of its arrival and is retried for 2 s,
# so those that the fault interrupts would otherwise count in the previous row.
fault_delay=3
outage_seconds=3
addresses=${STORES//,/:$PORT,}:$PORT
# A command learns the other stores from these. With all addresses, each node would begin by dialing every store.
first_addresses=$(cut -d, -f1-6 <<<"$addresses")

sleep_until() { sleep "$(($1 > EPOCHSECONDS ? $1 - EPOCHSECONDS : 0))"; }

# print_rows prints the name, the first second and the end of each row.
print_rows() {
  local row second=0
  for row in $ROWS; do
    echo "${row%:*} $second $((second + ${row#*:}))"
    second=$((second + ${row#*:}))
  done
}
mapfile -t rows < <(print_rows)
run_seconds=${rows[-1]##* }

# limit_page_cache fills the memory that neither the store nor PAGE_CACHE_GIB of page cache needs. It needs root,
# unless PAGE_CACHE_GIB is "unlimited".
limit_page_cache() {
  local filler=$DIRECTORY/filler available_kib
  [ "$PAGE_CACHE_GIB" != unlimited ] || return 0
  mkdir -p "$filler"
  ! mountpoint -q "$filler" || return 0
  mount -t tmpfs -o size=100% tmpfs "$filler"
  available_kib=$(awk '/^MemAvailable/ { print $2 }' /proc/meminfo)
  fallocate -l "$((available_kib - (MEMORY_GIB + PAGE_CACHE_GIB) * 1024 * 1024))KiB" "$filler/file"
}

# print_listen_host HOST DEFAULT prints HOST if it is a loopback address, so that stores can share a machine.
print_listen_host() { if [[ $1 == 127.* ]]; then echo "$1"; else echo "$2"; fi; }

start_store() {
  local memory=$MEMORY
  [[ " ${store_hosts[*]:0:log_store_count} " != *" $1 "* ]] || memory=$LOG_MEMORY
  "$SEQKV" store --insecure --name "$1" --advertise "$1:$PORT" --peers "$addresses" --data-dir "$DIRECTORY/data" \
    --listen "$(print_listen_host "$1" 0.0.0.0):$PORT" --admin-listen "$(print_listen_host "$1" 127.0.0.1):$ADMIN_PORT" \
    --pprof --memory "$memory" --log-retention "$LOG_RETENTION" "${store_flags[@]}" >>"$RESULTS/$1.log" 2>&1 </dev/null &
  echo $! >"$DIRECTORY/pid"
}

stop_store() {
  local pid
  pid=$(cat "$DIRECTORY/pid")
  kill "-$1" "$pid"
  while ps -L -o stat= -p "$pid" | grep -qv Z; do sleep 0.05; done
}

print_metrics() { curl -s -m 5 "$(print_listen_host "$1" 127.0.0.1):$ADMIN_PORT/metrics"; }

# is_leader HOST succeeds if that store leads the commit log. It takes a second, so that no successor sees itself leading.
is_leader() {
  local metrics
  metrics=$(print_metrics "$1")
  sleep 1
  [[ $metrics == *'seqkv_log_leader{group="0"} 1'* ]]
}

# sample_metrics HOST END OFFSET appends the metrics of the store and the machine to a file, every 10 s until END. Samples
# of all stores in the same second would delay the load, so each has its own OFFSET in seconds.
sample_metrics() {
  while ((EPOCHSECONDS < $2)); do
    {
      echo "time $EPOCHSECONDS"
      awk '/^cpu / { print "machine_idle_ticks", $5 + $6; print "machine_steal_ticks", $9 }' /proc/stat
      awk '$3 ~ /^(vd|sd|xvd)[a-z]$|^nvme[0-9]+n1$/ { count += $4 } END { print "machine_disk_reads", count }' /proc/diskstats
      print_metrics "$1" | grep -E '^(seqkv|process_cpu)' | grep -v _bucket || true
    } >>"$RESULTS/$1.metrics"
    sleep $((10 - (EPOCHSECONDS + $3) % 10))
  done
}

run_store() {
  local host=$1 start=${2:-} index row name first end step turn
  [ -n "$start" ] ||
    start=$("$SEQKV" load --insecure --stores "$first_addresses" --players "$PLAYERS" --exclude-from-lease --print-start-time)
  for ((index = 0; index < ${#store_hosts[@]}; index++)); do [ "${store_hosts[index]}" != "$host" ] || break; done
  sample_metrics "$host" $((start + run_seconds + 10)) "$index" &
  for row in "${rows[@]}"; do
    read -r name first end <<<"$row"
    sleep_until $((start + first + fault_delay))
    case $name:$index in
    restart-stores:*)
      ((index < ${#store_hosts[@]})) || continue
      sleep $((index * RESTART_INTERVAL))
      stop_store TERM
      start_store "$host"
      ;;
    restart-log:[012])
      sleep $((index * (end - first) / log_store_count))
      stop_store TERM
      start_store "$host"
      ;;
    kill-leader:[012])
      is_leader "$host" || continue
      stop_store KILL
      sleep "$outage_seconds"
      start_store "$host"
      ;;
    pause-leader:[012])
      is_leader "$host" || continue
      kill -STOP "$(cat "$DIRECTORY/pid")"
      sleep "$outage_seconds"
      kill -CONT "$(cat "$DIRECTORY/pid")"
      ;;
    lose-and-restart:*)
      # The stores that restart are spread evenly over the others with shards.
      if ((index == log_store_count)); then
        stop_store KILL
        rm -rf "$DIRECTORY/data"
        return
      fi
      step=$(((${#store_hosts[@]} - log_store_count - 1) / RESTART_COUNT)) turn=$((index - log_store_count - 1))
      ((turn >= 0 && turn % step == 0 && turn / step < RESTART_COUNT)) || continue
      sleep $(((turn / step + 1) * RESTART_INTERVAL))
      stop_store TERM
      start_store "$host"
      ;;
    kill-store:$((log_store_count + 1)) | kill-all:*)
      stop_store KILL
      start_store "$host"
      ;;
    lose-store:$((log_store_count + 2)))
      stop_store KILL
      return
      ;;
    add-stores:0)
      IFS=, read -ra spare_hosts <<<"$SPARES"
      "$SEQKV" cluster add --insecure --stores "$first_addresses" --no-wait "${spare_hosts[@]/%/:$PORT}"
      ;;
    esac
  done
}

run_load() {
  local row name first end event_flags=()
  for row in "${rows[@]}"; do
    read -r name first end <<<"$row"
    case $name in
    login-storm | restart-nodes) event_flags+=("--$name-at=$((first + fault_delay))s") ;;
    esac
  done
  "$SEQKV" bench --insecure --stores "$first_addresses" --players "$PLAYERS" --online-players "$ONLINE_PLAYERS" \
    --login-rate "$LOGIN_RATE" --nodes "$NODES" --rate "$RATE" --part "$1/$LOAD_MACHINES" --exclude-from-lease \
    --warmup 0s --duration "${run_seconds}s" --start-at "${2:-0}" --seed "${2:-$SEED}" \
    --output "$RESULTS/part-$1.json" --storm-players "$STORM_PLAYERS" "${event_flags[@]}" "${bench_flags[@]}"
}

# print_reads_per_login FIRST END divides the stores' reads of table files between those seconds by the logins.
print_reads_per_login() {
  local start file name value time first_time first_count last_time last_count reads_per_1000_seconds=0
  # The first "start" in a part is that of its measurement, in nanoseconds.
  start=$(grep -oE '"start":[0-9]+' "$RESULTS/part-1.json")
  start=${start%%$'\n'*}
  start=$((${start#*:} / 1000000000))
  for file in "$RESULTS"/*.metrics; do
    first_time=0 last_time=0
    while read -r name value; do
      if [ "$name" = time ]; then
        time=$value
      elif ((time >= start + $1 && time <= start + $2)); then
        LC_ALL=C printf -v last_count %.0f "$value"
        last_time=$time
        ((first_time)) || first_time=$time first_count=$last_count
      fi
    done < <(grep -E '^(time|seqkv_storage_table_reads_total) ' "$file")
    if ((last_time == first_time)); then
      echo "disk reads per login: unknown; $file has fewer than 2 samples of them in the row warm"
      return
    fi
    reads_per_1000_seconds=$((reads_per_1000_seconds + 1000 * (last_count - first_count) / (last_time - first_time)))
  done
  LC_ALL=C printf 'disk reads per login: %.2f\n' "$((reads_per_1000_seconds / LOGIN_RATE))e-3"
}

print_report() {
  local row name first end onset_seconds merge_flags=() warm_seconds=()
  for row in "${rows[@]}"; do
    read -r name first end <<<"$row"
    # The onset is the time in which refusals are expected.
    case $name in
    cold) onset_seconds=30 ;;
    kill-all) onset_seconds=$((fault_delay + 20)) ;;
    *) onset_seconds=0 ;;
    esac
    ((onset_seconds == 0)) || merge_flags+=(--rows "$name-onset:$first:$((first + onset_seconds))")
    merge_flags+=(--rows "$name:$((first + onset_seconds)):$end")
    [[ $name != warm || ${#warm_seconds[@]} != 0 ]] || merge_flags+=(--baseline warm) warm_seconds=("$first" "$end")
  done
  "$SEQKV" bench merge "${merge_flags[@]}" "$RESULTS"/part-*.json
  ((${#warm_seconds[@]} == 0 || LOGIN_RATE == 0)) || print_reads_per_login "${warm_seconds[@]}"
}

mkdir -p "$DIRECTORY" "$RESULTS"
case ${1:-}:$# in
start-store:2)
  limit_page_cache
  start_store "$2"
  ;;
stop-store:1) stop_store KILL ;;
init:1) "$SEQKV" init --insecure --stores "$addresses" --dedicated-log "${init_flags[@]}" ;;
load:2)
  "$SEQKV" load --insecure --stores "$first_addresses" --players "$PLAYERS" --part "$2/$LOAD_MACHINES" --exclude-from-lease \
    "${load_flags[@]}"
  ;;
run-store:[23]) run_store "${@:2}" ;;
run-load:[23]) run_load "${@:2}" ;;
report:1) print_report ;;
*)
  echo "$usage" >&2
  exit 2
  ;;
esac
