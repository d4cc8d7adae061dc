#!/usr/bin/env python3
"""Starts a local cluster, and prints the latency of dashboards before and beside each load."""
import argparse
import collections
import concurrent.futures
import contextlib
import json
import math
import multiprocessing
import os
import random
import resource
import secrets
import subprocess
import tempfile
import time
import urllib.parse
from pathlib import Path

from api import Client
from loads import LOADS

ZAFFRE = os.environ.get("ZAFFRE_BIN", Path(__file__).resolve().parents[2] / "bin/zaffre")
SETTINGS = ["node.memory=2GB", "node.cpu_count=2", "spool.disk_limit=500MB"]
QUERIES_PER_SECOND = 50
DASHBOARD_SQL = [
    "SELECT region, sum(amount) FROM sales JOIN store USING (store_id) WHERE sale_date > DATE '2026-12-{}' GROUP BY 1",
    "SELECT category, count(*) FROM sales JOIN product USING (product_id) WHERE sale_date > DATE '2026-12-{}' GROUP BY 1",
]


@contextlib.contextmanager
def start_cluster(data_directory):
    """Yields the clients of two users."""
    with tempfile.TemporaryDirectory() as directory:
        tokens = {user: secrets.token_hex(16) for user in ("dashboard", "analyst")}
        users_file, state_directory = Path(directory, "users"), Path(directory, "state")
        users_file.write_text("".join(f"{user} admin {token}\n" for user, token in tokens.items()))
        settings = [f"--set={setting}" for setting in [*SETTINGS, f"access.users_file={users_file}"]]
        try:
            subprocess.run([ZAFFRE, "cluster", "start", "--data", data_directory, "--state-dir", state_directory,
                            "--port", "0", "--workers", "2", *settings], check=True, stdout=subprocess.DEVNULL)
            nodes = json.loads((state_directory / "cluster.json").read_text())["nodes"]
            url = urllib.parse.urlsplit(next(node["http_url"] for node in nodes if node["id"] == "coordinator-0"))
            yield [Client((url.hostname, url.port), token) for token in tokens.values()]
        finally:
            subprocess.run([ZAFFRE, "cluster", "stop", "--state-dir", state_directory], stdout=subprocess.DEVNULL)


def run_dashboard(client, sql, scheduled_time):
    """Returns the milliseconds from scheduled_time to the page; infinity without a page."""
    response = client.submit_query(sql, limit=1000, wait="10s")
    latency_ms = (time.monotonic() - scheduled_time) * 1000
    client.delete_query(response)
    return latency_ms if "page" in response else math.inf


def measure_dashboards(client, duration_seconds):
    """Returns the sorted latencies of an open loop."""
    generator, start_time, futures = random.Random(1), time.monotonic(), []
    with concurrent.futures.ThreadPoolExecutor(500) as executor:
        for index in range(QUERIES_PER_SECOND * duration_seconds):
            scheduled_time = start_time + index / QUERIES_PER_SECOND
            time.sleep(max(0.0, scheduled_time - time.monotonic()))
            sql = generator.choice(DASHBOARD_SQL).format(generator.randint(24, 30))
            futures.append(executor.submit(run_dashboard, client, sql, scheduled_time))
    return sorted(future.result() for future in futures)


def run_load(name, client, pipe):
    """Runs in a process of its own, so that it does not compete for the dashboards' interpreter lock."""
    outcomes = LOADS[name](client)
    pipe.send(collections.Counter(outcome.get("error", {}).get("code", "admitted") if isinstance(outcome, dict) else "opened"
                                  for outcome in outcomes))
    pipe.recv()


def get_quantile(latencies, fraction):
    return latencies[int(len(latencies) * fraction)]


def measure_load(name, dashboard_client, load_client, duration_seconds):
    before = measure_dashboards(dashboard_client, duration_seconds)
    pipe, load_pipe = multiprocessing.Pipe()
    process = multiprocessing.Process(target=run_load, args=(name, load_client, load_pipe))
    process.start()
    during = measure_dashboards(dashboard_client, duration_seconds)
    outcome = ", ".join(f"{count} {code}" for code, count in pipe.recv().items()) if pipe.poll() else "still submitting"
    process.terminate()
    process.join()
    quantiles = [get_quantile(latencies, fraction) for fraction in (0.5, 0.99) for latencies in (before, during)]
    print("| {} | {:.0f} / {:.0f} | {:.0f} / {:.0f} | {:.1f} | {} | {} |".format(
        name, *quantiles, quantiles[3] / quantiles[2], during.count(math.inf), outcome), flush=True)
    load_client.delete_all_queries()
    measure_dashboards(dashboard_client, 2)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", help="the output directory of 'zaffre generate'")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--seconds", type=int, default=10, help="the length of each measurement")
    parser.add_argument("--two-users", action="store_true", help="run the loads as another user than the dashboards")
    arguments = parser.parse_args()
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    with start_cluster(arguments.data) as (dashboard_client, analyst_client):
        measure_dashboards(dashboard_client, arguments.seconds)
        print("| load | p50 before / beside, ms | p99 before / beside, ms | ratio | failed dashboards | the load's requests |")
        print("| --- " * 6 + "|")
        for name in arguments.loads:
            measure_load(name, dashboard_client, analyst_client if arguments.two_users else dashboard_client, arguments.seconds)


if __name__ == "__main__":
    main()
