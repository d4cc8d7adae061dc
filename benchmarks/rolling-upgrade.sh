#!/usr/bin/env bash
# Runs the steady mix while a cluster of one release is upgraded to this checkout's, a rack at a time, and then finalizes it.
# Usage: rolling-upgrade.sh EARLIER_LAUNCHER DATA_DIRECTORY WORK_DIRECTORY [options of bench steady]
# START_OPTIONS replaces the cluster's shape, and ZAFFRE the launcher of the new release.
set -euo pipefail

earlier="$1" data_directory="$2" work_directory="$3"
shift 3
zaffre="${ZAFFRE:-$(dirname "${BASH_SOURCE[0]}")/../bin/zaffre}"
state_directory="$work_directory/state"
read -ra start_options <<<"${START_OPTIONS:---workers 9 --racks 3 --coordinators 2}"

trap '"$zaffre" cluster stop --state-dir "$state_directory"' EXIT
"$earlier" cluster start --data "$data_directory" --state-dir "$state_directory" \
    --lookup-table customer_profile:customer_id "${start_options[@]}" >/dev/null
[[ $# -gt 0 ]] || set -- --warm-up 60s --analyst-ramp-up 40s --duration 240s --upgrade 30s
"$zaffre" bench steady --state-dir "$state_directory" "$@"
"$zaffre" cluster finalize --state-dir "$state_directory"
