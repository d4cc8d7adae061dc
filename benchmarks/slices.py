#!/usr/bin/env python3
"""Measures each query's warm worker CPU on slices of the 60 TB dataset, and multiplies it to the core ratio of `steady`.

A slice has all sales of a few stores, of one hash bucket or of one category, for 2 to 30 days, and the whole dimensions. One worker
loads one slice at a time, with the part of the layout that its queries use. Each query runs over one day and over all days of the
slice; the line through those two figures gives its cost for its real days. The first page and the row count of each query are
checked against DuckDB. Requires duckdb, 14 GB of disk and 14 GB of memory; 200M customers need 12 GB more memory.

The slice `plain` is one worker's share of a table without the layout, and runs all queries. With `--set storage.column_cache=off`, the
bytes read are those that a worker without any cache would read from its disks.
"""

import argparse
import dataclasses
import datetime
import json
import re
import shutil
import statistics
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import duckdb

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
LAST_DATE = datetime.date(2026, 12, 31)
DAILY_ROW_COUNT = 2_400_000_000
BUCKET_COUNT = 300
CORE_COUNT = 4_800
PAGE_ROW_COUNT = 1_000
# The 10th to the 90th percentile of the stores that dashboards draw.
STORE_RANKS = (0, 12, 67, 213, 603)
DIMENSIONS = ("product", "store", "customer_profile")

# Queries in each second of `steady`. A tenth of the analysts add LIKE to A1 or A3; cancelled queries count in full.
RATES = {"D1": 20, "D2": 20, "D3": 20, "D4": 20, "A1": 2.85, "A1 LIKE": 0.475, "A2": 2.85, "A3": 3.325}
# The mean of a dashboard's 1 to 7 days is 4.
DAY_COUNTS = {"D1": 4, "D2": 4, "D3": 7, "D4": 1, "A1": 90, "A1 LIKE": 90, "A2": 30, "A3": 8}


@dataclasses.dataclass(frozen=True)
class Slice:
    """`layout_name` is the table or view whose statement of the layout applies, if any."""

    generator_options: str
    day_count: int
    layout_name: str | None
    query_names: tuple[str, ...]


SLICES = {
    "store": Slice(f"--slice store:{','.join(map(str, STORE_RANKS))}", 2, "sales", ("D3", "D4", "A3")),
    "product": Slice(f"--slice product:150/{BUCKET_COUNT}", 10, "sales_by_product", ("A1", "A1 LIKE")),
    "customer": Slice(f"--slice customer:150/{BUCKET_COUNT}", 30, "sales_by_customer", ("A2",)),
    # These are the rows that D2 reads while the view is in the order of the categories.
    "category": Slice("--slice category:0", 2, "sales_by_date_product", ("D2",)),
    # 1/1,200 of the sales has all 320 groups of a day.
    "sample": Slice("--sales-rows 1460000000", 4, "sales_by_region_category", ("D1",)),
    "plain": Slice(f"--shard 0/{BUCKET_COUNT}", 8, None, tuple(RATES)),
}


class Cluster:
    def __init__(self, options):
        self.options = options
        self.state_directory = options.directory / "state"
        self.url = f"http://127.0.0.1:{options.port}"

    def run_command(self, *arguments):
        return subprocess.run([self.options.zaffre, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout

    def generate_tables(self, output_directory, table_names, *arguments):
        self.run_command("generate", "--preset", "full", "--customer-rows", self.options.customer_rows,
                         "--tables", ",".join(table_names), "--output", output_directory, *arguments)

    def send_request(self, method, path, body=None):
        request = urllib.request.Request(self.url + path, body and json.dumps(body).encode(), method=method)
        with urllib.request.urlopen(request) as response:
            return json.loads(response.read() or "null")

    def run_query(self, sql):
        """Returns the first page and the row count, once the workers have produced all rows."""
        path = "/v1/queries/" + self.send_request("POST", "/v1/queries", {"sql": sql})["query_id"]
        while (status := self.send_request("GET", path))["state"] != "SPOOLED":
            if status["error"]:
                raise RuntimeError(f"{sql}: {status['error']}")
            time.sleep(0.005)
        rows = self.send_request("GET", f"{path}/rows?limit={PAGE_ROW_COUNT}")["rows"]
        self.send_request("DELETE", path)
        return rows, status["row_count"]

    def read_usage(self):
        """Returns the worker's CPU seconds without its JIT compiler, and the bytes that it has sent and read from files."""
        nodes = json.loads((self.state_directory / "cluster.json").read_text())["nodes"]
        worker = next(node for node in nodes if node["role"] == "worker")
        nanoseconds = 0
        for thread in Path(f"/proc/{worker['pid']}/task").iterdir():
            try:
                if "Compiler" not in (thread / "comm").read_text():
                    nanoseconds += int((thread / "schedstat").read_text().split()[0])
            except OSError:  # The thread has ended.
                continue
        with urllib.request.urlopen(worker["http_url"] + "/metrics") as response:
            metrics = dict(re.findall(r"^zaffre_transport_(\w+)_bytes_total (\S+)", response.read().decode(), re.MULTILINE))
        read_byte_count = int(re.search(r"rchar: (\d+)", Path(f"/proc/{worker['pid']}/io").read_text())[1])
        return nanoseconds / 1e9, float(metrics["sent"]), read_byte_count - float(metrics["received"])


def format_query(name, day_count, index, store_ids):
    """Returns a query over the last `day_count` days. `index` selects its parameters, and each has a LIKE pattern of its own."""
    templates = dict(re.findall(r"-- (\w+).*\n([^;]*);", (SCRIPT_DIRECTORY / "queries/retail.sql").read_text()))
    sql = templates[name.split()[0]].format(
        start=f"DATE '{LAST_DATE - datetime.timedelta(day_count - 1)}'", end=f"DATE '{LAST_DATE}'", region=index % 8, category=0,
        store=store_ids[index % 5], cost=20 + 40 * (index % 5), segment=index % 12, subcategory=index % 5 * 80)
    pattern = "%".join(f"{index:04}")
    return sql.replace("GROUP BY", f"AND p.product_name LIKE '%{pattern}%' GROUP BY") if name.endswith("LIKE") else sql


def check_answer(cluster, oracle, sql):
    rows, row_count = cluster.run_query(sql)
    expected = oracle.execute(sql).fetchall()
    parsed = [tuple(datetime.datetime.fromisoformat(value) if isinstance(model, datetime.datetime)
                    else value if value is None or model is None else type(model)(value)
                    for value, model in zip(row, expected_row, strict=True))
              for row, expected_row in zip(rows, expected)]
    if row_count != len(expected) or parsed != expected[:PAGE_ROW_COUNT]:
        raise RuntimeError(f"The answer differs from DuckDB's: {sql}")


def measure_query(cluster, name, day_count, store_ids):
    """Returns the CPU seconds, sent bytes and read bytes for the query's real days in each round. A round averages five parameters."""
    indexes = iter(range(5, 1_000_000))

    def measure_batch(days):
        start = cluster.read_usage()
        for _ in range(5):
            cluster.run_query(format_query(name, days, next(indexes), store_ids))
        return [(end - begin) / 5 for begin, end in zip(start, cluster.read_usage())]

    deadline = time.monotonic() + cluster.options.warm_up_seconds
    while time.monotonic() < deadline:
        measure_batch(day_count)
    rounds = []
    for _ in range(cluster.options.rounds):
        first, last = measure_batch(1), measure_batch(day_count)
        factor = (DAY_COUNTS[name] - day_count) / max(1, day_count - 1)
        rounds.append([high + factor * max(0, high - low) for low, high in zip(first, last)])
    return rounds


def load_sales(cluster, data_directory, layout_name):
    """Loads the sales, applies the statement of the layout for `layout_name`, and prints the size of the result."""
    layout = re.sub(r"--.*", "", cluster.options.layout.read_text())
    statement = layout_name and re.search(rf"(ALTER TABLE|CREATE MATERIALIZED VIEW) {layout_name}\b[^;]*", layout)[0]
    if layout_name == "sales":
        properties = re.findall(r"(\w+) = '([^']*)'", statement)
    else:
        properties = [("cluster_by", cluster.options.cluster_by)] if cluster.options.cluster_by and not layout_name else []
    cluster.run_command("table", "add", "sales", "--state-dir", cluster.state_directory, "--data", data_directory / "sales",
                        "--replicas", 1, *(f"--property={key}={value}" for key, value in properties))
    if layout_name not in (None, "sales"):
        # Without a bucket count, each of 300 workers has one bucket.
        cluster.run_query(re.sub(r"(distribute_by = 'hash[^']*')(?!.*bucket_count)", r"\1, bucket_count = '1'", statement))
    listing = cluster.run_command("table", "list", "--state-dir", cluster.state_directory)
    print(re.sub(" +", " ", re.search(rf"^{layout_name or 'sales'} .*", listing, re.MULTILINE)[0]), file=sys.stderr)


def measure_slice(cluster, oracle, data_slice):
    """Prints and returns the median CPU seconds of each query at full size."""
    data_directory = cluster.options.directory / "slice"
    cluster.generate_tables(data_directory, ["sales"], "--last-days", data_slice.day_count, *data_slice.generator_options.split())
    oracle.execute(f"CREATE OR REPLACE VIEW sales AS FROM '{data_directory}/sales/*.parquet'")
    store_counts = oracle.execute("SELECT store_id, count(*) FROM sales GROUP BY 1 ORDER BY 1").fetchall()
    store_ids = [store_id for store_id, _ in store_counts]
    if not data_slice.layout_name:
        store_ids_by_rank = [store_id for store_id, _ in sorted(store_counts, key=lambda pair: -pair[1])]
        store_ids = [store_ids_by_rank[rank] for rank in STORE_RANKS]
    fraction = sum(count for _, count in store_counts) / data_slice.day_count / DAILY_ROW_COUNT
    load_sales(cluster, data_directory, data_slice.layout_name)
    seconds_by_name = {}
    for name in data_slice.query_names:
        day_count = min(data_slice.day_count, DAY_COUNTS[name])
        check_answer(cluster, oracle, format_query(name, day_count, 1, store_ids))
        if name == "A3" or not data_slice.layout_name:
            factor = 1 / fraction
        else:
            factor = BUCKET_COUNT if name.startswith("A") else 1
        seconds, *byte_counts = zip(*measure_query(cluster, name, day_count, store_ids))
        sent_megabytes, read_megabytes = (factor * statistics.median(counts) / 1e6 for counts in byte_counts)
        seconds_by_name[name] = factor * statistics.median(seconds)
        print(f"| {name} | {factor:.0f} | {seconds_by_name[name]:.4f} | {factor * min(seconds):.4f} to {factor * max(seconds):.4f}"
              f" | {sent_megabytes:.3f} | {read_megabytes:.1f} | {RATES[name] * seconds_by_name[name]:.1f} |", flush=True)
    cluster.run_query("DROP TABLE sales CASCADE")
    shutil.rmtree(data_directory)
    return seconds_by_name


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the work directory; it keeps the dimensions between runs")
    parser.add_argument("--zaffre", default=SCRIPT_DIRECTORY.parent / "bin/zaffre")
    parser.add_argument("--layout", type=Path, default=SCRIPT_DIRECTORY / "layout.sql")
    parser.add_argument("--slices", nargs="+", choices=SLICES, default=[name for name in SLICES if name != "plain"])
    parser.add_argument("--cluster-by", help="the clustering key of the slice `plain`")
    parser.add_argument("--max-days", type=int, default=30, help="the most days of a slice")
    parser.add_argument("--set", action="append", default=[], dest="settings", metavar="KEY=VALUE")
    parser.add_argument("--customer-rows", type=int, default=20_000_000)
    parser.add_argument("--port", type=int, default=8470)
    parser.add_argument("--node-memory", default="12GB")
    parser.add_argument("--warm-up-seconds", type=float, default=20)
    parser.add_argument("--rounds", type=int, default=7)
    options = parser.parse_args()
    cluster = Cluster(options)
    dimension_directory = options.directory / f"dimensions-{options.customer_rows}"
    if not dimension_directory.exists():
        cluster.generate_tables(dimension_directory, DIMENSIONS)
    oracle = duckdb.connect(config={"memory_limit": "2GB", "threads": 4, "temp_directory": str(options.directory / "duckdb")})
    for name in DIMENSIONS:
        oracle.execute(f"CREATE VIEW {name} AS FROM '{dimension_directory}/{name}/*.parquet'")

    cluster.run_command("cluster", "start", "--state-dir", cluster.state_directory, "--data", dimension_directory, "--workers", 1,
                        "--port", options.port, "--lookup-table", "customer_profile:customer_id",
                        "--set", f"node.memory={options.node_memory}", "--set", "worker.aggregate_cache=off",
                        *(f"--set={setting}" for setting in options.settings))
    try:
        print("| query | slices in the table | CPU s | range of the rounds | MB sent | MB read | cores |", flush=True)
        seconds_by_name = {}
        for name in options.slices:
            data_slice = dataclasses.replace(SLICES[name], day_count=min(SLICES[name].day_count, options.max_days))
            seconds_by_name |= measure_slice(cluster, oracle, data_slice)
        core_count = sum(RATES[name] * seconds for name, seconds in seconds_by_name.items())
        print(f"These queries need {core_count:.0f} cores, a core ratio of {core_count / CORE_COUNT:.3f}")
    finally:
        cluster.run_command("cluster", "stop", "--state-dir", cluster.state_directory)
        shutil.rmtree(cluster.state_directory)
        shutil.rmtree(options.directory / "slice", ignore_errors=True)


if __name__ == "__main__":
    main()
