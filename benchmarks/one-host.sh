#!/usr/bin/env bash
# Measures a fresh local cluster on the host preset: 16 cores for the servers, 4 for the simulator, 8 for the clients.
# Usage: one-host.sh WORK_DIRECTORY SEED [cluster start options...]. The dataset is kept in WORK_DIRECTORY between runs,
# and the JSON reports go to WORK_DIRECTORY/reports-SEED.
# ZAFFRE names another build's launcher, to measure that build with this script.
set -euo pipefail
script_directory="$(dirname "$0")"
zaffre="${ZAFFRE:-$script_directory/../bin/zaffre}"
work_directory="$1" seed="$2"
shift 2
data_directory="$work_directory/data" state_directory="$work_directory/state"
report_directory="$work_directory/reports-$seed"

# Usage: run_bench REPORT_NAME SEED BENCHMARK [options...]
run_bench() {
    local report_name="$1" bench_seed="$2"
    shift 2
    taskset -c 20-27 "$zaffre" bench "$@" --state-dir "$state_directory" --seed "$bench_seed" --timeout 30s \
        --json "$report_directory/$report_name.json" || echo "$report_name reported errors"
}

# Usage: run_export REPORT_NAME [options...]
run_export() {
    run_bench "$1" "$seed" export --rows 50000000 --no-check "${@:2}"
}

[[ -d "$data_directory" ]] || "$zaffre" generate --preset host --output "$data_directory" --seed 7
rm -rf "$state_directory" "$report_directory"
mkdir "$report_directory"
"$zaffre" cluster start --data "$data_directory" --state-dir "$state_directory" --port 0 \
    --lookup-table customer_profile:customer_id --server-cpus 0-15 --simulator-cpus 16-19 "$@"
trap '"$zaffre" cluster stop --state-dir "$state_directory"' EXIT

run_bench steady "$seed" steady --warm-up 60s --duration 30s --check-interval 1000
# Another seed, so that these queries do not repeat those of the mix.
run_bench single "1$seed" single --query D1,D2,D3,D4,A1,A2,A3 --runs 9 --no-check
run_bench one-row "$seed" single --sql-file "$script_directory/one-row.sql" --warm-up-runs 1000 --runs 500
run_export e1-idle --query E1 --client idle --runs 3
run_export e1-arrow --query E1 --warm-up-runs 0 --runs 3
run_export e1-arrow-4 --query E1 --parallel 4 --warm-up-runs 0 --runs 3
run_export e1-json --query E1 --format json --warm-up-runs 0 --runs 1
run_export e2-arrow-4 --query E2 --parallel 4 --warm-up-runs 0 --runs 2
"$script_directory/summarize.py" "$report_directory"/*.json
