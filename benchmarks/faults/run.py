#!/usr/bin/env python3
"""Runs `zaffre bench faults` beside partitions, full disks and damaged files, and checks the history.

It needs root, Python 3.12, `ip` and `openssl`. Options that are not listed here go to `bench faults`.
"""
import argparse
import datetime
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from random import Random

from cluster import Cluster
from faults import FAULTS

WARM_UP_SECONDS = 15
GAP_SECONDS = 6
# The load goes on for this long after the last fault is undone, while its nodes recover.
RECOVERY_SECONDS = 20
DEFAULT_SETTINGS = ["node.memory=2GB", "node.cpu_count=2", "spool.memory_limit=32MB", "spool.disk_limit=96MB"]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("data_directory", type=Path, help="the output of `zaffre generate --preset small`")
    parser.add_argument("work_directory", type=Path, help="a new directory for the logs and the history")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--coordinators", type=int, default=2)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS), help="in a random order")
    parser.add_argument("--fault-seconds", nargs=2, type=float, default=[2, 20], metavar=("MIN", "MAX"))
    parser.add_argument("--set", action="append", default=DEFAULT_SETTINGS, metavar="KEY=VALUE")
    parser.add_argument("--seconds", type=int, default=300, help="the period in which faults are injected")
    return parser.parse_known_args()


def inject_faults(cluster, options, output):
    """Stops after a fault from which a node does not recover."""
    random = Random(options.seed)
    deadline = time.time() + options.seconds
    names = []
    error = None
    while error is None and time.time() + (seconds := random.uniform(*options.fault_seconds)) < deadline:
        names = names or random.sample(options.faults, len(options.faults))
        name, start = names.pop(), time.time()
        labels = [("KILL", "WORKER", [])]
        try:
            labels = FAULTS[name](cluster, random, seconds)
            cluster.wait_until_healthy()
        except RuntimeError as exception:
            error = str(exception)
        interval = {"start_ms": int(start * 1000), "end_ms": int(time.time() * 1000)}
        for kind, target, nodes in labels:
            event = {"type": "Fault", "kind": kind, "target": target, "nodes": [node.url for node in nodes]}
            print(json.dumps({**event, "time": interval, "error": error}), file=output)
            print(
                datetime.datetime.fromtimestamp(start, datetime.UTC).isoformat(timespec="milliseconds"), name, kind,
                *(node.id for node in nodes), f"for {seconds:.1f} s, healthy after {time.time() - start:.1f} s",
                flush=True,
            )
        time.sleep(GAP_SECONDS)


def main():
    options, bench_options = parse_arguments()
    zaffre = os.environ.get("ZAFFRE", Path(__file__).resolve().parents[2] / "bin" / "zaffre")
    work_directory = options.work_directory.resolve()
    work_directory.mkdir()
    history_file, faults_file = work_directory / "history.jsonl", work_directory / "faults.jsonl"
    counts_by_role = {"coordinator": options.coordinators, "worker": options.workers}
    cluster = Cluster(zaffre, work_directory, options.data_directory.resolve(), counts_by_role, options.set)
    command = [
        zaffre, "bench", "faults", f"--history={history_file}", f"--seed={options.seed}",
        f"--warm-up={WARM_UP_SECONDS}s", f"--duration={options.seconds + RECOVERY_SECONDS}s",
        *cluster.list_bench_options(), *bench_options,
    ]
    try:
        cluster.deploy_nodes()
        with subprocess.Popen(command) as bench, open(faults_file, "w") as output:
            time.sleep(WARM_UP_SECONDS)
            inject_faults(cluster, options, output)
    finally:
        cluster.kill_nodes(cluster.nodes)
    report_option = f"--json={work_directory / 'report.json'}"
    return bench.returncode or subprocess.call(
        [zaffre, "bench", "check-history", history_file, faults_file, report_option]
    )


if __name__ == "__main__":
    sys.exit(main())
