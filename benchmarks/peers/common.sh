# shellcheck shell=bash
# Shared by sorrel.sh, valkey.sh, nats.sh and postgres.sh. README.md lists the variables.
set -euo pipefail

script_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
: "${SERVER_CPUS:=0-5}" "${DRIVER_CPUS:=6-19}" "${DURATION_SECONDS:=15}" "${WARMUP_SECONDS:=2}"
: "${DATA_DIRECTORY:?set DATA_DIRECTORY to a directory on the disk under test}"
: "${DRIVER:=$script_directory/../../target/release/peer-driver}" "${DRIVER_OPTIONS:=}" "${PREFAULT_GIB:=0}"
: "${PAYLOAD_BYTES:=2048}"
PATH=$script_directory/tools/bin:$PATH
server_pids=()
# The processes whose CPU time counts, if they are not server_pids.
measured_pids=()
run_directory=
stop_signal=KILL

join_by_comma() { local IFS=,; echo "$*"; }

# Runs the command every 0.1 s until it succeeds, at most 300 times.
wait_until() {
    for _ in {1..300}; do
        if "$@" >/dev/null 2>&1; then return 0; fi
        sleep 0.1
    done
    echo "timeout waiting for: $*" >&2
    tail -n 5 "$run_directory"/*.log >&2
    return 1
}

# Usage: start_server LOG_NAME COMMAND...
start_server() {
    taskset -c "$SERVER_CPUS" "${@:2}" >"$run_directory/$1.log" 2>&1 &
    server_pids+=($!)
}

stop_cluster() {
    if ((${#server_pids[@]})); then
        { kill -s "$stop_signal" "${server_pids[@]}"; wait "${server_pids[@]}"; } 2>/dev/null || true
    fi
    server_pids=()
    if [[ -n $run_directory ]]; then
        rm -rf "$run_directory"
        # Complete the deletion before the next run starts.
        sync -f "$DATA_DIRECTORY"
    fi
    run_directory=
}

# Usage: run_driver SYSTEM RATE OPTION...
run_driver() {
    local driver_options
    read -ra driver_options <<<"$DRIVER_OPTIONS"
    timeout $((WARMUP_SECONDS + DURATION_SECONDS + 90)) taskset -c "$DRIVER_CPUS" "$DRIVER" "$1" --rate "$2" \
        --duration-seconds "$DURATION_SECONDS" --warmup-seconds "$WARMUP_SECONDS" --prefault-gib "$PREFAULT_GIB" \
        --shards "$SHARDS" --writers-per-shard "$WRITERS_PER_SHARD" --batch-interval-ms "$BATCH_INTERVAL_MS" \
        --payload-bytes "$PAYLOAD_BYTES" --server-pids "$(join_by_comma "${measured_pids[@]:-${server_pids[@]}}")" \
        "${@:3}" "${driver_options[@]}" 2>"$run_directory/driver.log" ||
        { grep -v -e '^shard=' -e '^load started' "$run_directory/driver.log" >&2 || true; }
}

# Calls the caller's start_cluster and measure_rate once per argument, each time with empty storage.
measure_rates() {
    (($#)) || { echo "usage: $0 SENDS_PER_SECOND..." >&2; exit 2; }
    [[ -x $DRIVER ]] || { echo "DRIVER=$DRIVER is not executable; build it first" >&2; exit 2; }
    trap stop_cluster EXIT
    mkdir -p "$DATA_DIRECTORY"
    local rate
    for rate in "$@"; do
        run_directory=$(mktemp -d "$(realpath "$DATA_DIRECTORY")/run.XXXXXX")
        start_cluster
        printf 'shards=%s writers=%s interval_ms=%s ' "$SHARDS" "$WRITERS_PER_SHARD" "$BATCH_INTERVAL_MS"
        measure_rate "$rate"
        stop_cluster
    done
}
