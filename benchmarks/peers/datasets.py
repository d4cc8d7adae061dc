"""Generates the retail and TPC-H tables, and draws the queries that every engine runs on them."""
import random
import re
import string
import subprocess
import zipfile
from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta

import duckdb
from environment import BENCHMARK_DIRECTORY, JAVA
from zaffre_engine import run_zaffre

LAST_DATE = date(2026, 12, 31)
DAY_COUNT = 730
TPCH_SCALE_FACTOR = 10
TPCH_FILE_COUNTS = {"lineitem": 24, "orders": 12, "partsupp": 6, "part": 3, "customer": 3, "supplier": 1, "nation": 1, "region": 1}
TPCH_TYPES = {"IDENTIFIER": "BIGINT", "DOUBLE": "DECIMAL(15,2)"}


def generate_dataset(work_directory, name, seed):
    """Returns the directory of the dataset `name`, a retail preset or "tpch", and generates it if it is absent."""
    directory = work_directory / "data" / name
    if not directory.exists():
        temporary_directory = directory.with_suffix(".partial")
        if name == "tpch":
            parts = [(table, part) for table, count in TPCH_FILE_COUNTS.items() for part in range(1, count + 1)]
            with ThreadPoolExecutor(12) as pool:
                list(pool.map(lambda part: write_tpch_part(work_directory, temporary_directory, *part), parts))
        else:
            run_zaffre("generate", "--preset", name, "--seed", seed, "--output", temporary_directory)
        temporary_directory.rename(directory)
    return directory


def write_tpch_part(work_directory, output_directory, table, part):
    (output_directory / table).mkdir(parents=True, exist_ok=True)
    command = [JAVA, "-Xmx1g", "-cp", work_directory / "tpch-generator/*", BENCHMARK_DIRECTORY / "peers/TpchRows.java",
               table, str(TPCH_SCALE_FACTOR), str(part), str(TPCH_FILE_COUNTS[table])]
    with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as generator, duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        header = (column.split(":") for column in generator.stdout.readline().decode().strip().split("|"))
        columns = {name: TPCH_TYPES.get(generator_type, generator_type) for name, generator_type in header}
        rows = connection.read_csv(
            f"/dev/fd/{generator.stdout.fileno()}", sep="|", header=False, auto_detect=False, columns=columns)
        rows.write_parquet(str(output_directory / table / f"{part}.parquet"))
    if generator.returncode != 0:
        raise RuntimeError(f"The generator exited with code {generator.returncode} for part {part} of {table}")


def read_tpch_queries(work_directory):
    """Returns the generator's query texts by name, with the view of Q15 as a WITH query."""
    with zipfile.ZipFile(next(work_directory.glob("tpch-generator/*tpch-*.jar"))) as jar:
        texts = {f"Q{number}": jar.read(f"io/trino/tpch/queries/q{number}.sql").decode() for number in range(1, 23)}
    view = re.compile(r"CREATE OR REPLACE VIEW (\w+) AS([^;]*);")
    return {name: view.sub(r"WITH \1 AS (\2)", text).rstrip("; \n") for name, text in texts.items()}


class QueryTemplate:
    """A query of a file in queries/. Its header is `-- NAME: MIN_DAYS to MAX_DAYS days`, or `-- NAME`."""

    def __init__(self, header, sql):
        self.name, _, days = header.partition(":")
        self.day_counts = [int(number) for number in re.findall(r"\d+", days)] or [1]
        self.sql = sql.strip().rstrip(";")

    def draw_query(self, generator, day_count=None):
        return self.sql.format(**self.draw_parameters(generator, day_count))

    def draw_parameters(self, generator, day_count=None):
        """Draws the parameters with the distributions of `zaffre bench`: recent dates and busy stores are likelier."""
        day_count = day_count or generator.randint(self.day_counts[0], self.day_counts[-1])
        end = LAST_DATE - timedelta(int((DAY_COUNT - day_count + 1) ** generator.random()) - 1)
        store_rank = int(20 * 51 ** generator.random()) - 20
        return dict(
            start=f"DATE '{end - timedelta(day_count - 1)}'",
            end=f"DATE '{end}'",
            store=store_rank * 2654435761 % 1000,
            region=generator.randrange(8),
            category=generator.randrange(40),
            subcategory=generator.randrange(400),
            segment=generator.randrange(12),
            cost=generator.randrange(50, 20_000) / 100,
            sale=generator.randrange(1, 2_000_000),
            code="".join(generator.choices(string.ascii_uppercase, k=3)))

    def draw_queries(self, seed, count, day_count=None):
        generator = random.Random(f"{seed} {self.name}")
        return [self.draw_query(generator, day_count) for _ in range(count)]


def read_templates(file_name):
    blocks = re.split(r"^-- ", (BENCHMARK_DIRECTORY / "queries" / file_name).read_text(), flags=re.MULTILINE)[1:]
    templates = (QueryTemplate(*block.split("\n", 1)) for block in blocks)
    return {template.name: template for template in templates}
