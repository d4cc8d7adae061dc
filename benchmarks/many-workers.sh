#!/usr/bin/env bash
# Measures the coordinator's cost for each query with many workers on this machine, over real sockets.
# Usage: many-workers.sh WORK_DIRECTORY PROCESS_COUNT WORKERS_PER_PROCESS [--set KEY=VALUE...]
# Each worker holds 2,000 sales, so the fixed costs dominate. WORK_DIRECTORY must not exist.
# DATA_DIRECTORY names other data, WORKER_MEMORY replaces 512MB, and BENCHMARK is a command that runs in place of the dashboards, with
# WORK_DIRECTORY, the data directory and the coordinator's URL as its last arguments.
set -euo pipefail
zaffre="${ZAFFRE:-$(dirname "$0")/../bin/zaffre}"
work_directory="$1" process_count="$2" workers_per_process="$3" settings=("${@:4}")
worker_count=$((process_count * workers_per_process))
node_pids=()
trap 'kill -KILL "${node_pids[@]}"' EXIT

# Usage: start_node ID COMMAND [options...]
start_node() {
    "$zaffre" "${@:2}" --id "$1" --directory "$work_directory/$1" --http-port 0 --rpc-port 0 --set node.warm_up=0 \
        "${settings[@]}" >"$work_directory/$1.log" 2>&1 &
    node_pids+=($!)
    disown
}

# Usage: wait_until COMMAND...
wait_until() {
    until "$@"; do
        for pid in "${node_pids[@]}"; do
            kill -0 "$pid" || { echo "error: a node exited; see $work_directory/*.log" >&2 && exit 1; }
        done
        sleep 0.5
    done
}

# Usage: read_address ID HTTP|RPC
read_address() {
    wait_until grep -q ' listens on ' "$work_directory/$1.log"
    grep -oP "\S+(?= \($2\))" "$work_directory/$1.log"
}

has_all_workers() {
    [[ "$(curl --silent "$url/metrics")" == *$'\n'"zaffre_workers $worker_count.0"* ]]
}

mkdir "$work_directory"
data_directory="${DATA_DIRECTORY:-$work_directory/data}"
if [[ ! -d "$data_directory" ]]; then
    generate=("$zaffre" generate --output "$data_directory" --sales-rows $((2000 * worker_count)))
    "${generate[@]}" --tables product,store,customer_profile
    "${generate[@]}" --tables sales --stripes "$worker_count"
fi

start_node lookup lookup-simulator --data "$data_directory" --lookup-table customer_profile:customer_id
settings+=(--set "lookup.endpoints=$(read_address lookup RPC)")
start_node coordinator-0 coordinator --flight-port 0 --set node.cpu_count=4 --set node.memory=4GB
coordinator="$(read_address coordinator-0 RPC)" url="$(read_address coordinator-0 HTTP)"
for ((index = 0; index < process_count; index++)); do
    start_node "worker-$index" worker --count "$workers_per_process" --coordinators "$coordinator" \
        --set node.cpu_count=1 --set "node.memory=${WORKER_MEMORY:-512MB}"
done
wait_until has_all_workers
"$zaffre" cluster init --coordinator "$coordinator" >/dev/null
wait_until curl --fail --silent --output /dev/null "$url/health"
for table in store product sales; do
    "$zaffre" table add "$table" --data "$data_directory/$table" --coordinator "$coordinator" >/dev/null
done
echo "$worker_count workers serve at $url after $SECONDS s"
if [[ -n "${BENCHMARK:-}" ]]; then
    ZAFFRE="$zaffre" $BENCHMARK "$work_directory" "$data_directory" "$url"
    exit
fi
"$zaffre" bench single --url "$url" --node-url "$url" --data "$data_directory" --query D1,D2,D3,D4 \
    --warm-up-runs "${WARM_UP_RUNS:-50}" --runs "${RUNS:-25}"
