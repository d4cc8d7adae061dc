#!/usr/bin/env bash
# Measures the writes of the miniature under layout.sql: the CPU time of a load without and with the views, and the dashboards
# of `steady` during a day's load (from 30 s), a delete (50 s) and a refresh of product (70 s), and then during late rows.
# Usage: view-changes.sh WORK_DIRECTORY SEED [bench steady options...]. The servers get the cores SERVER_CPUS (default 0-15).
set -euo pipefail
script_directory="$(dirname "$0")"
zaffre="${ZAFFRE:-$script_directory/../bin/zaffre}"
work_directory="$1" seed="$2"
shift 2
data_directory="$work_directory/data" state_directory="$work_directory/state"

[[ -d "$data_directory" ]] || "$zaffre" generate --sales-rows 1460000000 --product-rows 10000 --customer-rows 16667 \
    --last-days "${DAY_COUNT:-96}" --output "$data_directory"
rm -rf "$state_directory" "$work_directory"/{week,day}
mkdir "$work_directory"/{week,day}
ln "$data_directory"/sales/2026-12-{24..31}-* "$work_directory/week"
ln "$data_directory"/sales/2026-12-31-* "$work_directory/day"
"$zaffre" cluster start --data "$data_directory" --state-dir "$state_directory" --port 0 --workers "${WORKER_COUNT:-6}" \
    --lookup-table customer_profile:customer_id --server-cpus "${SERVER_CPUS:-0-15}" --set worker.aggregate_cache=off >/dev/null
trap '"$zaffre" cluster stop --state-dir "$state_directory" >/dev/null' EXIT

read_nodes() {
    python3 -c 'import json, sys; print(*(node[sys.argv[1]] for node in json.load(sys.stdin)["nodes"]))' "$1" \
        <"$state_directory/cluster.json"
}
read -r url _ <<<"$(read_nodes http_url)"

sum_cpu_ticks() {
    for pid in $(read_nodes pid); do cat "/proc/$pid/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'
}

# Prints the elapsed time of a command, and the CPU time of all nodes meanwhile.
measure_command() {
    local label="$1" start_ticks start_millis
    shift
    start_ticks="$(sum_cpu_ticks)" start_millis="$(date +%s%3N)"
    "$@" >/dev/null 2>"$work_directory/errors.log" || { cat "$work_directory/errors.log"; return 1; }
    echo "$label: $(($(date +%s%3N) - start_millis)) ms, CPU $((10 * ($(sum_cpu_ticks) - start_ticks))) ms"
}

load_dates() {
    "$zaffre" table append sales --state-dir "$state_directory" --data "$work_directory/$1" \
        --replace-where "sale_date >= DATE '$2'" --request-id "load-$RANDOM"
}

run_steady() {
    "$zaffre" bench steady --state-dir "$state_directory" --seed "$seed" --warm-up 25s --analyst-ramp-up 20s "$@" |
        grep -E '^(dashboard .*/|Dashboard p99|append|replacement|Answers)' | tr -s ' '
}

statements="$(grep -v '^--' "$script_directory/layout.sql")"
measure_command 'ALTER TABLE' "$zaffre" sql --url "$url" --execute "${statements%%;*}"
for _ in 1 2; do measure_command '16M rows without views' load_dates week 2026-12-24; done
measure_command 'The views' "$zaffre" sql --url "$url" --execute "${statements#*;}"
for _ in 1 2; do measure_command '16M rows with views' load_dates week 2026-12-24; done
"$zaffre" table list --state-dir "$state_directory" | grep '^sales' | cut -d '|' -f 1,3-5 | tr -s ' '

# The commands run beside the clients, so their CPU time includes that of the queries.
(sleep 56 && measure_command "A day's load" load_dates day 2026-12-31) &
(sleep 76 && measure_command 'A delete' "$zaffre" table delete sales --state-dir "$state_directory" \
    --where "sale_date = DATE '2026-12-31' AND store_id = 5") &
run_steady --duration 100s --replace-product 70s --check-interval 0 "$@"
wait
load_dates day 2026-12-31 >/dev/null
run_steady --duration 40s --append-interval 10s --check-interval 200 "$@"
