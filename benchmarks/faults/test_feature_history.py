"""Usage: python3 -m unittest discover benchmarks/faults"""
import unittest
from typing import Any

from feature_history import Event, list_violations


def create_event(event_type: str, start: float, end: float, **fields: Any) -> Event:
    return {"type": event_type, "name": "transfers", "node": "coordinator-0", "start": start, "end": end, **fields}


def create_fault(start: float, end: float, node: str, permits_errors: bool = False) -> Event:
    return create_event("fault", start, end, nodes=[node], permits_errors=permits_errors)


class FeatureHistoryTest(unittest.TestCase):
    def assert_violations(self, expected: list[str], *events: Event) -> None:
        self.assertEqual(expected, [description.split(":")[0] for description, _ in list_violations(list(events))])

    def test_a_conflict_needs_a_writer_that_may_have_committed_meanwhile(self) -> None:
        conflict = create_event("transaction", 20, 22, outcome="aborted", error="WRITE_CONFLICT")
        fault = create_fault(0, 30, "worker-0")
        for other in [
            create_event("transaction", 19, 21, outcome="committed"),
            create_event("transaction", 9, 10, outcome="unknown", error="COMMIT_UNKNOWN"),
            create_event("attempt", 19, 21, name="layouts"),
        ]:
            self.assert_violations([], conflict, other, fault)
        for other in [
            create_event("transaction", 18, 19, outcome="committed"),
            create_event("transaction", 19, 21, outcome="aborted"),
            create_event("transaction", 19, 21, outcome="aborted", error="CONNECTION_FAILED"),
            create_event("transaction", 19, 21, outcome="committed", name="inserts"),
            create_event("transaction", 1, 2, outcome="unknown", error="COMMIT_UNKNOWN"),
        ]:
            self.assert_violations(["UNEXPECTED_ERROR"], conflict, other, fault)

    def test_a_write_resumes_within_fifteen_seconds_of_a_fault(self) -> None:
        fault = create_fault(5, 40, "coordinator-1")
        self.assert_violations([], fault, create_event("attempt", 0, 20))
        self.assert_violations(["STALL"], fault, create_event("attempt", 0, 21))
        self.assert_violations(["STALL"], fault, create_event("attempt", 20, 21, first_start=0))
        self.assert_violations([], fault, create_event("attempt", 40, 41, first_start=0, tried_nodes=["coordinator-1"]))

    def test_a_query_waits_at_most_thirty_seconds_in_an_outage(self) -> None:
        outage = create_fault(0, 50, "worker-0", permits_errors=True)
        self.assert_violations([], outage, create_event("check", 1, 31, error="WORKER_LOST"))
        self.assert_violations(["HANG"], outage, create_event("check", 1, 32, error="WORKER_LOST"))
