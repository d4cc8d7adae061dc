#!/usr/bin/env bash
# Measures the dashboards of a running local cluster: undisturbed, then while one worker is stopped for 300 ms in every 400.
# Usage: slow-worker.sh STATE_DIRECTORY WORKER_ID [options of bench steady...]
set -euo pipefail
zaffre="${ZAFFRE:-$(dirname "$0")/../bin/zaffre}"
bench=("$zaffre" bench steady --state-dir "$1" "${@:3}")
worker_pid="$("$zaffre" cluster status --state-dir "$1" | awk -v id="$2" '$1 == id { print $5 }')"

echo "Undisturbed"
"${bench[@]}"

echo "With $2 stopped for 300 ms in every 400"
while kill -STOP "$worker_pid" && sleep 0.3 && kill -CONT "$worker_pid"; do sleep 0.1; done &
trap 'kill $!; kill -CONT "$worker_pid"' EXIT
"${bench[@]}"
