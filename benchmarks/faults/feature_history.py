#!/usr/bin/env python3
"""Checks the history of features.py. Usage: feature_history.py HISTORY_FILE

An event has a `type`, a `name`, `start` and `end` in seconds, and an `error` code if it failed.

- `version`: a register `name` gets `value`. It may be visible from `start` on, and must be from `end` on.
- `read`: a query of that register has returned `value`.
- `transaction`: its `id` has the `outcome` committed, aborted or unknown.
- `snapshot`: one statement has seen the transactions `ids`, and `anomaly_count` balances that contradict them.
- `check`: a client has compared a result itself; `violation` describes a difference.
- `attempt`: a write without any other record. A repeated one has its `first_start` and its `tried_nodes`.
- `fault`: `nodes` are affected. Without `permits_errors`, every read on another node must succeed.
"""
import bisect
import collections
import itertools
import json
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Event = dict[str, Any]
MAX_REQUEST_SECONDS = 55
MAX_OUTAGE_WAIT_SECONDS = 30
RESUMPTION_SECONDS = 15
RECOVERY_SECONDS = 5
WRITE_TYPES = ("transaction", "attempt")
UNKNOWN_OUTCOME_ERRORS = {"COMMIT_UNKNOWN", "CONNECTION_FAILED", "CLIENT_TIMEOUT"}
FAULT_ERRORS = {
    "BUSY", "CONNECTION_FAILED", "WORKER_LOST", "DATA_UNAVAILABLE", "LOOKUP_FAILED", "DISK_FULL", "COMMIT_UNKNOWN",
    "QUERY_NOT_FOUND",
}


def select_events(events: list[Event], event_type: str) -> list[Event]:
    return [event for event in events if event["type"] == event_type and "error" not in event]


def check_registers(events: list[Event]) -> Iterator[tuple[str, Event]]:
    versions_by_name = collections.defaultdict(list)
    for version in sorted(select_events(events, "version"), key=lambda event: event["start"]):
        versions_by_name[version["name"]].append(version)
    for read in select_events(events, "read"):
        versions = versions_by_name[read["name"]]
        first_index = max(0, bisect.bisect(versions, read["start"], key=lambda event: event["end"]) - 1)
        end_index = bisect.bisect(versions, read["end"], key=lambda event: event["start"])
        expected_values = [version["value"] for version in versions[first_index:end_index]]
        if read["value"] not in expected_values:
            yield f"STALE_OR_WRONG: expected one of {expected_values[:5]}", read


def check_transactions(events: list[Event]) -> Iterator[tuple[str, Event]]:
    transactions = [event for event in events if event["type"] == "transaction"]
    for snapshot in select_events(events, "snapshot"):
        own = [event for event in transactions if event["name"] == snapshot["name"]]
        required_ids = {event["id"] for event in own if event["outcome"] == "committed" and event["end"] < snapshot["start"]}
        allowed_ids = {event["id"] for event in own if event["outcome"] != "aborted" and event["start"] < snapshot["end"]}
        ids = set(snapshot["ids"])
        if required_ids - ids:
            yield f"LOST: {sorted(required_ids - ids)[:5]}", snapshot
        if ids - allowed_ids:
            yield f"UNCOMMITTED: {sorted(ids - allowed_ids)[:5]}", snapshot
        if len(ids) < len(snapshot["ids"]) or snapshot["anomaly_count"]:
            yield "NOT_ATOMIC", snapshot


def compute_overlap(event: Event, start: float, end: float) -> float:
    return max(0, min(event["end"], end) - max(event["start"], start))


def compute_stall(write: Event, faults: list[Event]) -> float:
    """Each fault restarts the limit. The time of an outage, or of a fault of a coordinator that `write` has tried, does not count."""
    start, nodes = write.get("first_start", write["start"]), set(write.get("tried_nodes", [write["node"]]))
    boundaries = sorted([start, write["end"], *(fault["start"] for fault in faults if start < fault["start"] < write["end"])])
    outages = [fault for fault in faults if fault["permits_errors"] or nodes & set(fault["nodes"])]
    return max(
        last - first - sum(compute_overlap(fault, first, last) for fault in outages) for first, last in itertools.pairwise(boundaries)
    )


def check_times(events: list[Event]) -> Iterator[tuple[str, Event]]:
    faults = select_events(events, "fault")
    for event in events:
        if event["type"] in ("fault", "version"):
            continue
        is_long_in_outage = any(
            fault["permits_errors"] and event.get("node") not in fault["nodes"]
            and compute_overlap(fault, event["start"], event["end"]) > MAX_OUTAGE_WAIT_SECONDS
            for fault in faults
        )
        if is_long_in_outage or event["end"] - event["start"] > MAX_REQUEST_SECONDS:
            yield "HANG", event
        elif event["type"] in WRITE_TYPES and (stall := compute_stall(event, faults)) > RESUMPTION_SECONDS:
            yield f"STALL: {stall:.1f} s", event


def may_commit_during(other: Event, write: Event) -> bool:
    """A write with an unknown outcome may commit until changes have resumed."""
    if other.get("error") in UNKNOWN_OUTCOME_ERRORS and other.get("outcome") != "aborted":
        return other["start"] < write["end"] and write["start"] < other["end"] + RESUMPTION_SECONDS
    has_committed = "error" not in other and other.get("outcome") != "aborted"
    return has_committed and other["start"] < write["end"] and write["start"] < other["end"]


def has_conflicting_writer(write: Event, events: list[Event]) -> bool:
    """Each workload has its own tables, but `layouts` rewrites those of the others."""
    return any(
        other["type"] in WRITE_TYPES
        and (other["name"] == write["name"] or "layouts" in (other["name"], write["name"]))
        and may_commit_during(other, write)
        for other in events
    )


def check_errors(events: list[Event]) -> Iterator[tuple[str, Event]]:
    faults = select_events(events, "fault")
    for event in events:
        if "violation" in event:
            yield "WRONG_RESULT", event
        if "error" not in event:
            continue
        if event["error"] == "WRITE_CONFLICT" and event["type"] in WRITE_TYPES and has_conflicting_writer(event, events):
            continue
        is_permitted = event["error"] in FAULT_ERRORS and any(
            fault["start"] < event["end"] and event["start"] < fault["end"] + RECOVERY_SECONDS
            and (fault["permits_errors"] or event["node"] in fault["nodes"] or event["type"] in WRITE_TYPES)
            for fault in faults
        )
        if not is_permitted:
            yield "UNEXPECTED_ERROR", event


def list_violations(events: list[Event]) -> list[tuple[str, Event]]:
    return [*check_registers(events), *check_transactions(events), *check_errors(events), *check_times(events)]


def report_history(path: Path) -> int:
    """Prints the counts and the violations, and returns the exit code."""
    events = [json.loads(line) for line in path.read_text().splitlines()]
    counts: dict[str, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for event in events:
        counts[event["name"].split("/")[0] + " " + event["type"]][event.get("error") or event.get("outcome", "ok")] += 1
    for name, counter in sorted(counts.items()):
        print(name, dict(counter))
    violations = list_violations(events)
    printed_counts: collections.Counter[str] = collections.Counter()
    for description, event in violations:
        kind = f"{description.split(':')[0]} {event.get('error') or event['name'].split('/')[0]}"
        printed_counts[kind] += 1
        if printed_counts[kind] <= 3:
            print("VIOLATION", description, {key: value for key, value in event.items() if key != "ids"})
    print(f"Events: {len(events)}, violations: {len(violations)} {dict(printed_counts)}")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(report_history(Path(sys.argv[1])) if len(sys.argv) == 2 else __doc__)
