"""Times the import and every query of a dataset on a new cluster of the build that ZAFFRE names, to compare builds."""
import argparse
import pickle
import shutil
import statistics
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import duckdb_engine
from answers import find_difference, list_rows
from datasets import generate_dataset, read_templates, read_tpch_queries
from environment import Environment, pin_thread
from latency import format_time, time_queries
from zaffre_engine import ZaffreClient, get_state_directory, open_zaffre

QUERY_FILES = ["retail.sql", "shapes.sql", "reports.sql", "scans.sql"]


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work_directory", type=Path, help="where install.sh installed the peers")
    parser.add_argument("dataset", choices=["small", "host", "tpch"])
    parser.add_argument("engine", choices=["duckdb", "zaffre"], help="duckdb stores the expected answers, so it runs first")
    parser.add_argument("--runs", type=int, default=5, help="of each query after its first")
    parser.add_argument("--seed", type=int, default=1, help="of the query parameters, and of a new dataset")
    parser.add_argument("--set", action="append", default=[], dest="settings", metavar="KEY=VALUE", help="a setting of Zaffre")
    return parser.parse_args()


def draw_queries(arguments):
    query_count = 1 + arguments.runs
    if arguments.dataset == "tpch":
        return {name: [sql] * query_count for name, sql in read_tpch_queries(arguments.work_directory).items()}
    templates = (template for file_name in QUERY_FILES for template in read_templates(file_name).values())
    return {template.name: template.draw_queries(arguments.seed, query_count) for template in templates}


def get_size_gb(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file()) / 1e9


def print_times(times):
    print("first/median ms:", *(f"{name} {first:.0f}/{format_time(statistics.median(rest))}" for name, (first, *rest) in times.items()))


def measure_zaffre(environment, queries_by_name, expected_tables):
    """Checks the first query of each name when cold, and again when warm. Returns whether all answers are right."""
    state_directory = get_state_directory(environment)
    shutil.rmtree(state_directory, ignore_errors=True)
    start = time.perf_counter()
    with open_zaffre(environment) as url:
        print(f"import and start {time.perf_counter() - start:.1f} s; all replicas {get_size_gb(state_directory):.2f} GB, "
              f"Parquet {get_size_gb(environment.data_directory):.2f} GB")
        fetch_table = ZaffreClient(url).fetch_table
        cold_results, times = time_queries(fetch_table, queries_by_name)
        warm_results, _ = time_queries(fetch_table, {name: queries[:1] for name, queries in queries_by_name.items()})
    shutil.rmtree(state_directory)
    print_times(times)
    results = [*cold_results.items(), *warm_results.items()]
    with ProcessPoolExecutor(mp_context=get_context("spawn")) as pool:
        problems = pool.map(find_problem, (expected_tables[name] for name, _ in results), (result for _, result in results))
        messages = [f"{name}: {problem}" for (name, _), problem in zip(results, problems) if problem]
    print(f"{len(messages)} of {len(results)} answers differ from DuckDB's or failed", *messages)
    return not messages


def find_problem(expected_table, result):
    return result if isinstance(result, RuntimeError) else find_difference(expected_table, list_rows(result))


def main():
    arguments = parse_arguments()
    work_directory = arguments.work_directory.resolve()
    environment = Environment(work_directory, generate_dataset(work_directory, arguments.dataset, arguments.seed),
                              zaffre_settings=tuple(arguments.settings))
    pin_thread(environment.client_cpus)
    queries_by_name = draw_queries(arguments)
    answers_file = work_directory / f"answers-{arguments.dataset}-{arguments.seed}.pickle"
    if arguments.engine == "zaffre":
        sys.exit(not measure_zaffre(environment, queries_by_name, pickle.loads(answers_file.read_bytes())))
    with duckdb_engine.open_duckdb(environment) as connection:
        expected_tables, times = time_queries(partial(duckdb_engine.fetch_table, connection), queries_by_name)
    answers_file.write_bytes(pickle.dumps(expected_tables))
    if arguments.runs:
        print_times(times)


if __name__ == "__main__":
    main()
