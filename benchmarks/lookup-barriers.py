#!/usr/bin/env python3
"""Measures what the change feed costs idle workers, and what one lookup join on all of them costs.

It is a BENCHMARK of many-workers.sh. The packet counts cover the network namespace, so run both in a private one.
"""
import argparse
import json
import random
import re
import statistics
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path

CREATE_TABLE = "CREATE TABLE spread WITH (distribute_by = 'hash(customer_id)') AS SELECT * FROM sales"
JOIN = """SELECT c.segment, c.loyalty_tier, count(*) FROM spread s JOIN customer_profile c ON s.customer_id = c.customer_id
WHERE s.sale_id % 4 = {remainder} GROUP BY 1, 2 ORDER BY 1, 2"""


def run_query(url: str, sql: str) -> list:
    body = json.dumps({"sql": sql, "limit": 1000, "wait": "120s"}).encode()
    response = json.load(urllib.request.urlopen(f"{url}/v1/queries", body))
    urllib.request.urlopen(urllib.request.Request(f"{url}/v1/queries/{response['query_id']}", method="DELETE"))
    return response["page"]["rows"]


def list_worker_processes(work_directory: Path) -> list[Path]:
    marker = f"{work_directory}/worker-".encode()
    processes = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            processes += [path.parent] * (marker in path.read_bytes())
        except OSError:
            pass  # The process has ended.
    return processes


def read_counters(processes: list[Path]) -> Counter:
    counters: Counter = Counter()
    for thread in (thread for process in processes for thread in process.glob("task/*")):
        try:
            name, (cpu_nanos, _, switch_count) = (thread / "comm").read_text(), (thread / "schedstat").read_text().split()
        except OSError:
            continue  # The thread has ended.
        for prefix, group in (("zaffre-", "all"), ("zaffre-lookup", "lookup")):
            if name.startswith(prefix):
                counters[f"{group}_cpu_us"] += int(cpu_nanos) / 1000
                counters[f"{group}_switches"] += int(switch_count)
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    counters["packets"] = int(values[names.index("OutSegs")])
    counters["bytes"] = int(re.search(r"lo: *(\d+)", Path("/proc/net/dev").read_text())[1])
    return counters


def measure_rates(processes: list[Path], action: Callable[[], object]) -> tuple[dict[str, float], float]:
    """Returns the increase of each counter in a second, and the seconds."""
    before, start = read_counters(processes), time.monotonic()
    action()
    after, seconds = read_counters(processes), time.monotonic() - start
    return {name: (after[name] - before[name]) / seconds for name in after}, seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worker-count", type=int, required=True)
    parser.add_argument("--query-count", type=int, default=200)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("data_directory")
    parser.add_argument("url")
    options = parser.parse_args()
    run_query(options.url, CREATE_TABLE)
    answers = [run_query(options.url, JOIN.format(remainder=remainder)) for remainder in range(4)]
    latencies: list[float] = []

    def run_joins(count: int, pause_seconds: float) -> None:
        latencies.clear()
        for remainder in random.Random(1).choices(range(4), k=count):
            start = time.monotonic()
            if run_query(options.url, JOIN.format(remainder=remainder)) != answers[remainder]:
                raise SystemExit("error: wrong answer")
            latencies.append(1000 * (time.monotonic() - start))
            time.sleep(pause_seconds)

    run_joins(3 * options.query_count, 0)
    processes = list_worker_processes(options.work_directory)
    idle, _ = measure_rates(processes, lambda: time.sleep(10))
    busy, seconds = measure_rates(processes, lambda: run_joins(options.query_count, 0.05))
    scale = seconds / options.query_count / options.worker_count
    print("idle, for each worker and second:", *(f"{name} {rate / options.worker_count:.1f}" for name, rate in idle.items()))
    print("for each worker and join:", *(f"{name} {(busy[name] - idle[name]) * scale:.1f}" for name in idle))
    print(f"join ms: p50 {statistics.median(latencies):.1f} p90 {statistics.quantiles(latencies, n=10)[-1]:.1f}")


if __name__ == "__main__":
    main()
