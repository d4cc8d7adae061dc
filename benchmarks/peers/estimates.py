#!/usr/bin/env python3
"""Compares the planner's row estimates with the rows that EXPLAIN ANALYZE counts, for a directory of .sql files on a running cluster."""
import argparse
import math
import re
import statistics
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

from zaffre_engine import ZaffreClient

# A fragment that reads an exchange. One that merges groups is estimated by its groups, and any other by the rows that it receives.
FRAGMENT_PATTERN = re.compile(
    r"Fragment (\d+) \w+ estimated_input_rows=(\d+)\n *RemoteSource.*\n *rows=(\d+).*(?:\n *Aggregate keys.*\n *rows=(\d+))?")

# Smaller row counts lead to the same plan.
MIN_ROW_COUNT = 100


class Estimate(NamedTuple):
    fragment_name: str
    estimated_row_count: int
    actual_row_count: int

    def get_ratio(self) -> float:
        return max(self.estimated_row_count, MIN_ROW_COUNT) / max(self.actual_row_count, MIN_ROW_COUNT)


def parse_estimates(query_name: str, plan: str) -> Iterator[Estimate]:
    for fragment_id, estimated_rows, received_rows, groups in FRAGMENT_PATTERN.findall(plan):
        yield Estimate(f"{query_name} fragment {fragment_id}", int(estimated_rows), int(groups or received_rows))


def print_summary(estimates: list[Estimate], worst_count: int) -> None:
    estimates = sorted(estimates, key=Estimate.get_ratio)
    for estimate in estimates[:worst_count] + estimates[len(estimates) - worst_count:]:
        print(f"{estimate.fragment_name}: estimated {estimate.estimated_row_count}, actual {estimate.actual_row_count}")
    ratios = [estimate.get_ratio() for estimate in estimates]
    for factor in (10, 100):
        print(f"over {factor} times too low: {sum(ratio < 1 / factor for ratio in ratios)}, too high: {sum(ratio > factor for ratio in ratios)}")
    mean_error = math.exp(statistics.mean(abs(math.log(ratio)) for ratio in ratios))
    print(f"{len(ratios)} estimates, geometric mean error factor {mean_error:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("query_directory", type=Path)
    parser.add_argument("--worst-count", type=int, default=10, help="prints this many of the lowest and of the highest estimates")
    arguments = parser.parse_args()
    estimates: list[Estimate] = []
    with closing(ZaffreClient(arguments.url)) as client:
        for path in sorted(arguments.query_directory.glob("*.sql")):
            lines = client.fetch_table("EXPLAIN ANALYZE " + path.read_text()).column(0).to_pylist()
            estimates.extend(parse_estimates(path.stem, "\n".join(lines)))
    print_summary(estimates, arguments.worst_count)


if __name__ == "__main__":
    main()
