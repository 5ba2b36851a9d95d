#!/usr/bin/env bash
# Usage: postgres.sh SENDS_PER_SECOND...
# Runs a PostgreSQL primary with 2 standbys; a commit waits for the WAL flush on 1 standby.
# When started by root, the servers run as POSTGRES_USER.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
: "${SHARDS:=3}" "${WRITERS_PER_SHARD:=1}" "${BATCH_INTERVAL_MS:=20}" "${BASE_PORT:=23000}"
: "${POSTGRES_USER:=nobody}" "${POSTGRES_OPTIONS:=}"
stop_signal=QUIT
user_prefix=()
if ((EUID == 0)); then
    user_prefix=(setpriv --reuid "$POSTGRES_USER" --regid "$(id -g "$POSTGRES_USER")" --clear-groups)
fi

has_two_standbys() {
    [[ $(psql -h 127.0.0.1 -p "$BASE_PORT" -U benchmark -d postgres -Atc \
        "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'") == 2 ]]
}

start_cluster() {
    local index
    if ((EUID == 0)); then chown "$POSTGRES_USER" "$run_directory"; fi
    taskset -c "$DRIVER_CPUS" "${user_prefix[@]}" initdb -D "$run_directory/server0" -U benchmark -A trust \
        --locale C --no-sync --no-data-checksums >/dev/null
    cat >>"$run_directory/server0/postgresql.conf" <<CONFIG
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (node1, node2)'
shared_buffers = 512MB
wal_buffers = 64MB
wal_init_zero = off
wal_keep_size = 1GB
max_wal_size = 8GB
hot_standby = off
jit = off
# Force primary-key lookups although the tables are empty when statements are planned.
plan_cache_mode = force_generic_plan
enable_seqscan = off
enable_bitmapscan = off
enable_hashjoin = off
enable_mergejoin = off
$POSTGRES_OPTIONS
CONFIG
    for index in 1 2; do
        cp -a "$run_directory/server0" "$run_directory/server$index"
        touch "$run_directory/server$index/standby.signal"
        echo "primary_conninfo = 'host=127.0.0.1 port=$BASE_PORT user=benchmark application_name=node$index'" \
            >>"$run_directory/server$index/postgresql.conf"
    done
    sync -f "$run_directory"
    for index in 0 1 2; do
        start_server "node$index" "${user_prefix[@]}" postgres -D "$run_directory/server$index" -p $((BASE_PORT + index))
        wait_until pg_isready -h 127.0.0.1 -p "$BASE_PORT" -U benchmark -d postgres
    done
    wait_until has_two_standbys
}

measure_rate() { run_driver postgres "$1" --ports "$BASE_PORT"; }

measure_rates "$@"
