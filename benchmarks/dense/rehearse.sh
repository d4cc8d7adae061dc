#!/usr/bin/env bash
# Runs one step of run.sh on this machine, as on a small cluster. It needs root, for unshare.
# Usage: rehearse.sh WORK_DIRECTORY STEP [ARGUMENT...]
# Each node has its own loopback address, directories and monotonic clock, and each worker one of the cores that this script may use.
# WORKER_COUNT=10 and the variables of run.sh override the sizes. report.py reads WORK_DIRECTORY/output.
set -euo pipefail
work_directory="$(realpath -m "$1")"
export HOSTS_FILE="$work_directory/hosts" SECRET_FILE="$work_directory/secret"
export ROWS_PER_WORKER_DAY="${ROWS_PER_WORKER_DAY:-100000}" RACK_SIZE="${RACK_SIZE:-2}" FAN_IN="${FAN_IN:-4}"
export RATE_DIVISOR="${RATE_DIVISOR:-200}"
export CLUSTER_OPTIONS="--product-rows 50000 --customer-rows 200000 --set node.memory=1GB --set node.warm_up=0
    --set exchange.max_partitions=4 --set coordinator.max_listed_splits=0 ${CLUSTER_OPTIONS:-}"
if [[ ! -f "$HOSTS_FILE" ]]; then
    mkdir -p "$work_directory"
    (umask 077 && head -c 32 /dev/urandom | base64 >"$SECRET_FILE")
    { printf '%s\n' coordinator lookup client && seq "${WORKER_COUNT:-10}" | sed 's/.*/worker/'; } |
        awk '{ print "127.0.1." NR, $1 }' >"$HOSTS_FILE"
fi
read -ra cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
pids=() exit_code=0
while read -r host role; do
    index="${host##*.}" launcher=()
    [[ "$role" != worker ]] || launcher=(taskset --cpu-list "${cores[index % ${#cores[@]}]}")
    HOST="$host" DIRECTORY="$work_directory/$host" OUTPUT_DIRECTORY="$work_directory/output/$host" \
        "${launcher[@]}" unshare --time --fork --monotonic $((1000 * index)) "$(dirname "$0")/run.sh" "${@:2}" </dev/null &
    pids+=($!)
done <"$HOSTS_FILE"
for pid in "${pids[@]}"; do
    wait "$pid" || exit_code=$?
done
exit "$exit_code"
