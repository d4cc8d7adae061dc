"""Compares Zaffre with Trino and DuckDB, one engine at a time, on the same cores, files and queries."""
import argparse
import signal
import sys
from functools import partial
from pathlib import Path

from datasets import generate_dataset, read_templates, read_tpch_queries
from environment import Environment, pin_thread
from exports import compare_exports
from latency import compare_latency, warm_up
from mixes import compare_saturation, plot_load

PARTS = {
    "generate": "only generates the dataset, as any other part does if it is absent",
    "single": "D1 to A3 alone, and one day of E1 and E2 to check their answers",
    "exports": "50M rows of E1 and E2",
    "saturation": "completions in each class of the saturation mix",
    "load": "Zaffre's dashboard latency against the dashboard rate, as WORK_DIRECTORY/latency-against-load.png",
    "shapes": "queries/shapes.sql, for Zaffre through Arrow, JSON and the shell",
    "reports": "queries/reports.sql",
    "tpch": "the 22 queries of TPC-H at scale factor 10",
}
# TPC-H has other tables than the warm-up, so there the checked run of all queries takes its place.
WARM_UP_SECONDS = {"single": 90, "shapes": 30, "reports": 30, "tpch": 0}


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work_directory", type=Path, help="where install.sh installed the peers")
    parser.add_argument("part", choices=PARTS, help="; ".join(f"{name}: {text}" for name, text in PARTS.items()))
    parser.add_argument("--dataset", choices=["small", "host", "tpch"], default="host", help="the part tpch implies tpch")
    parser.add_argument("--engines", nargs="+", choices=["zaffre", "zaffre-uncached", "trino"], default=["zaffre", "trino"],
                        help="beside DuckDB, which gives the expected answers; zaffre-uncached has no column cache")
    parser.add_argument("--queries", nargs="+", help="the names of the queries to time, instead of all")
    parser.add_argument("--runs", type=int, default=3, help="timed runs of each query, after the one that is checked")
    parser.add_argument("--seed", type=int, default=1, help="of the query parameters, and of a new dataset")
    parser.add_argument("--rates", type=int, nargs="+", default=[80, 200, 400, 600, 800, 1000, 1300],
                        help="of the part load")
    parser.add_argument("--server-cpus", default=Environment.server_cpus, help="of every engine")
    parser.add_argument("--simulator-cpus", default=Environment.simulator_cpus, help="of Zaffre's lookup simulator")
    parser.add_argument("--client-cpus", default=Environment.client_cpus, help="of the clients of Zaffre and Trino")
    parser.add_argument("--memory-gb", type=int, default=Environment.memory_gb, help="for DuckDB, or for the heaps of all Trino nodes")
    return parser.parse_args()


def compare_queries(environment, arguments):
    """Runs the part single, shapes, reports or tpch."""
    query_count = 1 + arguments.runs
    retail = read_templates("retail.sql")
    if arguments.part == "tpch":
        queries = {name: [sql] * query_count for name, sql in read_tpch_queries(environment.work_directory).items()}
    else:
        templates = retail if arguments.part == "single" else read_templates(f"{arguments.part}.sql")
        queries = {name: template.draw_queries(arguments.seed, query_count) for name, template in templates.items()}
    selected_queries = {name: queries[name] for name in arguments.queries or queries}
    warm_up_engine = partial(warm_up, templates=list(retail.values()), seconds=WARM_UP_SECONDS[arguments.part])
    return compare_latency(environment, arguments.engines, selected_queries, warm_up_engine, arguments.part == "shapes")


def main():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    work_directory = arguments.work_directory.resolve()
    dataset = "tpch" if arguments.part == "tpch" else arguments.dataset
    environment = Environment(work_directory, generate_dataset(work_directory, dataset, arguments.seed), arguments.server_cpus,
                              arguments.simulator_cpus, arguments.client_cpus, arguments.memory_gb)
    pin_thread(environment.client_cpus)
    match arguments.part:
        case "single" | "shapes" | "reports" | "tpch":
            sys.exit(not compare_queries(environment, arguments))
        case "exports":
            sys.exit(not compare_exports(environment, arguments.engines, arguments.seed, arguments.runs))
        case "saturation":
            compare_saturation(environment, arguments.engines, arguments.seed)
        case "load":
            plot_load(environment, arguments.seed, arguments.rates, work_directory / "latency-against-load.png")


if __name__ == "__main__":
    main()
