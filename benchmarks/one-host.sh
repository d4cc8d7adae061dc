#!/usr/bin/env bash
# Measures a fresh local cluster on the host preset: 16 cores for the servers, 4 for the simulator, 8 for the clients.
# Usage: one-host.sh WORK_DIRECTORY SEED [cluster start options...]. The dataset is kept in WORK_DIRECTORY between runs.
# ZAFFRE names another build's launcher, to measure that build with this script.
set -euo pipefail
zaffre="${ZAFFRE:-$(dirname "$0")/../bin/zaffre}"
work_directory="$1" seed="$2"
shift 2
data_directory="$work_directory/data" state_directory="$work_directory/state"

run_bench() {
    taskset -c 20-27 "$zaffre" bench "$@" --state-dir "$state_directory" --seed "$seed" || echo "bench $1 reported errors"
}

[[ -d "$data_directory" ]] || "$zaffre" generate --preset host --output "$data_directory" --seed 7
rm -rf "$state_directory"
"$zaffre" cluster start --data "$data_directory" --state-dir "$state_directory" --port 0 \
    --lookup-table customer_profile:customer_id --server-cpus 0-15 --simulator-cpus 16-19 "$@"
trap '"$zaffre" cluster stop --state-dir "$state_directory"' EXIT

run_bench steady --warm-up 70s --duration 40s --check-interval 1000 --json "$work_directory/steady.json"
run_bench single --query D1,D2,D3,D4,A1,A2,A3 --runs 9 --no-check --json "$work_directory/single.json"
run_bench export --query E1 --rows 50000000 --parallel 4 --runs 2 --no-check --json "$work_directory/e1.json"
run_bench export --query E2 --rows 50000000 --parallel 4 --runs 1 --no-check --json "$work_directory/e2.json"
