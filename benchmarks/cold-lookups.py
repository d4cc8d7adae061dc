#!/usr/bin/env python3
"""Measures how fast many workers fill empty lookup caches, and how many keys the simulator serves for that.

It is a BENCHMARK of many-workers.sh. Dashboards run beside repeated joins of all sales, whose answers must be equal.
"""
import argparse
import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path

JOIN = """SELECT count(*), sum(s.amount), sum(length(c.segment) * s.quantity), sum(length(c.loyalty_tier || c.city) * s.quantity)
FROM sales s JOIN customer_profile c ON s.customer_id = c.customer_id WHERE s.sale_id <> -{run_index} - 1"""
WORKER_COUNTERS = ("cache_misses", "served_keys", "copied_keys", "sent_keys", "sent_requests", "fallback_keys", "barriers", "gaps")


def run_query(url: str, sql: str) -> str:
    command = [os.environ["ZAFFRE"], "sql", "--url", url, "--format", "csv", "--execute", sql]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.splitlines()[-1]


def sum_counters(log_paths: list[Path], names: tuple[str, ...]) -> dict[str, int]:
    urls = {url for path in log_paths for url in re.findall(r"(\S+) \(HTTP\)", path.read_text())}
    metrics = "".join(urllib.request.urlopen(f"{url}/metrics").read().decode() for url in urls)
    return {name: int(sum(map(float, re.findall(rf"(?m)^zaffre_lookup_{name}_total (.*)", metrics)))) for name in names}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--dashboard-rate", default="10")
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("data_directory")
    parser.add_argument("url")
    options = parser.parse_args()
    report_path = options.work_directory / "dashboards.json"
    command = [os.environ["ZAFFRE"], "bench", "steady", "--url", options.url, "--data", options.data_directory]
    command += ["--warm-up", "0s", "--duration", f"{options.seconds}s", "--timeout", "30s", "--client-scale", "0"]
    command += ["--dashboard-rate", options.dashboard_rate, "--check-interval", "20", "--json", str(report_path)]
    answers: set[str] = set()
    durations: list[float] = []
    store_key_counts: list[int] = []
    with subprocess.Popen(command, stdout=subprocess.DEVNULL):
        while sum(durations) < options.seconds or len(durations) < 2:
            start = time.monotonic()
            answers.add(run_query(options.url, JOIN.format(run_index=len(durations))))
            durations.append(time.monotonic() - start)
            store_key_counts.append(sum_counters([options.work_directory / "lookup.log"], ("keys",))["keys"])
    report = json.loads(report_path.read_text())
    store = sum_counters([options.work_directory / "lookup.log"], ("keys", "updates"))
    print("join seconds:", *(f"{seconds:.1f}" for seconds in durations[:8]), "with the answers", *answers)
    print("store keys after each join:", *store_key_counts[:8], "...", store_key_counts[-1], "after", len(durations))
    print("dashboards' p99 ms of each 10 s:", *(f"{float(times['p99']):.0f}" for times in report["dashboards"]["windows"][::10]))
    print(f"{len(report['wrong_answers'])} wrong of {report['checked_answer_count']}, errors {report['errors']}")
    print("workers:", sum_counters(list(options.work_directory.glob("worker-*.log")), WORKER_COUNTERS))
    print("store:", store, "distinct keys:", run_query(options.url, "SELECT count(DISTINCT customer_id) FROM sales"))
    if len(answers) > 1 or report["wrong_answers"]:
        raise SystemExit("error: wrong answers")


if __name__ == "__main__":
    main()
