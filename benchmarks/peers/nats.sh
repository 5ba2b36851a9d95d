#!/usr/bin/env bash
# Usage: nats.sh SENDS_PER_SECOND...
# Runs a 3-node JetStream cluster. SYNC_INTERVAL=default confirms without fsync.
# KILL_AFTER_SECONDS sends SIGKILL to the leader of shard 0 that long after the load starts.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
: "${SHARDS:=6}" "${WRITERS_PER_SHARD:=1}" "${BATCH_INTERVAL_MS:=20}" "${BASE_PORT:=22000}"
: "${SYNC_INTERVAL:=always}" "${KILL_AFTER_SECONDS:=}" "${RETENTION:=interest}"
export GOGC=${GOGC:-400} GOMAXPROCS=${GOMAXPROCS:-3}

start_cluster() {
    local index sync_option="sync_interval: $SYNC_INTERVAL"
    if [[ $SYNC_INTERVAL == default ]]; then sync_option=; fi
    for index in 0 1 2; do
        cat >"$run_directory/node$index.conf" <<CONFIG
server_name: node$index
listen: 127.0.0.1:$((BASE_PORT + index))
jetstream {
  store_dir: "$run_directory/node$index"
  $sync_option
}
cluster {
  name: benchmark
  listen: 127.0.0.1:$((BASE_PORT + 10 + index))
  routes: [
    "nats://127.0.0.1:$((BASE_PORT + 10 + (index + 1) % 3))"
    "nats://127.0.0.1:$((BASE_PORT + 10 + (index + 2) % 3))"
  ]
}
CONFIG
        start_server "node$index" nats-server -c "$run_directory/node$index.conf"
    done
    wait_until grep -r --include='*.log' 'metadata leader' "$run_directory"
}

kill_leader() {
    wait_until grep '^load started' "$run_directory/driver.log"
    sleep "$KILL_AFTER_SECONDS"
    kill -s KILL "${server_pids[$(sed -n 's/^shard=0 leader=//p' "$run_directory/driver.log")]}"
}

measure_rate() {
    local options=(--ports "$BASE_PORT,$((BASE_PORT + 1)),$((BASE_PORT + 2))")
    if [[ $RETENTION == interest ]]; then options+=(--interest-retention); fi
    if [[ -z $KILL_AFTER_SECONDS ]]; then
        run_driver nats "$1" "${options[@]}"
    else
        kill_leader &
        local task_pid=$!
        run_driver nats "$1" "${options[@]}" --retry-timeout-ms 500 --backlog-timeout-seconds 35
        wait "$task_pid"
    fi
}

measure_rates "$@"
