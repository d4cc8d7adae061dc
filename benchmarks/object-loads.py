#!/usr/bin/env python3
"""Times loads and synchronizations on a running local cluster whose s3.endpoint is ENDPOINT, and checks each result.

    object-loads.py load --state-dir DIR --url URL --endpoint ENDPOINT --data DIRECTORY_OF_PARQUET_FILES
    object-loads.py sync --state-dir DIR --url URL --endpoint ENDPOINT --days 30 730
    object-loads.py upload --state-dir DIR --url URL

It needs pyarrow, pyiceberg with SQLAlchemy and iceberg.guess_version=true for sync,
and psycopg and the table sales for upload.
Times include the start of the command's JVM; CPU seconds are those of each node, the coordinator first.
Credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
"""

import argparse
import datetime
import json
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.parse import urlparse

import pyarrow
import pyarrow.dataset
import pyarrow.fs
import pyarrow.compute

FIRST_DAY = datetime.date(2025, 1, 1)

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("benchmark", choices=["load", "sync", "upload"])
parser.add_argument("--state-dir", required=True)
parser.add_argument("--url", required=True)
parser.add_argument("--endpoint")
parser.add_argument("--zaffre", default=Path(__file__).parent.parent / "bin/zaffre")
parser.add_argument("--bucket", default="benchmark")
parser.add_argument("--data")
parser.add_argument("--days", type=int, nargs="+", default=[30, 730])
parser.add_argument("--day-rows", type=int, default=20_000)
parser.add_argument("--day-files", type=int, default=1)
parser.add_argument("--property", action="append", default=[])
parser.add_argument("--repeats", type=int, default=3)
options = parser.parse_args()


def open_bucket() -> pyarrow.fs.S3FileSystem:
    s3 = pyarrow.fs.S3FileSystem(
        access_key=os.environ["AWS_ACCESS_KEY_ID"], secret_key=os.environ["AWS_SECRET_ACCESS_KEY"], region="us-east-1",
        endpoint_override=options.endpoint, allow_bucket_creation=True)
    s3.create_dir(options.bucket)
    return s3


def read_cpu_seconds() -> list[float]:
    nodes = json.loads(Path(options.state_dir, "cluster.json").read_text())["nodes"]
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split() for node in nodes]
    return [(int(values[11]) + int(values[12])) / os.sysconf("SC_CLK_TCK") for values in fields]


def run_table_command(*arguments: str) -> str:
    """Returns a description of the command's elapsed and CPU time."""
    start_cpu_seconds, start = read_cpu_seconds(), time.monotonic()
    subprocess.run([options.zaffre, "table", *arguments, "--state-dir", options.state_dir], check=True, stdout=subprocess.DEVNULL)
    seconds = time.monotonic() - start
    return f"{seconds:.2f} s, CPU " + " + ".join(f"{end - begin:.2f}" for begin, end in zip(start_cpu_seconds, read_cpu_seconds()))


def add_table(name: str, source: str) -> str:
    return run_table_command("add", name, "--data", source, *(f"--property={value}" for value in options.property))


def fetch_row(sql: str) -> str:
    return subprocess.check_output([options.zaffre, "sql", "--url", options.url, "--format", "csv", "-e", sql], text=True).split()[-1]


def time_loads() -> None:
    s3 = open_bucket()
    prefix = f"{options.bucket}/{Path(options.data).name}"
    for path in sorted(Path(options.data).glob("*.parquet")):
        with s3.open_output_stream(f"{prefix}/{path.name}") as upload:
            upload.write(path.read_bytes())
    dataset = pyarrow.dataset.dataset(options.data)
    column = dataset.schema.names[0]
    expected = f"{dataset.count_rows()},{pyarrow.compute.sum(dataset.to_table([column])[column])}"
    for repeat in range(options.repeats + 1):
        for source in [options.data, f"s3://{prefix}"]:
            times = add_table("loaded", source)
            assert fetch_row(f"SELECT count(*), sum({column}) FROM loaded") == expected
            run_table_command("drop", "loaded")
            print(f"{source}: {dataset.count_rows()} rows in {times}{'' if repeat else ' (warm-up)'}", flush=True)


def create_day(day_index: int, amount: int) -> pyarrow.Table:
    ids = pyarrow.array(range(day_index * options.day_rows, (day_index + 1) * options.day_rows))
    day = FIRST_DAY + datetime.timedelta(day_index)
    shards = pyarrow.array(index % options.day_files for index in range(len(ids)))
    return pyarrow.table({"id": ids, "day": pyarrow.repeat(day, len(ids)), "shard": shards, "amount": pyarrow.repeat(amount, len(ids))})


def time_syncs() -> None:
    from pyiceberg.catalog.sql import SqlCatalog

    open_bucket()
    with tempfile.TemporaryDirectory() as directory:
        catalog = SqlCatalog("benchmark", **{
            "uri": f"sqlite:///{directory}/catalog.db", "warehouse": f"s3://{options.bucket}/{Path(directory).name}",
            "s3.endpoint": options.endpoint, "s3.region": "us-east-1",
            "s3.access-key-id": os.environ["AWS_ACCESS_KEY_ID"], "s3.secret-access-key": os.environ["AWS_SECRET_ACCESS_KEY"]})
        catalog.create_namespace("shop")
        tables = {}
        for day_count in options.days:
            table = tables[day_count] = catalog.create_table(f"shop.days_{day_count}", create_day(0, 1).schema)
            table.update_spec().add_identity("day").add_identity("shard").commit()
            for start in range(0, day_count, 30):
                table.append(pyarrow.concat_tables(create_day(index, 1) for index in range(start, min(start + 30, day_count))))
            print(f"{day_count} days: added in {add_table(f'days_{day_count}', table.location())}", flush=True)
        for repeat in range(options.repeats + 1):
            for day_count, table in tables.items():
                day_index = day_count * (repeat + 1) // (options.repeats + 2)
                table.overwrite(create_day(day_index, 2), f"day = '{FIRST_DAY + datetime.timedelta(day_index)}'")
                times = run_table_command("sync", f"days_{day_count}")
                assert fetch_row(f"SELECT count(*), sum(amount) FROM days_{day_count}") == (
                    f"{day_count * options.day_rows},{(day_count + repeat + 1) * options.day_rows}")
                print(f"{day_count} days: {times}{'' if repeat else ' (warm-up)'}", flush=True)
        for day_count in tables:
            run_table_command("drop", f"days_{day_count}")


def time_uploads() -> None:
    import psycopg

    # Any query would warm the cluster up, so the answers are checked afterwards.
    url = urlparse(options.url)
    counts_by_ids = {}
    for repeat in range(options.repeats + 1):
        ids = tuple(random.Random(repeat).sample(range(2_000_000), 50_000))
        start = time.monotonic()
        with psycopg.connect(host=url.hostname, port=url.port, user="zaffre", dbname="zaffre", autocommit=True) as connection:
            connection.execute("CREATE TEMP TABLE uploaded (id bigint)")
            with connection.cursor().copy("COPY uploaded FROM STDIN") as copy:
                for value in ids:
                    copy.write_row([value])
            upload_seconds = time.monotonic() - start
            counts_by_ids[ids] = connection.execute("SELECT count(*) FROM sales JOIN uploaded ON id = sale_id").fetchone()[0]
            print(f"{time.monotonic() - start:.2f} s, of which {upload_seconds:.2f} s before the join{'' if repeat else ' (first)'}", flush=True)
    row_count, first_id, last_id = map(int, fetch_row("SELECT count(DISTINCT sale_id), min(sale_id), max(sale_id) FROM sales").split(","))
    assert row_count == last_id - first_id + 1
    assert all(count == sum(first_id <= value <= last_id for value in ids) for ids, count in counts_by_ids.items())


{"load": time_loads, "sync": time_syncs, "upload": time_uploads}[options.benchmark]()
