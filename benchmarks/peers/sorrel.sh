#!/usr/bin/env bash
# Usage: sorrel.sh SENDS_PER_SECOND...
# Runs 3 relay nodes on SERVER_CPUS and GATEWAY_COUNT gateways on GATEWAY_CPUS.
# VARIANT=cold opens a channel per request, and VARIANT=unthreaded keeps the links on each node's thread.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
: "${SHARDS:=64}" "${WRITERS_PER_SHARD:=1}" "${BATCH_INTERVAL_MS:=20}" "${VARIANT:=warm}"
: "${GATEWAY_COUNT:=1}" "${GATEWAY_CPUS:=20-23}" "${NODE_BATCH_INTERVAL_US:=1333}"
: "${SORREL:=$script_directory/../../target/release/sorrel}"

# Usage: read_manifest PYTHON_EXPRESSION
read_manifest() {
    python3 -c "import json, sys; manifest = json.load(sys.stdin); print(*$1, sep='\n')" <"$manifest"
}

# Usage: start_process CPUS nodes|gateways INDEX
start_process() {
    local command
    mapfile -t command < <(read_manifest "manifest['$2'][$3]['command']")
    if [[ $2 == nodes ]]; then
        sed -i -e "1i batch_interval_us = $NODE_BATCH_INTERVAL_US" \
            -e '/^batch_interval_us /d' "${command[3]}"
        if [[ $VARIANT == unthreaded ]]; then
            sed -i -e '1i worker_threads = 1' -e '/^worker_threads /d' "${command[3]}"
        fi
    fi
    SERVER_CPUS=$1 start_server "$2$3" "${command[@]}"
}

is_healthy() { "$SORREL" cluster status --dir "$run_directory/cluster" --json | grep '"healthy": *true'; }

# `cluster up` creates the cluster. Its processes are then started again, tuned and pinned.
start_cluster() {
    start_server create "$SORREL" cluster up --dir "$run_directory/cluster" --mailbox-quota 1GiB \
        --gateways "$GATEWAY_COUNT"
    wait_until test -f "$run_directory/cluster/cluster.json"
    manifest=$run_directory/cluster.json
    cp "$run_directory/cluster/cluster.json" "$manifest"
    kill -s TERM "${server_pids[0]}"
    wait "${server_pids[0]}"
    server_pids=()
    local index
    for index in 0 1 2; do start_process "$SERVER_CPUS" nodes "$index"; done
    measured_pids=("${server_pids[@]}")
    for ((index = 0; index < GATEWAY_COUNT; index++)); do start_process "$GATEWAY_CPUS" gateways "$index"; done
    wait_until is_healthy
}

measure_rate() {
    local options=(--manifest "$manifest" --gateway-pids "$(join_by_comma "${server_pids[@]:3}")")
    if [[ $VARIANT == cold ]]; then options+=(--cold-channels); fi
    run_driver sorrel "$1" "${options[@]}"
}

measure_rates "$@"
