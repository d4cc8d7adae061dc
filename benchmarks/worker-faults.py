#!/usr/bin/env python3
"""Runs `steady` on a local cluster with three racks, and ends, pauses or restarts workers one fault after another.

It prints the dashboards' worst 10 s p99 and longest time for each fault, the longest append, and the checked answers.
ZAFFRE names another build's launcher.
"""
import argparse
import json
import os
import signal
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

ZAFFRE = os.environ.get("ZAFFRE", str(Path(__file__).parent.parent / "bin/zaffre"))
RACK_COUNT = 3
FAULTS = ("none", "kill", "pause", "rack", "staggered_rack", "terminate")
STAGGER_SECONDS = 12
WINDOW_SECONDS = 10


class Node:
    def __init__(self, options, role, index, port, arguments):
        self.url, self.rpc_address = f"http://127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
        self.directory = options.directory / f"{role}-{index}"
        settings = ["node.cpu_count=1", "node.memory=2GB", "worker.aggregate_cache=off", *options.set]
        self.command = [ZAFFRE, role, "--id", self.directory.name, "--directory", self.directory, *arguments]
        self.command += ["--http-port", port, "--rpc-port", port + 1, *(f"--set={setting}" for setting in settings)]
        self.start_process()

    def start_process(self):
        with open(f"{self.directory}.log", "a") as log:
            self.process = subprocess.Popen(list(map(str, self.command)), stdout=log, stderr=log)

    def wait_until_healthy(self):
        deadline = time.monotonic() + 180
        while time.monotonic() < deadline:
            try:
                return urllib.request.urlopen(f"{self.url}/health").close()
            except (urllib.error.URLError, ConnectionError):
                time.sleep(0.2)
        raise TimeoutError(f"{self.directory.name} is not healthy")


def run_zaffre(*arguments):
    subprocess.run([ZAFFRE, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def start_cluster(options, nodes):
    """Adds the simulator, the coordinator and the workers to nodes, and loads the tables."""
    port = options.port
    nodes.append(Node(options, "lookup-simulator", 0, port, ["--data", options.data, "--lookup-table", "customer_profile:customer_id"]))
    common = ["--coordinators", f"127.0.0.1:{port + 3}", f"--set=lookup.endpoints={nodes[0].rpc_address}"]
    nodes.append(Node(options, "coordinator", 0, port + 2, [*common, "--flight-port", port + 4, f"--set=coordinator.minimum_workers={options.workers}"]))
    for index in range(options.workers):
        nodes.append(Node(options, "worker", index, port + 5 + 2 * index, [*common, f"--set=node.rack=rack-{index % RACK_COUNT}"]))
    while subprocess.run([ZAFFRE, "cluster", "init", "--coordinator", nodes[1].rpc_address], capture_output=True).returncode:
        time.sleep(1)
    for node in nodes:
        node.wait_until_healthy()
    for name in ("sales", "product", "store"):
        run_zaffre("table", "add", name, "--data", options.data / name, "--replicas", 2, "--coordinator", nodes[1].rpc_address)
    if options.layout:
        run_zaffre("sql", "--url", nodes[1].url, "--file", Path(__file__).parent / "layout.sql")


def inject_fault(fault, rack):
    """Returns the workers that have ended. The fault lasts about STAGGER_SECONDS."""
    targets = {"none": [], "rack": rack, "staggered_rack": rack}.get(fault, rack[:1])
    start = time.monotonic()
    for index, worker in enumerate(targets):
        if fault == "staggered_rack" and index > 0:
            time.sleep(STAGGER_SECONDS / (len(targets) - 1))
        worker.process.send_signal({"pause": signal.SIGSTOP, "terminate": signal.SIGTERM}.get(fault, signal.SIGKILL))
    if fault == "pause":
        time.sleep(STAGGER_SECONDS)
        targets[0].process.send_signal(signal.SIGCONT)
        return []
    for worker in targets:
        worker.process.wait()
    if fault == "terminate":
        print(f"the worker ended {time.monotonic() - start:.1f} s after SIGTERM")
    return targets


def measure_fault(options, nodes, fault, index):
    """Runs one benchmark, whose measured period contains the fault. The lost workers restart after it."""
    report_path = options.directory / f"{index}-{fault}.json"
    command = [ZAFFRE, "bench", "steady", "--url", nodes[1].url, "--data", options.data, "--json", report_path, "--seed", options.seed + index]
    command += ["--warm-up", f"{options.warm_up}s", "--duration", "25s", *options.bench_arguments]
    if options.append:
        command += ["--append-interval", "2s", "--append-rows", 1000, "--coordinator", nodes[1].rpc_address, "--change-dir", options.directory / f"changes-{index}"]
        run_zaffre(*command[1:], "--prepare-only")
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL):
        time.sleep(options.warm_up + 8)
        fault_ms = 1000 * time.time()
        ended_workers = inject_fault(fault, nodes[2:][index % RACK_COUNT :: RACK_COUNT])
    report = json.loads(report_path.read_text())
    windows = report["dashboards"]["windows"]
    append_seconds = max((event["duration_ms"] / 1000 for event in report["events"]), default=0)
    print(
        f"{fault} at {(fault_ms - report['start_ms']) / 1000:.0f} s: worst p50 {max(float(window['p50']) for window in windows):.0f} ms,"
        f" worst {WINDOW_SECONDS} s p99 {max(float(window['p99']) for window in windows):.0f} ms,"
        f" max {max(float(window['max']) for window in windows):.0f} ms, longest append {append_seconds:.1f} s;"
        f" {len(report['wrong_answers'])} wrong of {report['checked_answer_count']}; errors {report['errors']};"
        f" {len(report['events'])} appends, with the errors {[event['error'] for event in report['events'] if event['error']]}",
        flush=True,
    )
    for worker in ended_workers:
        worker.start_process()
    for worker in ended_workers:
        worker.wait_until_healthy()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path, help="the output of zaffre generate")
    parser.add_argument("directory", type=Path, help="a new directory for the nodes and the reports")
    parser.add_argument("bench_arguments", nargs="*", help="options of bench steady, after --")
    parser.add_argument("--faults", default=",".join(FAULTS), help="a comma-separated list")
    parser.add_argument("--workers", type=int, default=9)
    parser.add_argument("--layout", action="store_true", help="apply layout.sql")
    parser.add_argument("--append", action="store_true", help="append rows every 2 s")
    parser.add_argument("--warm-up", type=int, default=45, help="seconds before each measured period; a restarted worker needs 40")
    parser.add_argument("--port", type=int, default=8470, help="the first of 5 + 2 * workers ports")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_intermixed_args()
    if unknown := set(options.faults.split(",")) - set(FAULTS):
        parser.error(f"unknown faults {sorted(unknown)}; choose from {FAULTS}")
    options.directory.mkdir()
    nodes = []
    try:
        start_cluster(options, nodes)
        for index, fault in enumerate(options.faults.split(",")):
            measure_fault(options, nodes, fault, index)
    finally:
        for node in nodes:
            node.process.kill()
            node.process.wait()


if __name__ == "__main__":
    main()
