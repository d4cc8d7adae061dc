"""Compares Zaffre with tuned DuckDB: each of D1 to A3 alone, and dashboards in a closed loop.

All four configurations are loaded first, and then measured alternately. Engines and clients share --cpus.
The dataset `host` needs about 90 GB of memory."""
import argparse
import gc
import itertools
import multiprocessing
import signal
import statistics
import sys
import time
from collections import defaultdict
from contextlib import ExitStack, closing
from datetime import datetime
from pathlib import Path

import duckdb
import duckdb_engine
import pyarrow
import tuned_duckdb
from answers import list_rows
from datasets import generate_dataset
from environment import Environment, parse_cpus, pin_thread
from tuned_workload import DASHBOARD_NAMES, QUERY_NAMES, Engine, Query, Result, draw_queries
from tuned_zaffre import open_tuned_zaffre

INSTANCE_COUNT = 9
CLOSED_LOOP_QUERY_COUNT = 64_000
# The closed loop keeps the result of this query of each of its first clients.
SAMPLED_QUERY_INDEX = 20
SAMPLED_CLIENT_COUNT = 16
CLIENT_START_SECONDS = 1.5

Answers = list[tuple[Query, Result]]
# The engine of a client process of the closed loop.
client_engine: Engine


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work_directory", type=Path, help="holds the dataset and the clusters")
    parser.add_argument("--dataset", choices=["small", "host"], default="host", help="is generated if it is absent")
    parser.add_argument("--seed", type=int, default=1, help="of the query parameters, and of a new dataset")
    parser.add_argument("--cpus", default=Environment.server_cpus, help="of the engines and their clients")
    parser.add_argument("--rounds", type=int, default=3, help="measurements of each configuration")
    parser.add_argument("--warm-up-seconds", type=int, default=20, help="of each of two phases: all queries, then dashboards")
    parser.add_argument("--closed-loop-seconds", type=int, default=5, help="of each round")
    return parser.parse_args()


def open_engines(stack: ExitStack, environment: Environment) -> dict[str, Engine]:
    engines: dict[str, Engine] = {}
    core_count = len(parse_cpus(environment.server_cpus))
    connection = stack.enter_context(duckdb.connect(config={"threads": core_count, "memory_limit": "50GB", "temp_directory": ""}))
    connection.execute("SET GLOBAL parquet_metadata_cache = true; SET enable_progress_bar = false")
    times = [time.monotonic()]
    for label, has_layout in (("Zaffre, plain", False), ("Zaffre, layout", True)):
        engines[label] = stack.enter_context(open_tuned_zaffre(environment, has_layout))
        times.append(time.monotonic())
    tuned_duckdb.load_tables(connection, environment)
    times.append(time.monotonic())
    engines["DuckDB, pre-joined"] = tuned_duckdb.DuckDbEngine(connection, tuned_duckdb.PRE_JOINED_QUERIES, core_count)
    engines["DuckDB, pre-aggregated"] = tuned_duckdb.DuckDbEngine(connection, tuned_duckdb.PRE_AGGREGATED_QUERIES, core_count)
    print("Load seconds: plain {:.0f}, layout {:.0f}, DuckDB {:.0f}".format(*(end - start for start, end in itertools.pairwise(times))), flush=True)
    return engines


def get_server_cpu_seconds(engine: Engine) -> float:
    """The clock id is that of clock_getcpuclockid(3)."""
    return sum(time.clock_gettime(~process_id << 3 | 2) for process_id in engine.server_process_ids)


def measure_alone(engine: Engine, seed: str, answers: Answers) -> dict[str, float]:
    """Returns each query's median milliseconds with its best thread count, and appends the results to `answers`."""
    medians = defaultdict(list)
    for thread_count in engine.thread_counts:
        engine.set_thread_count(thread_count)
        with closing(engine.create_client()) as client:
            for name in QUERY_NAMES if thread_count == engine.thread_counts[0] else DASHBOARD_NAMES:
                durations = []
                for query in draw_queries((name,), 2 + INSTANCE_COUNT, f"{seed} {name}"):
                    start_time = time.perf_counter()
                    result = client.run_query(query)
                    durations.append(1000 * (time.perf_counter() - start_time))
                    client.release_result()
                    answers.append((query, result))
                medians[name].append(statistics.median(durations[-INSTANCE_COUNT:]))
    return {name: min(values) for name, values in medians.items()}


def set_client_engine(engine: Engine) -> None:
    global client_engine
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    client_engine = engine


def run_client(queries: list[Query], start_time: float, end_time: float) -> tuple[int, float, Answers]:
    """Returns the count of queries that ended before `end_time`, this process's CPU seconds and its sampled answer."""
    answers = []
    with closing(client_engine.create_client()) as client:
        time.sleep(max(0.0, start_time - time.monotonic()))
        start_cpu_seconds = time.process_time()
        for index, query in enumerate(itertools.cycle(queries)):
            result = client.run_query(query)
            client.release_result()
            if index == SAMPLED_QUERY_INDEX:
                answers.append((query, result))
            if time.monotonic() > end_time:
                return index, time.process_time() - start_cpu_seconds, answers


def measure_closed_loop(engine: Engine, names: tuple[str, ...], client_count: int, seconds: int, seed: str, answers: Answers) -> dict[str, float]:
    """Appends the sampled results to `answers`. The CPU time includes the clients'."""
    engine.set_thread_count(1)
    query_lists = [draw_queries(names, CLOSED_LOOP_QUERY_COUNT // client_count, f"{seed} {index}") for index in range(client_count)]
    # Only a fork inherits an embedded engine. The other clients avoid copying its page tables.
    context = multiprocessing.get_context("forkserver" if engine.server_process_ids else "fork")
    with context.Pool(client_count, set_client_engine, (engine,)) as pool:
        start_time = time.monotonic() + CLIENT_START_SECONDS
        futures = [pool.apply_async(run_client, (queries, start_time, start_time + seconds)) for queries in query_lists]
        time.sleep(max(0.0, start_time - time.monotonic()))
        start_cpu_seconds = get_server_cpu_seconds(engine)
        counts, client_cpu_seconds, samples = zip(*(future.get() for future in futures))
        cpu_seconds = get_server_cpu_seconds(engine) - start_cpu_seconds + sum(client_cpu_seconds)
    answers.extend(itertools.chain(*samples[:SAMPLED_CLIENT_COUNT]))
    return {"Dashboards/s": sum(counts) / seconds, "CPU ms a dashboard": 1000 * cpu_seconds / max(1, sum(counts))}


def format_rows(rows: list) -> list[list[str]]:
    return [[value.isoformat() if isinstance(value, datetime) else str(value) for value in row] for row in rows]


def is_equal(expected: pyarrow.Table, actual: Result) -> bool:
    """Compares the rows in order."""
    if isinstance(actual, list):
        return format_rows(list_rows(expected)) == format_rows(actual)
    return actual.shape == expected.shape and all(
        actual_column.cast(column.type).equals(column) for actual_column, column in zip(actual.columns, expected.columns))


def check_answers(environment: Environment, answers_by_label: dict[str, Answers]) -> bool:
    """The oracle is DuckDB with the workload's SQL on the Parquet files."""
    with duckdb_engine.open_duckdb(environment) as connection:
        statements = {query.sql for answers in answers_by_label.values() for query, _ in answers}
        expected_tables = {sql: duckdb_engine.fetch_table(connection, sql) for sql in statements}
    wrong_count = 0
    for label, answers in answers_by_label.items():
        wrong_queries = [query for query, result in answers if not is_equal(expected_tables[query.sql], result)]
        print(f"{label}: {len(wrong_queries)} of {len(answers)} answers differ", *sorted({query.name for query in wrong_queries}))
        wrong_count += len(wrong_queries)
    return wrong_count == 0


def print_summary(rounds_by_label: dict[str, list[dict[str, float]]]) -> None:
    def format_cell(values: list[float]) -> str:
        digits = 0 if min(values) >= 20 else 1
        return f"{statistics.median(values):.{digits}f} ({min(values):.{digits}f}-{max(values):.{digits}f})"

    print("The median of the rounds, and their range. D1 to A3 are milliseconds.")
    print("| measure | " + " | ".join(rounds_by_label) + " |")
    for measure in next(iter(rounds_by_label.values()))[0]:
        cells = (format_cell([figures[measure] for figures in rounds]) for rounds in rounds_by_label.values())
        print(f"| {measure} | " + " | ".join(cells) + " |", flush=True)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    work_directory = arguments.work_directory.resolve()
    data_directory = generate_dataset(work_directory, arguments.dataset, arguments.seed)
    environment = Environment(work_directory, data_directory, arguments.cpus, arguments.cpus, arguments.cpus)
    pin_thread(arguments.cpus)
    gc.disable()
    multiprocessing.set_forkserver_preload(["tuned"])
    rounds_by_label, answers_by_label = defaultdict(list), defaultdict(list)
    with ExitStack() as stack:
        engines = open_engines(stack, environment)
        for engine in engines.values():
            if engine.server_process_ids:
                measure_closed_loop(engine, QUERY_NAMES, 4, arguments.warm_up_seconds, "warm-up", [])
                measure_closed_loop(engine, DASHBOARD_NAMES, 16, arguments.warm_up_seconds, "warm-up", [])
        for index, (label, engine) in itertools.product(range(arguments.rounds), engines.items()):
            seed, answers = f"{arguments.seed} {index}", answers_by_label[label]
            rounds_by_label[label].append(measure_alone(engine, seed, answers) | measure_closed_loop(
                engine, DASHBOARD_NAMES, engine.client_count, arguments.closed_loop_seconds, seed, answers))
    print_summary(rounds_by_label)
    sys.exit(not check_answers(environment, answers_by_label))


if __name__ == "__main__":
    main()
