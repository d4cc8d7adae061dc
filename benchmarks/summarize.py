#!/usr/bin/env python3
"""Prints a compact summary of the JSON reports of `zaffre bench`. Usage: summarize.py REPORT_FILE..."""
import json
import sys
from pathlib import Path

TIME_LABELS = {"first_page_ms": "first", "spooled_ms": "spool", "last_row_ms": "last", "release_ms": "release"}


def format_number(value):
    """Formats a number of a report, in which NaN and Infinity are strings."""
    number = float(value)
    return f"{number:.1f}" if number < 100 else f"{number:.0f}"


def format_times(client_class, names, statistics=("p50", "max")):
    return " ".join(
        TIME_LABELS[name] + " " + "/".join(format_number(client_class[name][key]) for key in statistics)
        for name in names
    )


def format_row_rate(client_class):
    return f"{float(client_class['rows_per_second']) / 1e6:.2f}M rows/s"


def summarize_mix(report):
    lines = [f"first query {format_number(report['first_query_ms'])}"]
    for client_class in report["classes"]:
        name = client_class["name"]
        counts = "/".join(str(client_class[key]) for key in ("completions", "closed_early", "refusals", "failures"))
        names = ["last_row_ms", "release_ms"] if name == "dashboard" else ["first_page_ms", "spooled_ms"]
        row_rate = " " + format_row_rate(client_class) if name.startswith("fast") else ""
        lines.append(f"{name} {counts} {format_times(client_class, names, ('p50', 'p99'))}{row_rate}")
    cluster = report["cluster"]
    lines.append("cores " + "/".join(format_number(cores) for cores in cluster["cpu_cores_by_node"].values()))
    lines[-1] += f" network {cluster['network_bytes'] / cluster['seconds'] / 1e6:.0f} MB/s"
    for name, hit_rate in cluster["cache_hit_rates"].items():
        lines[-1] += f" {name.removeprefix('zaffre_').removesuffix('_cache')} {hit_rate:.2f}"
    return "\n ".join(lines)


def summarize_single(report):
    return ", ".join(
        client_class["name"] + format_times(client_class, ["last_row_ms"]).removeprefix("last")
        for client_class in report["classes"]
    )


def summarize_export(report):
    (client_class,) = report["classes"]
    if client_class["completions"] == 0:
        return format_times(client_class, ["first_page_ms", "spooled_ms"])
    times = format_times(client_class, ["first_page_ms", "spooled_ms", "last_row_ms"])
    return f"{times} {format_row_rate(client_class)}"


def summarize_report(report):
    summarize = {"single": summarize_single, "export": summarize_export}.get(report["benchmark"], summarize_mix)
    summary = summarize(report)
    if report["checked_answer_count"] or report["wrong_answers"]:
        summary += f"; {len(report['wrong_answers'])} wrong of {report['checked_answer_count']}"
    if report["errors"]:
        summary += f"; errors {report['errors']}"
    return summary


if __name__ == "__main__":
    for path in map(Path, sys.argv[1:]):
        print(f"{path.stem}: {summarize_report(json.loads(path.read_text()))}")
