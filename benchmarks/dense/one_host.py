#!/usr/bin/env python3
"""Measures where the time of `steady` and `live` goes on one host, on a new cluster of one coordinator and three workers.

It records every node as the dense test does, writes the tables of report.py to WORK_DIRECTORY/tables.md, and prints a summary.
The dataset is kept in WORK_DIRECTORY between runs. ZAFFRE names another build's launcher.
"""

import argparse
import concurrent.futures
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import time
from pathlib import Path

from short_report import SECTIONS, format_summary

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
LAUNCHER = os.environ.get("ZAFFRE", SCRIPT_DIRECTORY.parent.parent / "bin/zaffre")
RECORDER_OPTIONS = ("settings=none", "name=dense", "+zaffre.Span#enabled=true", "+zaffre.Slice#enabled=true",
                    "+jdk.ExecuteVMOperation#enabled=true", "+jdk.ExecuteVMOperation#threshold=1ms")
SUMMARY_LIMIT = 10**9


def run_command(*command: object, check: bool = True, **options: object) -> str:
    return subprocess.run(list(map(str, command)), stdout=subprocess.PIPE, text=True, check=check, **options).stdout


class Recorder:
    """Gives each node of a local cluster, and the client, a probe on a loopback address of its own."""

    def __init__(self, options: argparse.Namespace, nodes: list[dict]) -> None:
        self.options = options
        self.pids_by_node = {re.sub(r"^lookup.*", "lookup-0", node["id"]): node["pid"] for node in nodes}
        self.recorded_nodes = [node for node in self.pids_by_node if node != "lookup-0"]
        self.java = Path(f"/proc/{nodes[0]['pid']}/exe").resolve()
        self.nodes = [*self.pids_by_node, "client-0"]
        self.hosts_file = options.work_directory / "hosts"
        self.hosts_file.write_text("".join(f"127.0.1.{index + 1} {node.partition('-')[0]}\n" for index, node in enumerate(self.nodes)))

    def record_command(self, name: str, skipped_seconds: int, command: list[object]) -> Path:
        """Runs command as the client, and returns the directory of the summaries."""
        directory = self.options.work_directory / "output/recordings" / name
        directory.mkdir(parents=True)
        self.control_recorders(directory, "JFR.start", *RECORDER_OPTIONS)
        probes = [self.start_probe(node, directory, command if node == "client-0" else []) for node in self.nodes]
        for probe in probes:
            probe.wait()
        self.control_recorders(directory, "JFR.stop", "name=dense", "filename={file}")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(lambda node: self.write_summary(node, directory, skipped_seconds), self.nodes))
        return directory

    def control_recorders(self, directory: Path, *arguments: str) -> None:
        for node in self.recorded_nodes:
            run_command(self.java.with_name("jcmd"), self.pids_by_node[node], *(text.format(file=directory / f"{node}.jfr") for text in arguments))

    def start_probe(self, node: str, directory: Path, command: list[object]) -> subprocess.Popen:
        options = self.options
        pid_file = directory / f"{node}.pid"
        pid_file.write_text(str(self.pids_by_node.get(node, "")))
        cpus = {"client-0": options.client_cpus, "lookup-0": options.simulator_cpus}.get(node, options.server_cpus)
        recorder = f"-XX:StartFlightRecording:{','.join(RECORDER_OPTIONS)},filename={directory / node}.jfr -Xlog:jfr+startup=off"
        arguments = ["taskset", "-c", cpus, sys.executable, SCRIPT_DIRECTORY / "probe.py", "--hosts", self.hosts_file, "--node", node,
                     "--reference", "client-0", "--port", options.probe_port, "--pid-file", pid_file, "--echo-ticks", 1,
                     "--output", directory / f"{node}.probe", "--", *command]
        with (directory / f"{node}.txt").open("w") as output:
            return subprocess.Popen(list(map(str, arguments)), stdout=output, stderr=output, env=os.environ | {"ZAFFRE_JAVA_OPTIONS": recorder})

    def write_summary(self, node: str, directory: Path, skipped_seconds: int) -> None:
        recording = directory / f"{node}.jfr"
        rows = run_command(self.java, SCRIPT_DIRECTORY / "SpanSummary.java", recording) if recording.exists() else ""
        run_command(sys.executable, SCRIPT_DIRECTORY / "summary.py", directory / f"{node}.probe", directory / f"{node}.json.xz",
                    SUMMARY_LIMIT, skipped_seconds, input=rows)


def run_mix(options: argparse.Namespace, recorder: Recorder, url: str, mix: str, warm_up: int, duration: int) -> bool:
    """Returns whether nothing failed, and every checked answer was right."""
    directory = options.work_directory / "output/recordings" / mix
    command = [LAUNCHER, "bench", mix, "--state-dir", options.work_directory / "state", "--seed", f"{options.seed}{len(mix)}",
               f"--warm-up={warm_up}s", f"--analyst-ramp-up={warm_up}s", f"--duration={duration}s", "--defer-checks",
               "--json", directory / "bench.json", *shlex.split(options.bench_options)]
    if mix == "live":
        command += ["--keep-changes", *shlex.split(options.live_options)]
    recorder.record_command(mix, 0, ["sh", "-c", f'"$@" && touch {shlex.quote(str(directory / "success"))}', "sh", *command])
    (directory / "queries.csv").write_text(run_command(LAUNCHER, "sql", "--url", url, "--format", "csv", "--execute", """
        SELECT query_id, retry_count, queued_ms, planning_ms, elapsed_ms, cpu_ms, disk_ms, lookup_ms, left(sql, 6) AS verb FROM system.queries"""))
    checks = run_command(LAUNCHER, "bench", "check-report", directory / "bench.json", f"--time-limit={options.check_seconds}s", check=False)
    (directory / "checks.txt").write_text(checks)
    return (directory / "success").exists() and checks.endswith(", 0 wrong\n")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("design", choices=("plain", "layout"), help="plain tables have no views and no aggregate cache")
    parser.add_argument("--seed", type=int, default=1, help="of the queries and changes")
    parser.add_argument("--sections", nargs="*", choices=SECTIONS, default=SECTIONS, help="the parts of the summary after its headline")
    parser.add_argument("--steady-seconds", type=int, nargs=2, default=(60, 30), metavar=("WARM_UP", "DURATION"), help="of steady")
    parser.add_argument("--live-seconds", type=int, nargs=2, default=(60, 40), metavar=("WARM_UP", "DURATION"), help="of live")
    parser.add_argument("--check-seconds", type=int, default=10, help="the time limit of the oracle for each mix")
    parser.add_argument("--server-cpus", default="0-15", help="shared by the coordinator and the workers")
    parser.add_argument("--simulator-cpus", default="16-19", help="of the lookup simulator")
    parser.add_argument("--client-cpus", default="20-27", help="of bench")
    parser.add_argument("--probe-port", type=int, default=8473, help="the UDP port of the probes")
    parser.add_argument("--generate-options", default="--preset host --seed 7", help="of zaffre generate")
    parser.add_argument("--cluster-options", default="", help="further options of zaffre cluster start")
    parser.add_argument("--bench-options", default="", help="further options of both mixes")
    parser.add_argument("--live-options", default="", help="further options of bench live")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    data_directory, state_directory, output_directory = (options.work_directory / name for name in ("data", "state", "output"))
    if not data_directory.exists():
        run_command(LAUNCHER, "generate", "--output", data_directory, *shlex.split(options.generate_options))
    for directory in (state_directory, output_directory):
        shutil.rmtree(directory, ignore_errors=True)
    start_seconds = time.monotonic()
    run_command(LAUNCHER, "cluster", "start", "--data", data_directory, "--state-dir", state_directory, "--port", 0,
                "--lookup-table", "customer_profile:customer_id", "--server-cpus", options.server_cpus, "--simulator-cpus", options.simulator_cpus,
                *(["--set", "worker.aggregate_cache=off"] if options.design == "plain" else []), *shlex.split(options.cluster_options))
    try:
        nodes = json.loads((state_directory / "cluster.json").read_text())["nodes"]
        url = next(node["http_url"] for node in nodes if node["id"] == "coordinator-0")
        if options.design == "layout":
            run_command(LAUNCHER, "sql", "--url", url, "--file", SCRIPT_DIRECTORY.parent / "layout.sql")
        load_seconds = time.monotonic() - start_seconds
        megabytes = run_command(LAUNCHER, "sql", "--url", url, "--format", "csv", "--execute",
                                "SELECT CAST(sum(byte_count) / 1000000 AS INTEGER) FROM system.tables").split()[-1]
        recorder = Recorder(options, nodes)
        recorder.record_command("idle", 0, ["sleep", 2])
        successes = [run_mix(options, recorder, url, "steady", *options.steady_seconds), run_mix(options, recorder, url, "live", *options.live_seconds)]
    finally:
        run_command(LAUNCHER, "cluster", "stop", "--state-dir", state_directory)
    (options.work_directory / "tables.md").write_text(run_command(sys.executable, SCRIPT_DIRECTORY / "report.py", output_directory))
    print(format_summary(output_directory / "recordings", options.sections))
    print(f"{options.design}: load {load_seconds:.0f} s, {megabytes} MB")
    sys.exit(0 if all(successes) else 1)


if __name__ == "__main__":
    main()
