#!/usr/bin/env python3
"""Runs `bench steady` on a running local cluster, and prints where its dashboard queries wait.

Usage: dashboard-latency.py STATE_DIRECTORY WARM_UP_SECONDS DURATION_SECONDS [bench steady options...]
The pauses are reported if the cluster was started with ZAFFRE_JAVA_OPTIONS=-Xlog:safepoint:file=safepoints-%p.log.
With TIMELINE=N, it records the measured period with Flight Recorder, and prints the critical paths and those of the N slowest bursts.
ZAFFRE names another build's launcher.
"""

import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

REPORTED_THREAD_POOL_COUNT = 9
PAUSE_PATTERN = re.compile(r"Total: (\d+) ns")
DASHBOARD_PATTERN = re.compile(r"queued_ms=(\S+) planning_ms=(\S+) elapsed_ms=(\S+) .*(?:margin|LIMIT 100?\b|c\.loyalty_tier, count)")


def read_thread_times(nodes):
    """Returns the pool, the CPU nanoseconds and the nanoseconds in the run queue of each thread."""
    times_by_thread = {}
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                pool = node["id"][0] + ":" + re.sub(r"[-#\d]+$", "", (task / "comm").read_text().strip())
                times_by_thread[task.name] = (pool, *map(int, (task / "schedstat").read_text().split()[:2]))
            except OSError:
                pass  # The thread has ended.
    return times_by_thread


def read_logs(state_directory):
    return {path: path.read_text(errors="replace") for path in state_directory.rglob("*.log") if path.name != "catalog.log"}


def format_quantiles(values):
    values = sorted(values)
    return "/".join(f"{values[int(fraction * (len(values) - 1))]:.1f}" for fraction in (0.5, 0.9, 0.99, 1))


def print_thread_times(first_times, last_times, duration):
    cores_by_pool = collections.defaultdict(lambda: [0, 0])
    for thread, (pool, *nanos) in last_times.items():
        for index, start_nanos in enumerate(first_times.get(thread, (pool, 0, 0))[1:]):
            cores_by_pool[pool][index] += (nanos[index] - start_nanos) / 1e9 / duration
    pools = sorted(cores_by_pool.items(), key=lambda entry: -entry[1][0])[:REPORTED_THREAD_POOL_COUNT]
    print("Threads running/runnable:", *(f"{pool} {running:.2f}/{runnable:.2f}" for pool, (running, runnable) in pools))


def print_log_statistics(first_logs, last_logs):
    for path, text in sorted(last_logs.items()):
        new_text = text[len(first_logs.get(path, "")) :]
        if pauses := [int(nanos) / 1e6 for nanos in PAUSE_PATTERN.findall(new_text)]:
            print(f"{len(pauses)} pauses in {path.stem}, ms: {format_quantiles(pauses)}")
        if queries := DASHBOARD_PATTERN.findall(new_text):
            columns = zip(("queued", "planning", "elapsed"), zip(*queries))
            print("p50/p90/p99/max, ms:", *(f"{name} {format_quantiles(map(float, values))}" for name, values in columns))


def start_recordings(pids_by_name, directory, delay, duration):
    events = ("jdk.SafepointBegin", "jdk.ExecuteVMOperation", "zaffre.Span", "zaffre.Slice")
    for name, pid in pids_by_name.items():
        options = ["settings=none", f"delay={delay}s", f"duration={duration}s", f"filename={directory}/{name}.jfr"]
        subprocess.run([find_java_tool("jcmd", pid), str(pid), "JFR.start", *options, *(f"+{event}#enabled=true" for event in events)],
                       stdout=subprocess.DEVNULL, check=True)


def find_java_tool(name, pid):
    """Returns the tool `name` of the JDK that runs the process `pid`."""
    return Path(f"/proc/{pid}/exe").resolve().with_name(name)


def main():
    state_directory, warm_up, duration = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
    nodes = json.loads((state_directory / "cluster.json").read_text())["nodes"]
    launcher = os.environ.get("ZAFFRE", Path(__file__).parent.parent / "bin/zaffre")
    command = [launcher, "bench", "steady", "--state-dir", state_directory, f"--warm-up={warm_up}s", f"--duration={duration}s"]
    bench = subprocess.Popen([*command, *sys.argv[4:]], stdout=subprocess.PIPE, text=True)
    measurement_start = time.monotonic() + warm_up + 2
    recordings = tempfile.TemporaryDirectory()
    if "TIMELINE" in os.environ:
        time.sleep(2)
        pids_by_name = {node["id"]: node["pid"] for node in nodes if node["id"][0] in "cw"} | {"client": bench.pid}
        start_recordings(pids_by_name, recordings.name, max(1, warm_up - 4), duration - 2)
    time.sleep(max(0, measurement_start - time.monotonic()))
    first_times, first_logs = read_thread_times(nodes), read_logs(state_directory)
    time.sleep(duration)
    print_thread_times(first_times, read_thread_times(nodes), duration)
    print_log_statistics(first_logs, read_logs(state_directory))
    for line in bench.communicate()[0].splitlines():
        if re.match(r"(dashboard|analyst).* / |D\d |Dashboard p99|Answers|Error", line):
            print(" ".join(line.split()))
    if "TIMELINE" in os.environ:
        sys.stdout.flush()
        program = Path(__file__).parent / "QueryTimeline.java"
        subprocess.run([find_java_tool("java", nodes[0]["pid"]), program, os.environ["TIMELINE"], *Path(recordings.name).glob("*.jfr")], check=True)
    sys.exit(bench.returncode)


if __name__ == "__main__":
    main()
