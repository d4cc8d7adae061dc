#!/usr/bin/env python3
"""Audits transactions, views, Delta and Iceberg syncs, Redis profiles, grants and durable results under faults.

It needs what run.py needs, `redis-server`, and the packages psycopg, pyarrow with Flight, pyiceberg and sqlalchemy.
"""
import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from random import Random

import faults
from cluster import Cluster, Node
from feature_history import report_history
from feature_recorder import Recorder
from feature_workloads import REDIS_PORT, WORKLOADS, Workload
from run import DEFAULT_SETTINGS, GAP_SECONDS, WARM_UP_SECONDS

READ_INTERVAL_SECONDS = 0.5
STOP_TIMEOUT_SECONDS = 120
Labels = list[tuple[str, str, list[Node]]]
Fault = Callable[[Cluster, Random, float], Labels]


class RedisCluster(Cluster):
    """Runs Redis, with a synchronous append-only file, in the place of the simulator."""

    def list_node_options(self, node: Node) -> list[str]:
        options = [option for option in super().list_node_options(node) if "lookup.endpoints" not in option]
        return [*options, "--set=iceberg.guess_version=true", f"--set=lookup.redis_file={self.work_directory / 'redis.json'}"]

    def create_credentials(self) -> None:
        super().create_credentials()
        table = {"name": "profile", "key_column": "id", "key_prefix": "profile:", "columns": {"id": "BIGINT", "score": "BIGINT"}}
        declaration = {"endpoints": [f"redis://{self.simulator.address}:{REDIS_PORT}"], "tables": [table]}
        (self.work_directory / "redis.json").write_text(json.dumps(declaration))

    def start_nodes(self, nodes: list[Node]) -> None:
        super().start_nodes(faults.list_others(nodes, [self.simulator]))
        if self.simulator in nodes:
            options = f"--bind {self.simulator.address} --protected-mode no --appendonly yes --appendfsync always"
            command = ["ip", "netns", "exec", self.simulator.id, "redis-server", "--dir", self.simulator.directory, *options.split()]
            self.simulator.process = subprocess.Popen(command, stdout=subprocess.DEVNULL)

    def fetch_text(self, node: Node, path: str) -> str | None:
        return "" if node is self.simulator else super().fetch_text(node, path)


def create_signal_fault(target: str, signal_number: signal.Signals) -> Fault:
    def inject_fault(cluster: Cluster, random: Random, seconds: float) -> Labels:
        node = random.choice({"WORKER": cluster.workers, "COORDINATOR": cluster.coordinators, "SIMULATOR": [cluster.simulator]}[target])
        node.process.send_signal(signal_number)
        if signal_number == signal.SIGSTOP:
            time.sleep(seconds)
            node.process.send_signal(signal.SIGCONT)
        else:
            node.process.wait()
            faults.restart_nodes(cluster, [node], seconds)
        return [(signal_number.name, target, [node])]

    return inject_fault


FAULTS = faults.FAULTS | {
    f"{verb}_{noun}": create_signal_fault(target, signal_number)
    for verb, signal_number in {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGSTOP}.items()
    for noun, target in {"worker": "WORKER", "coordinator": "COORDINATOR", "redis": "SIMULATOR"}.items()
}


def parse_arguments(description: str, faults_by_name: dict[str, Fault]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description, allow_abbrev=False)
    parser.add_argument("data_directory", type=Path, help="the output of `zaffre generate --preset small`")
    parser.add_argument("work_directory", type=Path, help="a new directory for the logs and the history")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--coordinators", type=int, default=3)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--faults", nargs="*", choices=faults_by_name, default=list(faults_by_name), help="in a random order")
    parser.add_argument("--fault-seconds", nargs=2, type=float, default=[2, 15], metavar=("MIN", "MAX"))
    parser.add_argument("--set", action="append", default=DEFAULT_SETTINGS, metavar="KEY=VALUE")
    parser.add_argument("--seconds", type=int, default=600, help="the period in which faults are injected")
    parser.set_defaults(faults_by_name=faults_by_name)
    return parser.parse_args()


def start_loop(recorder: Recorder, name: str, run_step: Callable[[], object], interval: float, stop: threading.Event) -> threading.Thread:
    def run_loop() -> None:
        try:
            while not stop.wait(interval):
                run_step()
        except Exception:
            with recorder.record_event("check", name, violation=traceback.format_exc()):
                pass

    thread = threading.Thread(target=run_loop, name=name, daemon=True)
    thread.start()
    return thread


def inject_faults(recorder: Recorder, options: argparse.Namespace) -> None:
    random, deadline, names = Random(options.seed), time.monotonic() + options.seconds, []
    while options.faults and time.monotonic() < deadline:
        names = names or random.sample(options.faults, len(options.faults))
        with recorder.record_event("fault", "faults/" + (name := names.pop())) as event:
            labels = options.faults_by_name[name](recorder.cluster, random, random.uniform(*options.fault_seconds))
            recorder.cluster.wait_until_healthy()
            event["nodes"] = [node.id for _, _, nodes in labels for node in nodes]
            event["permits_errors"] = any(target in ("OUTAGE", "SIMULATOR") for _, target, _ in labels)
        print(f"{event['start']:.1f} to {event['end']:.1f} s: {name}", *event["nodes"], flush=True)
        time.sleep(GAP_SECONDS)
    time.sleep(max(0, deadline - time.monotonic()))


def run_workloads(recorder: Recorder, workload_classes: list[type[Workload]], options: argparse.Namespace) -> None:
    workloads, stop, threads = [create(recorder) for create in workload_classes], threading.Event(), []
    for workload in workloads:
        workload.set_up()
    for workload in workloads:
        name = type(workload).__name__
        for index in range(workload.writer_count):
            threads.append(start_loop(recorder, f"{name} writer {index}", workload.run_step, workload.step_interval_seconds, stop))
    for node in recorder.cluster.coordinators:
        for index in range(2):
            read = lambda node=node, share=workloads[index::2]: recorder.random.choice(share).read_state(node)
            threads.append(start_loop(recorder, f"{node.id} reader {index}", read, READ_INTERVAL_SECONDS, stop))
    time.sleep(WARM_UP_SECONDS)
    inject_faults(recorder, options)
    stop.set()
    deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
        if thread.is_alive():
            with recorder.record_event("check", thread.name, violation=f"No progress {STOP_TIMEOUT_SECONDS} s after the last fault"):
                pass
    for workload in workloads:
        workload.check_end_state()


def run_audit(description: str, cluster_class: type[Cluster], workload_classes: list[type[Workload]], faults_by_name: dict[str, Fault]) -> int:
    """Returns the exit code."""
    options = parse_arguments(description, faults_by_name)
    zaffre = os.environ.get("ZAFFRE", Path(__file__).resolve().parents[2] / "bin" / "zaffre")
    work_directory = options.work_directory.resolve()
    work_directory.mkdir()
    counts_by_role = {"coordinator": options.coordinators, "worker": options.workers}
    cluster = cluster_class(zaffre, work_directory, options.data_directory.resolve(), counts_by_role, options.set)
    recorder = Recorder(cluster, options.seed)
    try:
        cluster.deploy_nodes()
        recorder.add_users()
        time.sleep(3)
        run_workloads(recorder, workload_classes, options)
    finally:
        cluster.kill_nodes(cluster.nodes)
    return report_history(recorder.history_file)


if __name__ == "__main__":
    sys.exit(run_audit(__doc__, RedisCluster, WORKLOADS, FAULTS))
