#!/usr/bin/env bash
# Runs one step of the dense test on one machine. Run each step on all machines at once; docs/bench.md has the sequence.
set -euo pipefail

usage="Usage: run.sh STEP [ARGUMENT...]

Steps:
  start                  Generate day 1, which is the latest date, and start this machine's node. Repeat it for a replaced machine.
  create                 Add the tables with that day, and declare the layout and the views.
  record idle            Measure the echo and the round trips, for the limits.
  record load DAY        Generate and append that day, or a range such as 9-90. Repeat it if it fails.
  record NAME [OPTION...]  Run 'bench steady' on days 1 to DAYS, with these further options. NAME may begin with:
                           overload: four times the rates. dashboards: no other class.
                           restart: restart each rack of workers in turn. append: load day DAYS + 1 meanwhile.
                           live: 'bench live' instead; AD_HOC_RATE replaces the rate of its ad hoc queries.
  sql ...                Run 'zaffre sql' on the client.
  stop                   Stop this machine's node.

Environment:
  HOSTS_FILE, HOST, DIRECTORY, SECRET_FILE  As for bin/retail-cluster, with one node on each machine.
  OUTPUT_DIRECTORY    Gets the summaries. A worker keeps only idle, load and its latest one there, and all in DIRECTORY/recordings.
  DAYS                The number of loaded days, for a mix.
  WHOLE_DAYS          Makes the further days thin, for the test at full rates. It must be the same in every step.
  CLUSTER_OPTIONS     Further options of bin/retail-cluster, such as those for TLS.
  ROWS_PER_WORKER_DAY=8000000  REPLICAS=3  RACK_SIZE=30  FAN_IN=32  PORT=8470 (four ports)
  RATE_DIVISOR=16     Divides every rate of the mix. DASHBOARD_RATE replaces that of the dashboards.
  WARM_UP=30  DURATION=90  RESTART_INTERVAL=12   In seconds.
  SUMMARY_LIMIT=150000  The most bytes of a worker's summary."

script_directory="$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")"
home_directory="${script_directory%/benchmarks/*}"
[[ $# -gt 0 && "$1" != --help ]] || { echo "$usage" && exit 0; }
source "$home_directory/bin/find-jdk.sh"
: "${HOSTS_FILE:?}" "${HOST:?}" "${DIRECTORY:?}" "${SECRET_FILE:?}" "${OUTPUT_DIRECTORY:?}" "${CLUSTER_OPTIONS:=}"
: "${ROWS_PER_WORKER_DAY:=8000000}" "${REPLICAS:=3}" "${RACK_SIZE:=30}" "${FAN_IN:=32}" "${PORT:=8470}"
: "${RATE_DIVISOR:=16}" "${WARM_UP:=30}" "${DURATION:=90}" "${RESTART_INTERVAL:=12}" "${SUMMARY_LIMIT:=150000}"

mapfile -t own_nodes < <(awk -v host="$HOST" '{ sub(/#.*/, "") } NF { n = counts[$2]++ } $1 == host { print $2 "-" n }' "$HOSTS_FILE")
((${#own_nodes[@]} == 1)) || { echo "error: $HOSTS_FILE has ${#own_nodes[@]} lines for $HOST; expected 1" >&2 && exit 2; }
node="${own_nodes[0]}"
rack_index=$((${node##*-} / RACK_SIZE))
pid_file="$DIRECTORY/$node/pid"
recorder_options=(settings=none name=dense "+zaffre.Span#enabled=true" "+zaffre.Slice#enabled=true"
    "+jdk.ExecuteVMOperation#enabled=true" "+jdk.ExecuteVMOperation#threshold=1ms")

calculate() {
    awk "BEGIN { print $1 }"
}

run_cluster_step() {
    local options=(--set "exchange.fan_in=$FAN_IN" --set lookup_simulator.update_rate=1000 --set worker.aggregate_cache=off
        --set "spool.background_rate=$((400 * 1024 / RATE_DIVISOR))KB")
    [[ "$node" != worker-* ]] || options+=(--set "node.rack=rack-$rack_index")
    # shellcheck disable=SC2086 # CLUSTER_OPTIONS holds several words.
    "$home_directory/bin/retail-cluster" --hosts "$HOSTS_FILE" --host "$HOST" --directory "$DIRECTORY" --secret-file "$SECRET_FILE" \
        --port "$PORT" --sales-rows-per-worker $((730 * ROWS_PER_WORKER_DAY)) --replicas "$REPLICAS" \
        --timeout 240 ${WHOLE_DAYS:+--whole-days "$WHOLE_DAYS"} "${options[@]}" $CLUSTER_OPTIONS "$@"
}

# Usage: run_step_for_day DAY[-DAY] STEP...
run_step_for_day() {
    run_cluster_step --dates "$(date -u -d "2027-01-01 -${1#*-} days" +%F)..$(date -u -d "2027-01-01 -${1%-*} days" +%F)" \
        "${@:2}" 2> >(grep -v '% written$' >&2)
}

# The first load declares the properties of layout.sql, so that it writes its day only once.
create_tables() {
    local property options=() sql_files=("$home_directory"/benchmarks/{layout,store-customer-view}.sql)
    while read -r property; do
        options+=(--property "$property")
    done < <(sed -n '/^ALTER/,/;/p' "${sql_files[0]}" | grep -oP "\w+ = '[^']*'" | sed "s/ = '/=/; s/'$//")
    run_step_for_day 1 "${options[@]}" load
    run_cluster_step sql --execute "$(sed '/^ALTER/,/;/d; s/CREATE MATERIALIZED VIEW/& IF NOT EXISTS/' "${sql_files[@]}")"
    echo "Created the views after $SECONDS s"
}

format_recorder_option() {
    (IFS=, && echo "-XX:StartFlightRecording:${recorder_options[*]},filename=$1 -Xlog:jfr+startup=off")
}

# Usage: control_recorder JFR.COMMAND OPTION... A node that is down or stopped has no recording.
control_recorder() {
    [[ "$node" =~ ^(worker|coordinator) ]] || return 0
    timeout 60 "$JAVA_HOME/bin/jcmd" "$(<"$pid_file")" "$@" >/dev/null || echo "warning: $1 failed on $node" >&2
}

restart_node() {
    control_recorder JFR.stop name=dense "filename=$1/before-restart.jfr"
    ZAFFRE_JAVA_OPTIONS="${ZAFFRE_JAVA_OPTIONS:-} $(format_recorder_option "$1/node.jfr")" run_cluster_step restart
}

# Usage: run_mix NAME RECORDING_DIRECTORY [OPTION...]
run_mix() {
    local factor=1 client_factor=1 mix=(steady)
    [[ "$1" != overload* ]] || factor=4 client_factor=4
    [[ "$1" != dashboards* ]] || client_factor=0
    if [[ "$1" == live* ]]; then
        local writer_count=$(((40 + RATE_DIVISOR - 1) / RATE_DIVISOR)) worker_count
        worker_count="$(awk '{ sub(/#.*/, "") } $2 == "worker" { count++ } END { print count }' "$HOSTS_FILE")"
        mix=(live --ad-hoc-rate "${AD_HOC_RATE:-$(calculate "3 / $RATE_DIVISOR")}" --writers "$writer_count"
            --ingestion-rate $((worker_count * ROWS_PER_WORKER_DAY / 86400 / RATE_DIVISOR + writer_count)))
    fi
    local dataset=(--directory "$DIRECTORY/days-$DAYS" --last-days "$DAYS")
    run_cluster_step "${dataset[@]}" generate >/dev/null
    ZAFFRE_JAVA_OPTIONS="${ZAFFRE_JAVA_OPTIONS:-} $(format_recorder_option "$2/node.jfr")" run_cluster_step "${dataset[@]}" bench "${mix[@]}" \
        --dashboard-rate "${DASHBOARD_RATE:-$(calculate "80 * $factor / $RATE_DIVISOR")}" \
        --client-scale "$(calculate "$client_factor / $RATE_DIVISOR")" \
        --a1-multiplier "$(calculate "$DAYS < 90 ? 90 / $DAYS : 1")" --a2-multiplier "$(calculate "$DAYS < 30 ? 30 / $DAYS : 1")" \
        --analyst-ramp-up "${WARM_UP}s" --warm-up "${WARM_UP}s" --duration "${DURATION}s" --timeout 30s \
        --seed "$(cksum <<<"$1" | cut -d' ' -f1)" --defer-checks --json "$2/bench.json" "${@:3}"
}

# Usage: record NAME [OPTION...]
record() {
    local name="$1" recording="$DIRECTORY/recordings/$1" reference=client-0 options=() action=() exit_code=0
    [[ "$name" =~ ^[[:alnum:]][-[:alnum:]]*$ ]] || { echo "error: NAME must be letters, digits and hyphens, but is '$name'" >&2 && exit 2; }
    rm -rf "$recording" && mkdir -p "$recording" "$OUTPUT_DIRECTORY/recordings"
    local day="" skipped_seconds=0
    case "$name" in
    idle) options=(--echo-ticks 1) ;;
    load) reference=coordinator-0 day="${2:?record load needs a DAY}" ;;
    *) skipped_seconds="$WARM_UP" && : "${DAYS:?}" ;;&
    append*) day=$((DAYS + 1)) ;;
    esac
    if [[ -n "$day" ]]; then
        run_step_for_day "$day" generate >/dev/null
        options=(--requires-all)
    fi
    case "$name:$node" in
    idle:client-0) action=(sleep 20) ;;
    load:coordinator-0) action=("$0" append "$day") ;;
    load:*) ;;
    *:client-0) action=("$0" run-mix "$name" "$recording" "${@:2}") ;;
    append*:coordinator-0) action=("$0" append "$day") options+=(--delay "$WARM_UP") ;;
    restart*:worker-*) action=("$0" restart "$recording") options+=(--delay $((WARM_UP + 10 + rack_index * RESTART_INTERVAL))) ;;
    esac
    control_recorder JFR.start "${recorder_options[@]}"
    python3 "$script_directory/probe.py" --hosts "$HOSTS_FILE" --node "$node" --reference "$reference" --port $((PORT + 3)) \
        --fan-in "$FAN_IN" --pid-file "$pid_file" --output "$recording/probe.json" "${options[@]}" -- "${action[@]}" \
        >"$recording/output.txt" 2>&1 || exit_code=$?
    control_recorder JFR.stop name=dense "filename=$recording/node.jfr"
    write_summary "$name" "$recording" "$skipped_seconds"
    [[ "$node" != "$reference" ]] || tail -n 60 "$recording/output.txt"
    return "$exit_code"
}

# Usage: write_summary NAME RECORDING_DIRECTORY SKIPPED_SECONDS
write_summary() {
    local output="$OUTPUT_DIRECTORY/recordings/$1" limit=$((SUMMARY_LIMIT * 20)) files
    if [[ "$node" == worker-* ]]; then
        find "$OUTPUT_DIRECTORY/recordings" -mindepth 1 -maxdepth 1 ! -name idle ! -name load -exec rm -r {} +
        limit="$SUMMARY_LIMIT"
        [[ "$1" != load ]] || limit=$((limit / 4))
    fi
    mkdir -p "$output"
    mapfile -t files < <(find "$2" -name '*.jfr' -size +0)
    # If the machine's memory runs out, the kernel ends this process instead of the node.
    choom -n 1000 -- "$JAVA_HOME/bin/java" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx500m "$script_directory/SpanSummary.java" \
        "${files[@]}" >"$2/rows.tsv" || echo "warning: $node has no spans" >&2
    python3 "$script_directory/summary.py" "$2/probe.json" "$2/$node.json.xz" "$limit" "$3" <"$2/rows.tsv"
    cp "$2/$node.json.xz" "$output"
    if [[ -f "$2/bench.json" ]]; then
        cp "$2"/{bench.json,output.txt} "$output"
        run_cluster_step sql --format csv --execute "SELECT query_id, retry_count, queued_ms, cpu_ms, disk_ms, lookup_ms
            FROM system.queries WHERE submitted_at > now() - INTERVAL '10 minutes'" >"$output/queries.csv" || true
    fi
    [[ ! -f "$DIRECTORY/$node/log" ]] || { grep -E ' (WARN|ERROR) ' "$DIRECTORY/$node/log" || true; } | tail -c 4000 >"$OUTPUT_DIRECTORY/warnings.txt"
}

case "$1" in
start) run_step_for_day 1 start >/dev/null ;;
create) [[ "$node" != coordinator-0 ]] || create_tables ;;
record) record "${@:2}" ;;
sql) [[ "$node" != client-0 ]] || run_cluster_step "$@" ;;
stop) run_cluster_step stop ;;
# The other steps start these.
append) run_step_for_day "$2" load ;;
restart) restart_node "$2" ;;
run-mix) run_mix "${@:2}" ;;
*) echo "error: unknown step '$1'; see --help" >&2 && exit 2 ;;
esac
