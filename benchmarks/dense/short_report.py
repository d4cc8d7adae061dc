"""A summary of the recordings `steady` and `live`, with a line for each row of several tables of report.py. Times are milliseconds."""

import collections
import csv
import json
import re
import statistics
from pathlib import Path

from report import compute_cores_by_kind, compute_limit_parts, format_millis, format_phases, list_bands, sum_states
from timeline import Recording, find_quantile

MIXES = ("steady", "live")
SECTIONS = (*MIXES, "costs")
STORE_LATENCY_MICROS = 5000


def format_percentiles(times: dict) -> str:
    return "/".join(format_millis(1000 * float(times[name])) for name in ("p50", "p99"))


def format_leaders(values: collections.Counter, count: int, total: float) -> str:
    """Returns the largest values in % of total."""
    return " ".join(f"{name}{100 * value / total:.0f}" for name, value in values.most_common(count))


def format_headline(directory: Path) -> str:
    report = json.loads((directory / "bench.json").read_text())
    classes = {row["name"]: row for row in report["classes"]}
    parts = [f"dashboard {format_percentiles(classes['dashboard']['last_row_ms'])}", f"analyst {format_percentiles(classes['analyst']['first_page_ms'])}"]
    parts += [f"{bound['name'].removesuffix(' max')} {format_millis(1000 * float(bound['measured_ms']))}" for bound in report.get("live", {}).get("bounds", [])[2:]]
    checked_count, wrong_count = re.search(r"(\d+) of \d+ checked.* (\d+) wrong", (directory / "checks.txt").read_text()).groups()
    return (f"{directory.name}: {'; '.join(parts)}; errors {report['errors']}; "
            f"{int(wrong_count) + len(report['wrong_answers'])} of {checked_count} wrong")


def list_breakdown(recording: Recording) -> list[str]:
    lines = ["query time/limit; planned launched half/last; states %; last worker"]
    for kind, requests, _, fraction, queries in list_bands(recording):
        if queries:
            total = find_quantile((duration for _, duration in requests), fraction)
            limit = sum(compute_limit_parts(recording, queries, fraction, STORE_LATENCY_MICROS))
            phases, states = format_phases(queries), sum_states(queries)
            ends = phases[5].split(" / ")
            del states["finished"]
            reason = statistics.mode(recording.explain_last_worker(query)[1] for query in queries).rpartition(": ")[2]
            lines.append(f"{kind if fraction == 0.5 else 'p99'} {format_millis(total)}/{format_millis(limit)};{phases[1]} {phases[2]} {ends[0]}/{ends[2]};"
                         f"{format_leaders(collections.Counter({state[:5]: micros for state, micros in states.items()}), 4, states.total())};{reason}")
    return lines


def list_costs(directory: Path, recording: Recording) -> list[str]:
    seconds_by_role = collections.defaultdict(collections.Counter)
    cores_by_role = collections.Counter()
    for node, machine in recording.machines.items():
        if node.startswith(("coordinator", "worker")):
            seconds_by_role[node[0]].update({pool.removeprefix("zaffre-")[:12]: micros for pool, micros in machine.summary["micros_by_pool"].items()})
            cores_by_role[node[0]] += machine.compute_rates(recording.start, recording.end)["process"] / 1e6
    rates = recording.workers[0].compute_rates(recording.start, recording.end)
    tasks = compute_cores_by_kind(recording)
    return [f"{directory.name} cores: " + " ".join(f"{name} {rates[name] / 1e6:.1f}" for name in ("user", "kernel", "steal", "io_wait", "idle"))
            + f"; echo {'/'.join(format_millis(recording.find_echo_micros(len(recording.workers), fraction)) for fraction in (0.5, 0.99))}",
            *(f"{role} {cores_by_role[role]:.1f}: {format_leaders(pools, 4, pools.total())}" for role, pools in seconds_by_role.items()),
            f"tasks {tasks.total():.1f}: " + ", ".join(f"{kind} {cores:.2f}" for kind, cores in tasks.most_common())]


def list_changes(directory: Path) -> list[str]:
    live = json.loads((directory / "bench.json").read_text())["live"]
    records_by_verb = collections.defaultdict(list)
    for record in csv.DictReader((directory / "queries.csv").read_text().splitlines()):
        records_by_verb[record["verb"].strip()].append(record)
    medians = [f"{verb} {len(records)}x " + "/".join(f"{statistics.median(float(record[name] or 0) for record in records):.0f}"
                                                     for name in ("elapsed_ms", "queued_ms", "cpu_ms"))
               for verb in ("INSERT", "MERGE", "UPDATE", "DELETE") if (records := records_by_verb[verb])]
    timeline = [row for row in live["timeline"] if row["seconds"] > -1]
    slowest = sorted(live["ad_hoc_ms_by_query"].items(), key=lambda entry: -float(entry[1]["p50"]))[:3]
    return [f"elapsed/queued/cpu: {', '.join(medians)}",
            "batches/uncovered/files: " + " ".join(f"{row['waiting_counts'].get('ingestion', 0)}/{row['uncovered_row_count']}/{sum(row['file_counts'].values())}"
                                                   for row in timeline[:: max(1, len(timeline) // 3)]),
            ", ".join(f"{name[:20]} {float(times['p50']):.0f}" for name, times in slowest)]


def format_summary(directory: Path, sections: list[str]) -> str:
    recordings = {mix: Recording(list((directory / mix).glob("*.json.xz"))) for mix in MIXES}
    lines = [line for mix in MIXES if mix in sections for line in (mix, *list_breakdown(recordings[mix]))]
    if "costs" in sections:
        lines += [line for mix in MIXES for line in list_costs(directory / mix, recordings[mix])] + list_changes(directory / "live")
    return "\n".join(lines + [format_headline(directory / mix) for mix in MIXES])
