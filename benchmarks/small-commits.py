#!/usr/bin/env python3
"""Measures small INSERT statements into `sales` of a running cluster, and checks that each confirmed row is stored once.

Without --rate, every writer commits in a closed loop. With it, statements arrive on a schedule, and their latency counts from that time.
"""
import argparse
import itertools
import json
import random
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

REPORT_INTERVAL_SECONDS = 10


class StatementError(Exception):
    pass


def fetch_rows(url: str, sql: str) -> list[list[Any]]:
    request = urllib.request.Request(url + "/v1/queries", json.dumps({"sql": sql, "limit": 1000}).encode())
    with urllib.request.urlopen(request, timeout=300) as response:
        result = json.load(response)
    if "page" not in result:
        raise StatementError(result.get("error", "no result after 30 s"))
    return result["page"]["rows"]


def format_insert(table: str, first_id: int, row_count: int) -> str:
    generator = random.Random(first_id)
    rows = (
        f"({first_id + index}, DATE '2026-12-31', TIMESTAMP '2026-12-31 12:00:00', {generator.randrange(1000)},"
        f" {generator.randrange(100_000)}, {generator.randrange(100_000)}, 'web', 1, 1.25, 1.25)"
        for index in range(row_count))
    return f"INSERT INTO {table} VALUES " + ", ".join(rows)


def run_benchmark(options: argparse.Namespace) -> int:
    urls = options.urls.split(",")
    first_id = time.time_ns() // 1000
    statement_indexes = itertools.count()
    latencies: list[float] = []
    errors: list[str] = []
    start_time = time.monotonic()

    def run_writer() -> None:
        for index in statement_indexes:
            arrival_time = start_time + index / options.rate if options.rate else time.monotonic()
            if max(arrival_time, time.monotonic()) > start_time + options.seconds:
                return
            time.sleep(max(0.0, arrival_time - time.monotonic()))
            try:
                fetch_rows(urls[index % len(urls)], format_insert(options.table, first_id + index * options.rows, options.rows))
                latencies.append(time.monotonic() - arrival_time)
            except urllib.error.HTTPError as error:
                errors.append(error.read().decode())
            except StatementError as error:
                errors.append(str(error))

    with ThreadPoolExecutor(options.writers) as pool:
        writers = [pool.submit(run_writer) for _ in range(options.writers)]
        reported_count = 0
        while time.monotonic() < start_time + options.seconds:
            time.sleep(REPORT_INTERVAL_SECONDS)
            recent = sorted(latencies[reported_count:]) or [float("nan")]
            reported_count = len(latencies)
            file_count = fetch_rows(urls[0], "SELECT sum(file_count) FROM system.tables")[0][0]
            print(f"{len(recent) / REPORT_INTERVAL_SECONDS:.1f} commits/s, p50 {1000 * recent[len(recent) // 2]:.0f} ms,"
                  f" p99 {1000 * recent[len(recent) * 99 // 100]:.0f} ms, {len(errors)} errors, {file_count} files", flush=True)
        for writer in writers:
            writer.result()

    counts = fetch_rows(urls[0], f"SELECT count(*), count(DISTINCT sale_id) FROM {options.table} WHERE sale_id >= {first_id}")[0]
    is_correct = counts == [len(latencies) * options.rows] * 2
    print(*errors[:3], f"rows correct: {is_correct}; {len(latencies) / options.seconds:.1f} commits/s", sep="\n")
    return 0 if is_correct and not errors else 1


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", help="the coordinators, separated by commas")
    parser.add_argument("--table", default="sales")
    parser.add_argument("--writers", type=int, default=40)
    parser.add_argument("--rows", type=int, default=1, help="rows of each statement")
    parser.add_argument("--rate", type=float, help="statements per second")
    parser.add_argument("--seconds", type=int, default=30)
    sys.exit(run_benchmark(parser.parse_args()))
