"""The query instances of the comparison with tuned DuckDB, and the interface of its engines."""
import random
from dataclasses import dataclass
from typing import Protocol

import pyarrow
from datasets import read_templates

DASHBOARD_NAMES = ("D1", "D2", "D3", "D4")
QUERY_NAMES = (*DASHBOARD_NAMES, "A1", "A2", "A3")
TEMPLATES = read_templates("retail.sql")

# A dashboard's rows, or an analyst's Arrow table.
Result = list | pyarrow.Table


@dataclass(frozen=True)
class Query:
    """`sql` is the workload's text. `parameters` are its placeholders' values, for an engine that rewrites the text."""

    name: str
    sql: str
    parameters: dict[str, object]


class Client(Protocol):
    def run_query(self, query: Query) -> Result: ...

    def release_result(self) -> None:
        """Frees the last result. It is outside a query's latency, and inside a closed loop's throughput."""

    def close(self) -> None: ...


class Engine(Protocol):
    # The thread counts to try for a query alone; the best counts.
    thread_counts: tuple[int, ...]
    # The client processes of the closed loop.
    client_count: int
    # The processes that serve the clients. An embedded engine has none.
    server_process_ids: list[int]

    def create_client(self) -> Client: ...

    def set_thread_count(self, thread_count: int) -> None: ...


def draw_queries(names: tuple[str, ...], count: int, seed: str) -> list[Query]:
    """Returns `count` instances, each of a uniformly random one of `names`."""
    generator = random.Random(seed)
    templates = (TEMPLATES[generator.choice(names)] for _ in range(count))
    instances = ((template, template.draw_parameters(generator)) for template in templates)
    return [Query(template.name, template.sql.format(**parameters), parameters) for template, parameters in instances]
