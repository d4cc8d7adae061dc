#!/usr/bin/env python3
"""Times loads and synchronizations on a running local cluster whose s3.endpoint is ENDPOINT, and checks each result.

    object-loads.py load --state-dir DIR --url URL --endpoint ENDPOINT --data DIRECTORY_OF_PARQUET_FILES
    object-loads.py sync --state-dir DIR --url URL --endpoint ENDPOINT --days 30 730

It needs pyarrow, and pyiceberg with SQLAlchemy for sync. Credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
"""

import argparse
import datetime
import os
import subprocess
import tempfile
import time
from pathlib import Path

import pyarrow
import pyarrow.dataset
import pyarrow.fs
import pyarrow.compute

FIRST_DAY = datetime.date(2025, 1, 1)

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("benchmark", choices=["load", "sync"])
parser.add_argument("--state-dir", required=True)
parser.add_argument("--url", required=True)
parser.add_argument("--endpoint", required=True)
parser.add_argument("--zaffre", default=Path(__file__).parent.parent / "bin/zaffre")
parser.add_argument("--bucket", default="benchmark")
parser.add_argument("--data")
parser.add_argument("--days", type=int, nargs="+", default=[30, 730])
parser.add_argument("--day-rows", type=int, default=20_000)
parser.add_argument("--property", action="append", default=[])
parser.add_argument("--repeats", type=int, default=3)
options = parser.parse_args()
access_key, secret_key = os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"]
s3 = pyarrow.fs.S3FileSystem(
    access_key=access_key, secret_key=secret_key, region="us-east-1", endpoint_override=options.endpoint, allow_bucket_creation=True)
s3.create_dir(options.bucket)


def run_table_command(*arguments):
    """Returns the seconds that the command took, and its output."""
    start = time.monotonic()
    output = subprocess.check_output([options.zaffre, "table", *arguments, "--state-dir", options.state_dir], text=True)
    return time.monotonic() - start, output.strip()


def add_table(name, source):
    return run_table_command("add", name, "--data", source, *(f"--property={value}" for value in options.property))[0]


def fetch_row(sql):
    return subprocess.check_output([options.zaffre, "sql", "--url", options.url, "--format", "csv", "-e", sql], text=True).split()[-1]


def time_loads():
    prefix = f"{options.bucket}/{Path(options.data).name}"
    for path in sorted(Path(options.data).glob("*.parquet")):
        with s3.open_output_stream(f"{prefix}/{path.name}") as upload:
            upload.write(path.read_bytes())
    dataset = pyarrow.dataset.dataset(options.data)
    column = dataset.schema.names[0]
    expected = f"{dataset.count_rows()},{pyarrow.compute.sum(dataset.to_table([column])[column])}"
    for repeat in range(options.repeats + 1):
        for source in [options.data, f"s3://{prefix}"]:
            seconds = add_table("loaded", source)
            assert fetch_row(f"SELECT count(*), sum({column}) FROM loaded") == expected
            run_table_command("drop", "loaded")
            print(f"{source}: {seconds:.2f} s, {dataset.count_rows() / seconds / 1e6:.2f}M rows/s{'' if repeat else ' (warm-up)'}", flush=True)


def create_day(day_index, amount):
    ids = pyarrow.array(range(day_index * options.day_rows, (day_index + 1) * options.day_rows))
    day = FIRST_DAY + datetime.timedelta(day_index)
    return pyarrow.table({"id": ids, "day": pyarrow.repeat(day, len(ids)), "amount": pyarrow.repeat(amount, len(ids))})


def time_syncs():
    from pyiceberg.catalog.sql import SqlCatalog

    with tempfile.TemporaryDirectory() as directory:
        catalog = SqlCatalog("benchmark", **{
            "uri": f"sqlite:///{directory}/catalog.db", "warehouse": f"s3://{options.bucket}/{Path(directory).name}",
            "s3.endpoint": options.endpoint, "s3.region": "us-east-1", "s3.access-key-id": access_key, "s3.secret-access-key": secret_key})
        catalog.create_namespace("shop")
        tables = {}
        for day_count in options.days:
            table = tables[day_count] = catalog.create_table(f"shop.days_{day_count}", create_day(0, 1).schema)
            table.update_spec().add_identity("day").commit()
            for start in range(0, day_count, 30):
                table.append(pyarrow.concat_tables(create_day(index, 1) for index in range(start, min(start + 30, day_count))))
            print(f"{day_count} days: added in {add_table(f'days_{day_count}', table.location()):.2f} s", flush=True)
        for repeat in range(options.repeats + 1):
            for day_count, table in tables.items():
                table.overwrite(create_day(day_count - 3, repeat + 2), f"day = '{FIRST_DAY + datetime.timedelta(day_count - 3)}'")
                seconds, output = run_table_command("sync", f"days_{day_count}")
                assert fetch_row(f"SELECT count(*), sum(amount) FROM days_{day_count}") == (
                    f"{day_count * options.day_rows},{(day_count + repeat + 1) * options.day_rows}")
                print(f"{day_count} days: {seconds:.2f} s{'' if repeat else ' (warm-up)'}. {output}", flush=True)
        for day_count in tables:
            run_table_command("drop", f"days_{day_count}")


time_loads() if options.benchmark == "load" else time_syncs()
