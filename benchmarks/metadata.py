#!/usr/bin/env python3
"""Measures a coordinator's heap, idle CPU, restart, commits and repairs with the file count of a 60 TB table.

Every file is a valid segment of eight one-row splits, with three replicas. The coordinator and worker-0
are processes of their own; the other workers share one process. A stall is the slowest of the queries for one store and
day that run back to back during an event. Every answer is checked.

Requires pyarrow, psutil, JAVA_HOME and `./mvnw test-compile`. The defaults need 10 GB of disk, 1.8M inodes and 12 GB of memory.
"""

import argparse
import concurrent.futures
import datetime
import json
import os
import random
import re
import statistics
import subprocess
import time
import urllib.request
from decimal import Decimal
from pathlib import Path

import psutil
import pyarrow as pa
import pyarrow.parquet as pq

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent
JAVA_DIRECTORY = Path(os.environ["JAVA_HOME"]) / "bin"
LAST_DATE = datetime.date(2026, 12, 31)
ROWS_PER_FILE = 8
TIMEOUT_SECONDS = 300


def write_file(output_directory, first_sale_id):
    rows = range(ROWS_PER_FILE)
    prices = pa.array([Decimal(10 + row) for row in rows], pa.decimal128(12, 2))
    table = pa.table({"sale_id": [first_sale_id + row for row in rows],
                      "sale_time": [datetime.datetime.combine(LAST_DATE, datetime.time())] * ROWS_PER_FILE,
                      "product_id": rows, "customer_id": rows, "channel": ["web"] * ROWS_PER_FILE, "quantity": rows,
                      "unit_price": prices, "amount": prices})
    output_directory.mkdir(parents=True, exist_ok=True)
    pq.write_table(table, output_directory / f"{first_sale_id}.parquet", row_group_size=1)


def is_healthy(http_port):
    try:
        return urllib.request.urlopen(f"http://127.0.0.1:{http_port}/health", timeout=5).status == 200
    except OSError:
        return False


class Cluster:
    def __init__(self, options):
        self.options = options
        self.directory = options.directory.resolve()
        self.http_port = options.port_base
        self.rpc_port = options.port_base + 1
        self.processes = {}

    def start_process(self, name, command, **options):
        with (self.directory / f"{name}.log").open("a") as log_file:
            self.processes[name] = psutil.Popen(list(map(str, command)), **{"stdout": log_file, "stderr": log_file, **options})
        return self.processes[name]

    def kill_process(self, name):
        process = self.processes.pop(name)
        if process.poll() is None:
            process.kill()
        process.wait()

    def start_node(self, role, node_id, *options):
        return self.start_process(node_id, [
            self.options.launcher, role, f"--id={node_id}", f"--directory={self.directory / node_id}",
            f"--coordinators=127.0.0.1:{self.rpc_port}", "--set=node.warm_up=0", "--set=node.memory=2GB", *options])

    def start_coordinator(self, minimum_worker_count):
        self.start_node("coordinator", "coordinator-0", f"--http-port={self.http_port}", f"--rpc-port={self.rpc_port}",
                        "--flight-port=0", f"--set=coordinator.minimum_workers={minimum_worker_count}")

    def start_worker(self, node_id, http_port):
        self.start_node("worker", node_id, f"--http-port={http_port}", "--rpc-port=0")

    def start_fixture(self, step, *arguments, **options):
        return self.start_process(step, [
            JAVA_DIRECTORY / "java", f"@{PROJECT_DIRECTORY}/bin/jvm.options", "--add-modules=jdk.incubator.vector", "-Xmx7g",
            "-Xms4g", "-XX:MaxGCPauseMillis=20", f"-Xlog:gc:file={self.directory / step}-gc.log:time",
            "-cp", self.options.class_path, "dev.zaffre.table.metadata.MetadataFixture", step,
            self.directory, self.options.workers, self.rpc_port, *arguments], **options)

    def run_command(self, *arguments):
        subprocess.run([self.options.launcher, *arguments, f"--coordinator=127.0.0.1:{self.rpc_port}"], check=True,
                       stdout=subprocess.DEVNULL)

    def wait_until_healthy(self, http_port):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_healthy(http_port):
            if self.processes["coordinator-0"].poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"The node on port {http_port} did not start; the logs are in {self.directory}")
            time.sleep(0.1)

    def check_statement(self, sql: str, expected_count: int) -> float:
        """Runs a statement whose result is a row count, and returns the milliseconds that it took."""
        url = f"http://127.0.0.1:{self.http_port}/v1/queries"
        body = json.dumps({"sql": sql, "limit": 1, "wait": "2m"}).encode()
        start = time.monotonic()
        request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
        response = json.load(urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS))
        milliseconds = 1e3 * (time.monotonic() - start)
        if response.get("page", {}).get("rows") != [[expected_count]]:
            raise AssertionError(f"Expected {expected_count} rows for {sql}, but got {response}")
        urllib.request.urlopen(urllib.request.Request(f"{url}/{response['query_id']}", method="DELETE")).close()
        return milliseconds

    def check_count(self, condition: str, expected_count: int) -> float:
        return self.check_statement(f"SELECT count(*) FROM sales WHERE {condition}", expected_count)

    def check_one_store(self):
        date = LAST_DATE - datetime.timedelta(random.randrange(min(7, self.options.days)))
        store_id = random.randrange(self.options.files_per_day)
        return self.check_count(f"sale_date = DATE '{date}' AND store_id = {store_id}", ROWS_PER_FILE)

    def read_cpu_seconds(self):
        return sum(self.processes["coordinator-0"].cpu_times()[:2])

    def measure_heap_megabytes(self):
        command = [JAVA_DIRECTORY / "jcmd", str(self.processes["coordinator-0"].pid), "GC.class_histogram"]
        histogram = subprocess.run(command, check=True, capture_output=True, text=True).stdout
        (self.directory / "heap.txt").write_text(histogram)
        return int(re.search(r"^Total +\d+ +(\d+)", histogram, re.M)[1]) / 2**20


def create_tables(cluster):
    options = cluster.options
    write_file(cluster.directory / "template", 0)
    cluster.start_coordinator(1)
    cluster.start_worker("worker-0", options.port_base + 2)
    if "init" in subprocess.run([options.launcher, "cluster", "--help"], capture_output=True, text=True).stdout.split():
        time.sleep(8)
        cluster.run_command("cluster", "init")
    cluster.wait_until_healthy(cluster.http_port)
    cluster.run_command("table", "add", "template", f"--data={cluster.directory / 'template'}", "--replicas=1")
    cluster.kill_process("coordinator-0")
    if cluster.start_fixture("tables", options.days, options.files_per_day, options.small_tables).wait() != 0:
        raise RuntimeError(f"Cannot create the tables; see {cluster.directory / 'tables.log'}")
    cluster.kill_process("worker-0")


def measure_event(cluster, name, run_event):
    """Queries during `run_event` and for two more seconds."""
    def time_event():
        start = time.monotonic()
        run_event()
        seconds = time.monotonic() - start
        time.sleep(2)
        return seconds

    cpu_seconds = cluster.read_cpu_seconds()
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        event = executor.submit(time_event)
        latencies = []
        while not event.done():
            latencies.append(cluster.check_one_store())
            time.sleep(0.02)
    print(f"{name}: {event.result():.2f} s; stall {max(latencies):.0f} ms, median {statistics.median(latencies):.1f} ms of "
          f"{len(latencies)} queries; coordinator CPU {cluster.read_cpu_seconds() - cpu_seconds:.1f} s", flush=True)


def append_files(cluster, table_name):
    durations = []
    for _ in range(5):
        sale_id = random.randrange(1 << 40)
        input_directory = cluster.directory / "appends" / str(sale_id)
        write_file(input_directory / "sale_date=2027-01-01" / "store_id=0", sale_id)
        start = time.monotonic()
        cluster.run_command("table", "append", table_name, f"--data={input_directory}")
        durations.append(time.monotonic() - start)
    print(f"one append to {table_name}, with the command's start: median {statistics.median(durations):.2f} s, maximum {max(durations):.2f} s")


def insert_rows(cluster: Cluster) -> None:
    store_id = random.randrange(1 << 20, 1 << 30)
    sql = f"INSERT INTO sales (sale_id, sale_date, store_id) SELECT n, DATE '2027-01-02', {store_id} FROM generate_series(1, 1000) s (n)"
    durations = [cluster.check_statement(sql, 1_000) for _ in range(10)]
    cluster.check_count(f"sale_date = DATE '2027-01-02' AND store_id = {store_id}", 10_000)
    print(f"one INSERT of 1,000 rows into sales: median {statistics.median(durations):.0f} ms, maximum {max(durations):.0f} ms")


def measure_cluster(cluster):
    worker_port = cluster.options.port_base + 2
    cluster.start_worker("worker-0", worker_port)
    cluster.start_fixture("workers", stdin=subprocess.PIPE, stdout=subprocess.PIPE).stdout.readline()
    for label in ("first start", "restart"):
        if label == "restart":
            cluster.kill_process("coordinator-0")
        start = time.monotonic()
        cluster.start_coordinator(cluster.options.workers)
        cluster.wait_until_healthy(cluster.http_port)
        cluster.check_one_store()
        print(f"{label}, to the first answer: {time.monotonic() - start:.1f} s; coordinator CPU {cluster.read_cpu_seconds():.1f} s",
              flush=True)
        measure_event(cluster, "warm-up", lambda: time.sleep(8))
    day_row_count = cluster.options.files_per_day * ROWS_PER_FILE
    latencies = [cluster.check_count(f"sale_date = DATE '{LAST_DATE}'", day_row_count) for _ in range(15)]
    print(f"one day on all workers: first {latencies[0]:.0f} ms, median {statistics.median(latencies):.0f} ms")
    print(f"live heap: {cluster.measure_heap_megabytes():.0f} MB")
    cpu_seconds = cluster.read_cpu_seconds()
    time.sleep(15)
    print(f"idle: {(cluster.read_cpu_seconds() - cpu_seconds) / 15:.2f} cores", flush=True)

    def start_worker(node_id):
        cluster.start_worker(node_id, worker_port)
        cluster.wait_until_healthy(worker_port)

    measure_event(cluster, "no event", lambda: time.sleep(3))
    table_name = f"added_{random.randrange(1 << 40)}"
    measure_event(cluster, "table add", lambda: cluster.run_command("table", "add", table_name, f"--data={cluster.directory / 'template'}"))
    measure_event(cluster, "five appends to small_0", lambda: append_files(cluster, "small_0"))
    measure_event(cluster, "five appends to sales", lambda: append_files(cluster, "sales"))
    measure_event(cluster, "ten inserts into sales", lambda: insert_rows(cluster))
    measure_event(cluster, "worker loss", lambda: cluster.kill_process("worker-0"))
    measure_event(cluster, "worker return", lambda: start_worker("worker-0"))
    measure_event(cluster, "drain", lambda: cluster.run_command("cluster", "drain", "worker-0"))
    cluster.kill_process("worker-0")
    start_worker("worker-0")
    measure_event(cluster, "addition", lambda: cluster.run_command("cluster", "add-worker", "worker-0"))
    print(f"live heap: {cluster.measure_heap_megabytes():.0f} MB")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path, help="the nodes' state; an existing one is measured again")
    parser.add_argument("--days", type=int, default=730)
    parser.add_argument("--files-per-day", type=int, default=2_400)
    parser.add_argument("--small-tables", type=int, default=5_000)
    parser.add_argument("--workers", type=int, default=300)
    parser.add_argument("--port-base", type=int, default=19_000, help="the first of three ports")
    parser.add_argument("--launcher", default=PROJECT_DIRECTORY / "bin/zaffre")
    parser.add_argument("--class-path", help="of MetadataFixture and the build of --launcher",
                        default=f"{PROJECT_DIRECTORY}/target/test-classes:{PROJECT_DIRECTORY}/target/distribution/lib/*")
    cluster = Cluster(parser.parse_args())
    try:
        if not cluster.directory.exists():
            create_tables(cluster)
        measure_cluster(cluster)
    finally:
        for name in list(cluster.processes):
            cluster.kill_process(name)


if __name__ == "__main__":
    main()
