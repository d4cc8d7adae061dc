#!/usr/bin/env python3
"""Measures the dashboards of `steady` on a new cluster, after its restart, and at a multiple of its capacity.

The tables are imported once. A new cluster is one without images, join indexes and saved statements. The capacity is the
rate of completed dashboards beside `steady`, when --probe-rate of them arrive. ZAFFRE names another build's launcher.
"""
import argparse
import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ZAFFRE = os.environ.get("ZAFFRE", str(Path(__file__).parent.parent / "bin/zaffre"))
BASELINE_SECONDS = 12


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[None]:
    state = ["--state-dir", str(options.directory / "state")]
    command = [ZAFFRE, "cluster", "start", *state, "--data", str(options.data), "--port", str(options.port)]
    command += ["--lookup-table", "customer_profile:customer_id", "--set=lookup_simulator.update_rate=1000"]
    command += ["--server-cpus", options.server_cpus, "--simulator-cpus", options.store_cpus, "--set=worker.aggregate_cache=off"]
    start_time = time.monotonic()
    subprocess.run(command + [f"--set={setting}" for setting in options.set], check=True, stdout=subprocess.DEVNULL)
    print(f"ready after {time.monotonic() - start_time:.0f} s", end="; ")
    try:
        yield
    finally:
        subprocess.run([ZAFFRE, "cluster", "stop", *state], check=True, stdout=subprocess.DEVNULL)


def delete_derived_files(options: argparse.Namespace) -> None:
    for node in (options.directory / "state/nodes").iterdir():
        (node / "warm-up-statements.json").unlink(missing_ok=True)
        for name in ("images", "derived"):
            shutil.rmtree(node / name, ignore_errors=True)


def run_bench(options: argparse.Namespace, seed: int, arguments: str) -> dict:
    path = options.directory / f"steady-{seed}.json"
    path.unlink(missing_ok=True)
    command = ["taskset", "-c", options.client_cpus, ZAFFRE, "bench", "steady", "--state-dir", str(options.directory / "state")]
    command += ["--json", str(path), "--seed", str(options.seed + seed), "--timeout", "30s"]
    subprocess.run([*command, "--check-interval", "100000", *arguments.split()], stdout=subprocess.DEVNULL)
    return json.loads(path.read_text())


def run_steady(options: argparse.Namespace, seed: int, warm_up_seconds: int, seconds: int) -> dict:
    times = f"--warm-up {warm_up_seconds}s --duration {seconds}s --analyst-ramp-up 30s"
    return run_bench(options, seed, f"{times} --client-scale {options.scale} --dashboard-rate {80 * options.scale}")


def get_dashboards(report: dict) -> dict:
    return next(each for each in report["classes"] if each["name"] == "dashboard")


def format_report(report: dict) -> str:
    dashboards, times = get_dashboards(report), report["dashboards"]["admitted_ms"]
    return (
        f"{dashboards['refusals']} refused, {dashboards['failures']} failed, admitted p50/p99 {float(times['p50']):.0f}/{float(times['p99']):.0f} ms,"
        f" {len(report['wrong_answers'])} wrong of {report['checked_answer_count']}"
    )


def measure_start(options: argparse.Namespace, name: str, seed: int) -> None:
    report = run_steady(options, seed, 0, options.start_seconds)
    windows = [round(float(window["p99"]), 0) for window in report["dashboards"]["windows"][::10]]
    queries = {kind: round(float(times["p99"]), 0) for kind, times in report["dashboards"]["last_row_ms_by_query"].items()}
    print(f"{name}: p99 of each 10 s {windows}, {queries}, {format_report(report)}", flush=True)


def run_surge(options: argparse.Namespace, seed: int, rate: float, warm_up_seconds: int, seconds: int) -> float:
    """Returns the completed dashboards a second. The surge's client starts cold, so the warm one of `steady` shows the latency too."""
    with ThreadPoolExecutor() as executor:
        steady = executor.submit(run_steady, options, seed, BASELINE_SECONDS + warm_up_seconds, seconds)
        time.sleep(BASELINE_SECONDS)
        times = f"--warm-up {warm_up_seconds}s --duration {seconds}s"
        surge = run_bench(options, seed + 1, f"{times} --client-scale 0 --dashboard-rate {rate - 80 * options.scale}")
    completed_rate = sum(get_dashboards(report)["completions"] for report in (surge, steady.result())) / seconds
    print(f"of {rate:.0f}/s, {completed_rate:.0f}/s completed\n surge: {format_report(surge)}\n steady: {format_report(steady.result())}", flush=True)
    return completed_rate


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path, help="the output of zaffre generate")
    parser.add_argument("directory", type=Path, help="for the cluster and the reports")
    parser.add_argument("--parts", nargs="*", choices=["new", "restart", "overload"], default=["new", "restart", "overload"])
    parser.add_argument("--scale", type=float, default=1, help="multiplies the clients and the dashboard rate")
    parser.add_argument("--factor", type=float, default=3, help="the overload's multiple of the capacity")
    parser.add_argument("--probe-rate", type=float, default=2500, help="dashboards a second, somewhat above the capacity")
    parser.add_argument("--start-seconds", type=int, default=20)
    parser.add_argument("--surge-seconds", type=int, default=60)
    parser.add_argument("--port", type=int, default=8470)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--server-cpus", default="0-15")
    parser.add_argument("--store-cpus", default="16-17")
    parser.add_argument("--client-cpus", default="18-31")
    options = parser.parse_args()
    if not (options.directory / "state").exists():
        with start_cluster(options):
            print("imported the tables")
    if "new" in options.parts:
        delete_derived_files(options)
        with start_cluster(options):
            measure_start(options, "new", 0)
    if {"restart", "overload"} & set(options.parts):
        with start_cluster(options):
            measure_start(options, "restart", 100)
            if "overload" in options.parts:
                capacity = run_surge(options, 200, options.probe_rate, 15, 10)
                run_surge(options, 300, options.factor * capacity, 0, options.surge_seconds)


if __name__ == "__main__":
    main()
