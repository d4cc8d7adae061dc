"""Joins the summaries of one recording's machines on the reference machine's clock. Times are microseconds."""

import bisect
import collections
import functools
import statistics
from collections.abc import Iterable
from dataclasses import dataclass

from summary import STATES, read_summary

CHANGE_KINDS = ("ingestion", "product change", "correction", "erasure")
QUERY_KINDS = ("D1", "D2", "D3", "D4", "A1", "A2", "A3", "ad hoc", *CHANGE_KINDS)
OUTCOMES = ("COMPLETED", "CLOSED", "REFUSED", "UNSENT", "FAILED", "WRONG")
# The fewest workers whose median is a baseline for the last of them.
MIN_BASELINE_COUNT = 4


def find_quantile(values, fraction):
    values = sorted(values)
    return values[min(len(values) - 1, int(fraction * len(values)))] if values else float("nan")


def find_marks(values):
    """Returns when half, 90% and all of the values had been reached."""
    values = sorted(values)
    return values[(len(values) - 1) // 2], values[(9 * len(values) - 1) // 10], values[-1]


class Machine:
    def __init__(self, path):
        self.summary = summary = read_summary(path)
        self.node = summary["node"]
        self.is_worker = self.node.startswith("worker")
        self.has_clock = bool(summary["clock"]) or self.node == summary["reference"]
        # A window whose best round trip is slow has an uncertain offset.
        best_round_trip = min((sample[0] for sample in summary["clock"]), default=0)
        samples = [sample for sample in summary["clock"] if sample[0] <= 2 * best_round_trip + 200]
        self.clock_error = max((sample[0] for sample in samples), default=0) / 2
        self.clock_times, self.clock_offsets = [sample[1] for sample in samples], [sample[2] for sample in samples]
        for row in (*summary["attempt"], *summary["span"], *summary["second"], *summary["samples"]):
            row["time"] = self.convert_time(row["time"])
            row["node"] = self.node
        self.faults = [(kind, self.convert_time(start), self.convert_time(end)) for kind, start, end in summary.get("faults", [])]
        self.loop_micros = statistics.median(summary["loops"])

    def convert_time(self, time):
        """Interpolates between the offsets, because clocks drift."""
        times, offsets = self.clock_times, self.clock_offsets
        index = bisect.bisect(times, time)
        if index in (0, len(times)):
            return time + (offsets[max(0, index - 1)] if times else 0)
        weight = (time - times[index - 1]) / (times[index] - times[index - 1])
        return time + offsets[index - 1] + weight * (offsets[index] - offsets[index - 1])

    def find_fault(self, start, end):
        return next((kind for kind, first, last in self.faults if first < end and last > start), None)

    def compute_rates(self, start, end):
        """Returns each counter's increase a second. The process's counter begins again at a restart."""
        samples = [sample for sample in self.summary["samples"] if start <= sample["time"] <= end]
        if len(samples) < 2:
            return None
        seconds = (samples[-1]["time"] - samples[0]["time"]) / 1e6
        return {name: sum(max(0, later[name] - earlier[name]) for earlier, later in zip(samples, samples[1:])) / seconds
                for name in samples[0] if name != "node"}


@dataclass
class Launch:
    id: str
    time: float
    query_id: str
    workers: list


@dataclass
class Query:
    """`launch` is the longest of the attempts that ran until shortly before the response, and `rows` has what each of its workers did."""

    id: str
    start: float
    end: float
    spans: dict
    launches: list
    launch: Launch
    root: dict
    rows: list


def get_end(row):
    return row["time"] + row["duration"]


def find_kind(span: dict) -> str | None:
    """Returns the kind of a client's request; None for any other span."""
    if span["detail"] not in OUTCOMES:
        return None
    return span["phase"] if span["phase"] in (*QUERY_KINDS, "E1", "E2") else "ad hoc"


def count_cores(machines: Iterable[Machine]) -> int:
    return len({core for machine in machines for core in machine.summary["cores"]})


class Recording:
    def __init__(self, paths):
        machines = [Machine(path) for path in paths]
        self.machines = {machine.node: machine for machine in machines if machine.has_clock}
        self.workers = [machine for machine in self.machines.values() if machine.is_worker]
        self.worker_count = machines[0].summary["worker_count"]
        self.reference = self.machines[machines[0].summary["reference"]]
        self.median_loop_micros = statistics.median(machine.loop_micros for machine in self.workers)
        self.rows_by_attempt = collections.defaultdict(list)
        self.roots_by_attempt = {}
        self.spans_by_id = collections.defaultdict(dict)
        self.launches_by_query = collections.defaultdict(list)
        for machine in self.machines.values():
            for row in machine.summary["attempt"]:
                if machine.is_worker:
                    self.rows_by_attempt[row["id"]].append(row)
                else:
                    self.roots_by_attempt[row["id"]] = row
            for span in machine.summary["span"]:
                if span["phase"] == "launch":
                    query_id, _, workers = span["detail"].partition(" ")
                    self.launches_by_query[query_id].append(Launch(span["id"], span["time"], query_id, workers.split()))
                else:
                    self.spans_by_id[span["id"]][span["phase"]] = span
        period = self.spans_by_id[""].get("measurement")
        summary = self.reference.summary
        self.start, self.end = (period["time"], get_end(period)) if period else (summary["command_start"], summary["end"])
        self.complete_end = min((machine.convert_time(machine.summary["truncation"]) for machine in self.machines.values()
                                 if "truncation" in machine.summary), default=float("inf"))

    def list_requests(self, kind):
        """Returns the client's span and the response time of each measured request. That of an analyst ends with the first page."""
        requests = []
        for span in self.reference.summary["span"]:
            if find_kind(span) == kind and self.start <= span["time"] < self.end:
                response = self.spans_by_id[span["id"]].get("first page") if kind[0] == "A" else span
                if span["detail"] not in ("COMPLETED", "CLOSED"):
                    requests.append((span, float("inf")))
                elif response:
                    requests.append((span, response["duration"]))
        return requests

    def find_query(self, span, duration):
        """Returns the timeline of an answered request; None if a part of it was not recorded."""
        start, end, spans = span["time"], span["time"] + duration, self.spans_by_id[span["id"]]
        launches = [launch for launch in self.launches_by_query.get(span["id"], ())
                    if launch.time < end and launch.id in self.roots_by_attempt and self.rows_by_attempt.get(launch.id)]
        if not (span["id"] and launches and "planning" in spans and end < self.complete_end):
            return None
        ends = {launch.id: min(end, get_end(self.roots_by_attempt[launch.id])) for launch in launches}
        final_launches = [launch for launch in launches if ends[launch.id] >= max(ends.values()) - duration / 4]
        launch = max(final_launches, key=lambda launch: ends[launch.id] - launch.time)
        return Query(span["id"], start, end, spans, launches, launch, self.roots_by_attempt[launch.id], self.rows_by_attempt[launch.id])

    def create_internal_query(self, launch):
        """Returns the timeline of an attempt that has no client, such as a unit of a load."""
        rows = self.rows_by_attempt[launch.id]
        return Query("", launch.time, max(map(get_end, rows)), {}, [launch], launch, self.roots_by_attempt.get(launch.id), rows)

    def compute_cpu_time(self, query):
        """Returns the time that the query's CPU before its response needs with the kernel's, if its workers share it evenly."""
        def count_cpu(row):
            return row["cpu_total"] * min(1, max(0, query.end - row["time"]) / max(1, row["duration"]))

        rows = [row for launch in query.launches for row in self.rows_by_attempt[launch.id]]
        core_count = count_cores(self.machines[row["node"]] for row in rows)
        return (sum(map(count_cpu, rows)) / core_count + count_cpu(query.root)) * self.compute_kernel_factor()

    @functools.cache
    def compute_kernel_factor(self) -> float:
        """Returns the busy time of the workers' cores over their user time."""
        rates = [rate for machine in self.workers if (rate := machine.compute_rates(self.start, self.end))]
        return 1 + sum(rate["kernel"] for rate in rates) / max(1, sum(rate["user"] for rate in rates))

    def explain_last_worker(self, query):
        """Returns the worker that delayed the attempt the most, and the state in which it lost the most against the median worker."""
        launch, rows_by_node = query.launch, {row["node"]: row for row in query.rows}
        half_end = find_marks(map(get_end, query.rows))[0]
        for node in launch.workers:
            row, machine = rows_by_node.get(node), self.machines.get(node)
            fault = machine and machine.find_fault(launch.time, min(query.end, get_end(row)) if row else query.end)
            if fault and (row is None or get_end(row) >= half_end):
                return node, f"fault: {fault}"
        # A worker that waits for other workers' rows is not the cause.
        last = max(query.rows, key=lambda row: get_end(row) - row["children"])

        def list_times(row):
            return {state: row[state] for state in STATES if state != "children"} | {"start": row["time"] - launch.time}

        baselines = [list_times(row) for row in query.rows] if len(query.rows) >= MIN_BASELINE_COUNT else []
        excess = {state: time - (statistics.median(times[state] for times in baselines) if baselines else 0)
                  for state, time in list_times(last).items()}
        excess["slow_core"] = last["cpu"] * max(0, 1 - self.median_loop_micros / self.machines[last["node"]].loop_micros)
        excess["cpu"] -= excess["slow_core"]
        state = max(excess, key=excess.get)
        parent = rows_by_node.get(last["parent"])
        if state == "start" and parent and 2 * (parent["time"] - launch.time) > last["time"] - launch.time:
            last = parent
        reasons = {"cpu": "more work", "slow_core": "slower machine: slow core", "preempted": "slower machine: core taken",
                   "pause": "slower machine: JVM pause", "start": "waiting: start in transit"}
        return last["node"], reasons.get(state, f"waiting: {state}")

    @functools.cache
    def find_echo_micros(self, worker_count, fraction):
        """Returns a quantile of the echoes whose number of workers is nearest to worker_count. A lost echo is infinite."""
        echoes = self.machines["coordinator-0"].summary.get("echoes", [])
        nearest = min({count for count, _ in echoes}, key=lambda count: max(count / worker_count, worker_count / count), default=None)
        return find_quantile((float("inf") if micros is None else micros for count, micros in echoes if count == nearest), fraction)

    def find_round_trip(self, role, name):
        return find_quantile((micros for node, machine in self.machines.items() if node.startswith(role)
                              for micros in machine.summary.get(name, [])), 0.5)
