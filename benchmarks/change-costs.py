#!/usr/bin/env python3
"""Measures what corrections, erasures and product changes cost under a layout, and what D1 and D2 cost before and after them.

For each action it prints the elapsed time, the CPU time of all nodes without their JIT compilers, and the rows that the workers
scanned. It fails if D1, D2 or a view differs with `use_materialized_views = off`. Run it with two values of --daily-rows to see how
each cost grows with the table.
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
DAY_COUNT_OF_DATASET = 730
LAST_DATE = "DATE '2026-12-31'"
QUERY_REPEAT_COUNT = 20
# As at full size, one change has a thousandth of the products.
CHANGED_PRODUCT_DIVISOR = 1_000


class Cluster:
    """The running cluster of state_directory."""

    def __init__(self, state_directory: Path) -> None:
        self.nodes = json.loads((state_directory / "cluster.json").read_text())["nodes"]
        self.url = next(node["http_url"] for node in self.nodes if node["role"] == "coordinator")

    def send_request(self, method: str, path: str, body: dict[str, Any] | None = None) -> Any:
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), method=method)
        with urllib.request.urlopen(request) as response:
            return json.loads(response.read() or "null")

    def run_sql(self, sql: str, uses_views: bool = True) -> list[list[Any]]:
        settings = {"use_materialized_views": "on" if uses_views else "off"}
        path = "/v1/queries/" + self.send_request("POST", "/v1/queries", {"sql": sql, "settings": settings})["query_id"]
        while (status := self.send_request("GET", path))["state"] != "SPOOLED":
            if status["error"]:
                raise RuntimeError(f"{sql[:200]}: {status['error']}")
            time.sleep(0.01)
        rows = self.send_request("GET", f"{path}/rows?limit=20000")["rows"]
        self.send_request("DELETE", path)
        return rows

    def read_cpu_seconds(self) -> float:
        """Subtracts the compiler threads from the whole processes, whose other threads may have ended."""
        def read_ticks(directory: Path) -> int:
            return sum(map(int, (directory / "stat").read_text().rpartition(")")[2].split()[11:13]))

        tick_count = 0
        for node in self.nodes:
            process = Path(f"/proc/{node['pid']}")
            tick_count += read_ticks(process)
            for thread in (process / "task").iterdir():
                try:
                    tick_count -= read_ticks(thread) if "Compiler" in (thread / "comm").read_text() else 0
                except OSError:  # The thread has ended.
                    continue
        return tick_count / os.sysconf("SC_CLK_TCK")

    def read_scanned_rows(self) -> float:
        row_count = 0.0
        for node in self.nodes:
            with urllib.request.urlopen(node["http_url"] + "/metrics") as response:
                row_count += sum(map(float, re.findall(r"^zaffre_scanned_rows_total (\S+)", response.read().decode(), re.MULTILINE)))
        return row_count

    def measure_action(self, label: str, run_action: Callable[[], object], repeat_count: int = 1) -> None:
        row_count, cpu_seconds, start = self.read_scanned_rows(), self.read_cpu_seconds(), time.monotonic()
        for _ in range(repeat_count):
            run_action()
        elapsed, cpu_seconds = time.monotonic() - start, self.read_cpu_seconds() - cpu_seconds
        print(f"{label:<24} {elapsed / repeat_count:7.3f} s {cpu_seconds / repeat_count:8.3f} CPU s"
              f" {(self.read_scanned_rows() - row_count) / repeat_count / 1e6:8.2f}M rows", flush=True)

    def measure_sql(self, label: str, sql: str) -> None:
        self.measure_action(label, lambda: self.run_sql(sql))


def read_statements(path: Path) -> list[str]:
    return [statement.strip() for statement in re.sub(r"--.*", "", path.read_text()).split(";") if statement.strip()]


def read_dashboards() -> dict[str, str]:
    templates = read_statements(SCRIPT_DIRECTORY / "queries" / "retail.sql")
    return {name: template.format(start=f"{LAST_DATE} - 3", end=LAST_DATE, region=2, category=7)
            for name, template in zip(("D1", "D2"), templates)}


def measure_dashboards(cluster: Cluster) -> None:
    for name, sql in read_dashboards().items():
        for _ in range(QUERY_REPEAT_COUNT):
            cluster.run_sql(sql)
        cluster.measure_action(name, lambda: cluster.run_sql(sql), QUERY_REPEAT_COUNT)


def measure_fact_changes(cluster: Cluster, generator: random.Random) -> None:
    sale_ids = [row[0] for row in cluster.run_sql(
        f"SELECT sale_id FROM sales WHERE sale_date = {LAST_DATE} - 1 AND sale_id % 997 = 0 ORDER BY 1")]
    # Their sales are in few files, as those of most customers are at full size.
    customer_ids = [row[0] for row in cluster.run_sql(
        "SELECT customer_id FROM sales GROUP BY 1 HAVING count(*) = 3 ORDER BY 1 LIMIT 1000")]
    for sale_count in (1, 1, 1, 100):
        id_list = ", ".join(map(str, generator.sample(sale_ids, sale_count)))
        cluster.measure_sql(f"correct {sale_count} of a date",
                            f"UPDATE sales SET amount = amount + 1 WHERE sale_date = {LAST_DATE} - 1 AND sale_id IN ({id_list})")
    for customer_id in generator.sample(customer_ids, 2):
        cluster.measure_sql("erase a customer", f"DELETE FROM sales WHERE customer_id = {customer_id}")


def measure_product_changes(cluster: Cluster) -> None:
    def select_products(remainder: int) -> str:
        return f"abs(product_id) % {CHANGED_PRODUCT_DIVISOR - 3} = {remainder}"

    cluster.measure_sql("rename products", f"UPDATE product SET product_name = 'renamed' WHERE {select_products(0)}")
    cluster.measure_sql("insert a product",
                        "INSERT INTO product VALUES (-5, 'new', 'new', 'brand_1', 'category_1', 'subcategory_1', 'new', 1)")
    for remainder in (1, 2):
        cluster.measure_sql("change products",
                            "UPDATE product SET unit_cost = unit_cost + 1, category = CASE WHEN abs(product_id) % 10 = 1"
                            f" THEN 'category_7' ELSE category END WHERE {select_products(remainder)}")


def check_answers(cluster: Cluster, view_names: list[str]) -> None:
    queries = [*read_dashboards().values(), *(f"SELECT count(*), sum(revenue) FROM {name} WHERE revenue > 10" for name in view_names)]
    for sql in queries:
        if cluster.run_sql(sql) != cluster.run_sql(sql, uses_views=False):
            raise SystemExit(f"The result differs without views: {sql}")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="gets the dataset, which later runs reuse, and the cluster's state")
    parser.add_argument("--zaffre", default=SCRIPT_DIRECTORY.parent / "bin" / "zaffre")
    parser.add_argument("--layout", type=Path, default=SCRIPT_DIRECTORY / "layout.sql")
    parser.add_argument("--daily-rows", type=int, default=4_000_000)
    parser.add_argument("--days", type=int, default=2)
    parser.add_argument("--products", type=int, default=200_000)
    parser.add_argument("--customers", type=int, default=2_000_000)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=["worker.aggregate_cache=off"], metavar="KEY=VALUE")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    data_directory, state_directory = options.directory / "data", options.directory / "state"

    def run_zaffre(*arguments: object) -> None:
        subprocess.run([options.zaffre, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    if not data_directory.exists():
        run_zaffre("generate", "--output", data_directory, "--tables", "product,store,sales", "--seed", options.seed,
                   "--sales-rows", options.daily_rows * DAY_COUNT_OF_DATASET, "--last-days", options.days,
                   "--product-rows", options.products, "--customer-rows", options.customers)
    run_zaffre("cluster", "start", "--data", data_directory, "--state-dir", state_directory, "--port", 0, "--workers", options.workers,
               "--replicas", 1, *(f"--set={setting}" for setting in options.set))
    try:
        cluster = Cluster(state_directory)
        table_layout, *views = read_statements(options.layout)
        cluster.measure_sql("arrange sales", table_layout)
        cluster.measure_action("create the views", lambda: [cluster.run_sql(view) for view in views])
        measure_dashboards(cluster)
        measure_fact_changes(cluster, random.Random(options.seed))
        measure_product_changes(cluster)
        measure_dashboards(cluster)
        cluster.measure_sql("move 1% of the products", "UPDATE product SET category = 'category_' || abs(product_id) % 40"
                                                       " WHERE abs(product_id) % 101 = 0")
        measure_dashboards(cluster)
        check_answers(cluster, [view.split()[3] for view in views])
    finally:
        run_zaffre("cluster", "stop", "--state-dir", state_directory)
    shutil.rmtree(state_directory)


if __name__ == "__main__":
    main()
