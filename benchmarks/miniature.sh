#!/usr/bin/env bash
# Runs `steady` on the miniature: 96 days with 1/1,200 of the full size's sales, products and customers, on six workers.
# Usage: miniature.sh WORK_DIRECTORY plain|layout SEED [bench steady options...]. `layout` first applies layout.sql.
# The servers get the cores SERVER_CPUS (default 0-15). The dataset is kept in WORK_DIRECTORY between runs.
set -euo pipefail
script_directory="$(dirname "$0")"
zaffre="${ZAFFRE:-$script_directory/../bin/zaffre}"
work_directory="$1" design="$2" seed="$3"
shift 3
data_directory="$work_directory/data" state_directory="$work_directory/state"

[[ -d "$data_directory" ]] || "$zaffre" generate --sales-rows 1460000000 --product-rows 10000 --customer-rows 16667 \
    --last-days 96 --output "$data_directory"
rm -rf "$state_directory"
"$zaffre" cluster start --data "$data_directory" --state-dir "$state_directory" --port 0 --workers 6 --replicas 1 \
    --lookup-table customer_profile:customer_id --server-cpus "${SERVER_CPUS:-0-15}" --set worker.aggregate_cache=off
trap '"$zaffre" cluster stop --state-dir "$state_directory"' EXIT
url="$(python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["http_url"])' <"$state_directory/cluster.json")"

if [[ "$design" == layout ]]; then
    TIMEFORMAT='layout.sql took %0R s'
    time "$zaffre" sql --url "$url" --file "$script_directory/layout.sql"
fi
"$zaffre" table list --state-dir "$state_directory"
"$zaffre" bench steady --state-dir "$state_directory" --seed "$seed" --warm-up 70s --duration 60s --check-interval 200 \
    --json "$work_directory/$design-$seed.json" "$@"
