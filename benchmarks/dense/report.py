#!/usr/bin/env python3
"""Prints where the time went, as Markdown, from copies of the machines' output directories of run.sh."""

import argparse
import collections
import csv
import math
import statistics
from pathlib import Path

from summary import STATES
from timeline import QUERY_KINDS, Query, Recording, count_cores, find_kind, find_marks, find_quantile, get_end

SHARE_TITLES = {
    "coordinator": "before the launch", "start": "sending the start", "cpu": "computing", "preparation": "preparing", "pause": "JVM pause",
    "sending": "sending rows", "disk": "disk", "preempted": "wait: core", "queue": "wait: queue", "barrier": "wait: barrier",
    "store": "wait: store", "image": "wait: image", "children": "wait: children", "memory": "wait: memory", "other": "wait: other",
    "finished": "finished",
}
MACHINE_COLUMNS = ("process", "user", "kernel", "steal", "io_wait", "idle")
MACHINE_HEADER = ["machine", "node's process, %", "all programs, %", "kernel, %", "withheld, %", "idle for disk, %", "idle, %",
                  "switches/s", "sent, MB/s", "read, MB/s", "written, MB/s", "time of a fixed loop"]


def print_table(caption, header, rows):
    print(f"{caption}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("|", " | ".join(map(str, row)), "|")
    print()


def format_millis(micros):
    if not math.isfinite(micros):
        return "-" if math.isnan(micros) else "failed"
    return f"{micros / 1000:,.{1 if abs(micros) < 10_000 else 0}f}"


def format_shares(micros_by_state, states):
    total = max(1, sum(micros_by_state.values()))
    return [f"{100 * micros_by_state[state] / total:.0f}" for state in states]


def format_counts(values, limit):
    counts = collections.Counter(values)
    return "; ".join(f"{value} {100 * count / counts.total():.0f}%" for value, count in counts.most_common(limit))


def list_bands(recording):
    """Yields the kind, its requests, and the name, quantile and timelines of its typical and of its slowest requests."""
    for kind in QUERY_KINDS:
        requests = sorted(recording.list_requests(kind), key=lambda request: request[1])
        queries = [query for request in requests if (query := recording.find_query(*request))]
        count = len(queries)
        if requests:
            yield kind, requests, "typical", 0.5, queries[count * 2 // 5 : count * 3 // 5 + 1]
            yield kind, requests, "slowest 1%", 0.99, queries[count * 99 // 100 :]


def count_workers(queries: list[Query]) -> int:
    return max(1, round(statistics.mean(len(query.launch.workers) for query in queries)))


def compute_limit_parts(recording: Recording, queries: list[Query], fraction: float, store_latency_micros: float) -> tuple[float, ...]:
    """Returns the client's round trip, the echo, the CPU time and the store's round trip, all under the recording's load."""
    has_lookup = any("Lookup" in row["pipelines"] for query in queries for row in query.rows)
    return (recording.find_round_trip("coordinator", "reference_round_trips"), recording.find_echo_micros(count_workers(queries), fraction),
            statistics.mean(map(recording.compute_cpu_time, queries)),
            has_lookup * (store_latency_micros + recording.find_round_trip("worker", "store_round_trips")))


def print_totals(recording, idle, bands, store_latency_micros):
    rows = []
    for kind, requests, band, fraction, queries in bands:
        total = find_quantile((duration for _, duration in requests), fraction)
        row = [kind, band, len(requests), sum(math.isinf(duration) for _, duration in requests), len(queries), format_millis(total)]
        if not queries:
            rows.append(row + ["-"] * 5)
            continue
        worker_count = count_workers(queries)
        parts = compute_limit_parts(recording, queries, fraction, store_latency_micros)
        rows.append(row + [format_millis(sum(parts)), f"{total / sum(parts):.1f}", " + ".join(map(format_millis, parts)), worker_count,
                           format_millis(idle.find_echo_micros(worker_count, fraction))])
    print_table("Totals in ms from the scheduled arrival, to an analyst's first page and otherwise to the last row; a change's from its submission:",
                ["query", "request", "count", "refused or failed", "timelines", "p50 or p99", "limit", "ratio", "client + echo + CPU + store",
                 "workers", "idle echo"], rows)


def format_phases(queries: list[Query]) -> list[str]:
    def list_phases(query):
        planning = query.spans["planning"]
        return [[planning["time"]], [get_end(planning)], [query.launch.time], find_marks(row["time"] for row in query.rows),
                find_marks(row["time"] + row["scan_duration"] for row in query.rows), find_marks(map(get_end, query.rows)),
                [get_end(query.root)], [query.end]]

    start = statistics.mean(query.start for query in queries)
    return [" / ".join(format_millis(statistics.mean(times) - start) for times in zip(*phase)) for phase in zip(*map(list_phases, queries))]


def print_phases(bands):
    rows = [[kind, band, *format_phases(queries)] for kind, _, band, _, queries in bands]
    print_table("When each phase ended, in mean ms from the arrival; on workers, for half / 90% / the last of them:",
                ["query", "request", "planning began", "planned", "launched", "start arrived", "scans ended", "all tasks ended",
                 "root ended", "answered"], rows)


def sum_states(queries: list[Query]) -> collections.Counter:
    """Returns the time in each state of the first 90% of each query's workers."""
    micros = collections.Counter()
    for query in queries:
        mark = find_marks(map(get_end, query.rows))[1]
        finished_rows = [row for row in query.rows if get_end(row) <= mark]
        for row in finished_rows:
            times = {state: row[state] for state in STATES} | {
                "coordinator": query.launch.time - query.start, "start": max(0, row["time"] - query.launch.time),
                "finished": mark - get_end(row)}
            times["other"] += max(0, row["duration"] - sum(row[state] for state in STATES))
            micros.update({state: time / len(finished_rows) for state, time in times.items()})
    return micros


def print_shares(bands):
    rows = [[kind, band, *format_shares(sum_states(queries), SHARE_TITLES)] for kind, _, band, _, queries in bands]
    print_table("The first 90% of a query's workers, in % of the time until they had finished:", ["query", "request", *SHARE_TITLES.values()], rows)


def print_causes(recording, bands, statistics_by_query):
    rows = []
    for kind, _, band, _, queries in bands:
        nodes, reasons = zip(*map(recording.explain_last_worker, queries))
        records = [statistics_by_query[query.id] for query in queries if query.id in statistics_by_query]
        means = (f"{statistics.mean(float(record[name] or 0) for record in records):,.1f}" if records else "-"
                 for name in ("retry_count", "queued_ms", "cpu_ms", "disk_ms", "lookup_ms"))
        rows.append([kind, band, format_counts(reasons, 3), format_counts(nodes, 2),
                     f"{statistics.mean(len(query.launches) for query in queries):.1f}", *means])
    print_table("Why the last worker was last, and means from `system.queries`:",
                ["query", "request", "reasons", "most often last", "attempts", "retries", "queued, ms", "CPU, ms", "disk, ms", "lookup, ms"], rows)


def print_machines(recording, prints_all):
    def format_machine(label, machine):
        rates = rates_by_machine[machine]
        return [label, *(f"{rates[name] / 1e4 / machine.summary['core_count']:.0f}" for name in MACHINE_COLUMNS),
                f"{rates['context_switches']:,.0f}", *(f"{rates[name + '_kilobytes'] / 1024:.1f}" for name in ("sent", "read", "written")),
                f"{machine.loop_micros / recording.median_loop_micros:.2f}"]

    rates_by_machine = {machine: rates for machine in recording.machines.values() if (rates := machine.compute_rates(recording.start, recording.end))}
    workers = sorted((machine for machine in rates_by_machine if machine.is_worker), key=lambda machine: -rates_by_machine[machine]["idle"])
    selection = [("median", workers[len(workers) // 2]), ("90%", workers[len(workers) * 9 // 10]), ("busiest", workers[-1]),
                 ("busiest process", max(workers, key=lambda machine: rates_by_machine[machine]["process"])),
                 ("most withheld", max(workers, key=lambda machine: rates_by_machine[machine]["steal"]))]
    rows = [format_machine(f"{label}: {machine.node}", machine) for label, machine in selection]
    rows += [format_machine(machine.node, machine) for machine in sorted(rates_by_machine, key=lambda machine: machine.node)
             if prints_all or not machine.is_worker]
    print_table("Machines, in % of their cores:", MACHINE_HEADER, rows)
    micros_by_pool = sum((collections.Counter(machine.summary["micros_by_pool"]) for machine in workers), collections.Counter())
    pools = ", ".join(f"{pool} {100 * micros / micros_by_pool.total():.0f}%" for pool, micros in micros_by_pool.most_common(6))
    probe_share = statistics.median(machine.summary["probe_micros"] / (machine.summary["end"] - machine.summary["start"]) for machine in workers)
    faults = collections.Counter(kind for machine in workers for kind in {
        kind for kind, start, end in machine.faults if start < recording.end and end > recording.start})
    print(f"The workers' CPU time by thread pool: {pools}. Workers with a fault: {', '.join(f'{count} {kind}' for kind, count in faults.items()) or 'none'}.",
          f"Clocks are aligned within {format_millis(max(machine.clock_error for machine in recording.machines.values()))} ms.",
          f"The probe took {100 * probe_share:.1f}% of a core.\n")


def compute_cores_by_kind(recording: Recording) -> collections.Counter:
    """Returns the cores that the tasks of each kind of request used. Writes and background work have no query."""
    kinds_by_query = {span["id"]: kind for span in recording.reference.summary["span"] if span["id"] and (kind := find_kind(span))}
    cores = collections.Counter()
    for query_id, launches in recording.launches_by_query.items():
        for launch in launches:
            rows = recording.rows_by_attempt[launch.id] + [row for row in [recording.roots_by_attempt.get(launch.id)] if row]
            kind = kinds_by_query.get(query_id) or classify_internal_attempt(rows)
            for row in rows:
                overlap = min(recording.end, get_end(row)) - max(recording.start, row["time"])
                cores[kind] += row["cpu_total"] * max(0, overlap) / max(1, row["duration"]) / (recording.end - recording.start)
    return cores


def classify_internal_attempt(rows: list[dict]) -> str:
    operators = format_operators(rows)
    if "BuildImage" in operators:
        return "image builds"
    if "TableWrite" in operators:
        return "view writes" if "Aggregate" in operators else "table writes"
    return "reads of writes"


def format_operators(rows: list[dict]) -> str:
    operators = {operator for row in rows for operator in row["pipelines"].replace(",", "").split()}
    return " ".join(sorted(operators - {"Output", "ExchangeSource", "Forward"}))


def print_load(recording):
    """A phase consists of the attempts that run the same operators."""
    launches_by_phase = collections.defaultdict(list)
    for launch in sorted(recording.launches_by_query[""], key=lambda launch: launch.time):
        if recording.rows_by_attempt[launch.id] and launch.time >= recording.start:
            launches_by_phase[format_operators(recording.rows_by_attempt[launch.id])].append(launch)
    rows, cpu_micros, ends_by_node = [], 0, {}
    for phase, launches in launches_by_phase.items():
        rows_by_node = collections.defaultdict(list)
        for row in (row for launch in launches for row in recording.rows_by_attempt[launch.id]):
            rows_by_node[row["node"]].append(row)
        ends = {node: max(map(get_end, node_rows)) for node, node_rows in rows_by_node.items()}
        ends_by_node = {node: max(ends.get(node, -math.inf), ends_by_node.get(node, -math.inf)) for node in ends | ends_by_node}
        phase_cpu_micros = sum(row["cpu_total"] for node_rows in rows_by_node.values() for row in node_rows)
        cpu_micros += phase_cpu_micros
        causes = [recording.explain_last_worker(recording.create_internal_query(launch)) for launch in launches]
        rows.append([phase, len(launches), len(ends), f"{(launches[0].time - recording.start) / 1e6:.1f}",
                     " / ".join(f"{(mark - recording.start) / 1e6:.1f}" for mark in find_marks(ends.values())),
                     f"{phase_cpu_micros / 1e6 / len(recording.workers):.1f}", format_counts((reason for _, reason in causes), 2),
                     format_counts((node for node, _ in causes), 1)])
    if not rows:
        return
    total, limit = recording.end - recording.start, cpu_micros * recording.compute_kernel_factor() / count_cores(recording.workers)
    print(f"The load took {total / 1e6:.1f} s. Its limit is {limit / 1e6:.1f} s, the tasks' and the kernel's CPU time on all workers' cores: a ratio of {total / limit:.1f}.\n")
    print_table("Phases, in s from the start:", ["operators", "attempts", "workers", "first launch", "ended: half / 90% / last",
                                                  "CPU of a worker", "why the last was last", "most often last"], rows)
    mark, micros = find_marks(ends_by_node.values())[1], collections.Counter()
    for row in (row for machine in recording.workers for row in machine.summary["second"]):
        weight = max(0, min(mark, row["time"] + 1e6) - max(recording.start, row["time"])) / 1e6
        micros.update({state: weight * row[state] for state in STATES})
    micros["idle"] = max(0, len(recording.workers) * (mark - recording.start) - micros.total())
    states = [state for state in SHARE_TITLES if state in STATES]
    print_table("The workers until 90% had finished, in %:", [*(SHARE_TITLES[state] for state in states), "no task"], [format_shares(micros, [*states, "idle"])])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+", metavar="DIRECTORY", help="searched recursively; a machine's latest file counts")
    parser.add_argument("--recording", action="append", help="print only these recordings")
    parser.add_argument("--store-latency", type=float, default=5, help="lookup_simulator.latency in ms")
    parser.add_argument("--all-machines", action="store_true", help="print every worker's CPU times")
    options = parser.parse_args()
    paths_by_recording = collections.defaultdict(dict)
    paths = [path for directory in options.directories for path in directory.rglob("recordings/*/*") if path.is_file()]
    for path in sorted(paths, key=lambda path: path.stat().st_mtime):
        paths_by_recording[path.parent.name][path.name] = path

    def read_recording(name):
        return Recording([path for file_name, path in paths_by_recording[name].items() if file_name.endswith(".json.xz")])

    for name in ("idle", *(options.recording or [])):
        if "coordinator-0.json.xz" not in paths_by_recording.get(name, ()):
            parser.error(f"no DIRECTORY has recordings/{name}/coordinator-0.json.xz")
    idle = read_recording("idle")
    for name in options.recording or [name for name in paths_by_recording if name != "idle"]:
        if not any(file_name.startswith("worker") for file_name in paths_by_recording[name]):
            print(f"### {name}\n\nNo DIRECTORY has a worker's summary.\n")
            continue
        recording = read_recording(name)
        print(f"### {name}\n\n{(recording.end - recording.start) / 1e6:.0f} s, with the summaries of {len(recording.workers)} of {recording.worker_count} workers.\n")
        if recording.complete_end < recording.end:
            print(f"Timelines cover only the first {(recording.complete_end - recording.start) / 1e6:.0f} s, because of SUMMARY_LIMIT.\n")
        if name == "load":
            print_load(recording)
        else:
            queries_file = paths_by_recording[name].get("queries.csv")
            records = csv.DictReader(queries_file.read_text().splitlines() if queries_file else [])
            bands = list(list_bands(recording))
            print_totals(recording, idle, bands, 1000 * options.store_latency)
            bands = [band for band in bands if band[-1]]
            print_phases(bands)
            print_shares(bands)
            print_causes(recording, bands, {record["query_id"]: record for record in records})
            print_table("The tasks' CPU time:", ["work", "cores"],
                        [[kind, f"{cores:.2f}"] for kind, cores in compute_cores_by_kind(recording).most_common()])
        print_machines(recording, options.all_machines)


if __name__ == "__main__":
    main()
