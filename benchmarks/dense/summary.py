#!/usr/bin/env python3
"""Packs a machine's measurements into one small file, which report.py reads.

Usage: summary.py PROBE_FILE OUTPUT_FILE MAX_BYTES SKIPPED_SECONDS < ROWS_OF_SPAN_SUMMARY
It omits the attempts of the first SKIPPED_SECONDS. If the file would still exceed MAX_BYTES, it omits the latest, and records from when.
"""

import itertools
import json
import lzma
import sys
from pathlib import Path

# The order of SpanSummary.State.
STATES = ("pause", "cpu", "preempted", "queue", "preparation", "disk", "barrier", "store", "image", "memory", "sending", "children", "other")
COLUMNS_BY_KIND = {
    "attempt": ("time", "id", "parent", "pipelines", "scan_duration", "duration", "cpu_total", *STATES),
    "second": ("time", *STATES),
    "span": ("time", "phase", "id", "duration", "detail"),
}
TEXT_COLUMNS = {"id", "parent", "pipelines", "phase", "detail"}
RESOLUTION_MICROS = 50


def pack_rows(kind, rows):
    """Returns the columns of rows. Times are differences, and numbers are multiples of RESOLUTION_MICROS, so that they compress."""
    columns = {name: [row[index] if name in TEXT_COLUMNS else round(int(row[index]) / RESOLUTION_MICROS) for row in rows]
               for index, name in enumerate(COLUMNS_BY_KIND[kind])}
    columns["time"] = [later - earlier for earlier, later in itertools.pairwise([0, *columns["time"]])]
    return columns


def unpack_rows(columns):
    columns = columns | {"time": itertools.accumulate(columns["time"])}
    return [{name: value if name in TEXT_COLUMNS else value * RESOLUTION_MICROS for name, value in zip(columns, values)}
            for values in zip(*columns.values())]


def read_summary(path):
    summary = json.loads(lzma.decompress(path.read_bytes()))
    samples = {name: itertools.accumulate(values) for name, values in summary["samples"].items()}
    summary["samples"] = [dict(zip(samples, values)) for values in zip(*samples.values())]
    return summary | {kind: unpack_rows(summary[kind]) for kind in COLUMNS_BY_KIND}


def main():
    summary, output_file, max_bytes = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2]), int(sys.argv[3])
    summary["samples"] = {name: [later - earlier for earlier, later in itertools.pairwise([0, *(row[name] for row in summary["samples"])])]
                          for name in summary["samples"][0]}
    rows_by_kind = {kind: [] for kind in COLUMNS_BY_KIND}
    for kind, *row in sorted((line.rstrip("\n").split("\t") for line in sys.stdin), key=lambda row: int(row[1])):
        rows_by_kind[kind].append(row)
    first_micros = (summary["begin"] or summary["start"]) + 1e6 * float(sys.argv[4])
    rows_by_kind["attempt"] = attempts = [row for row in rows_by_kind["attempt"] if int(row[0]) >= first_micros]
    while True:
        columns_by_kind = {kind: pack_rows(kind, rows) for kind, rows in rows_by_kind.items()}
        data = lzma.compress(json.dumps(summary | columns_by_kind, separators=(",", ":")).encode())
        if len(data) <= max_bytes or not attempts:
            break
        kept_count = int(len(attempts) * 0.9 * max_bytes / len(data))
        summary["truncation"] = int(attempts[kept_count][0])
        del attempts[kept_count:]
    output_file.write_bytes(data)


if __name__ == "__main__":
    main()
