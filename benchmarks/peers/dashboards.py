"""Measures the dashboards of the build that ZAFFRE names, on plain tables: in `steady` at two rates, and in a closed loop.

A closed loop first warms the JIT compiler up. The dataset and the cluster's tables are kept between runs, so give each build its own work directory."""
import argparse
import multiprocessing
import os
import subprocess
import sys
from pathlib import Path

from datasets import generate_dataset
from environment import BENCHMARK_DIRECTORY, ZAFFRE, Environment, parse_cpus, pin_thread
from tuned import Answers, check_answers, measure_closed_loop
from tuned_workload import DASHBOARD_NAMES
from tuned_zaffre import ZaffreEngine
from zaffre_engine import get_state_directory, open_cluster

DATASET_SEED = 11
CLOSED_LOOP_SECONDS = 6
CHECKED_DASHBOARD_COUNT = 20
# The seconds of the warm-up and of the measurement, by the dashboards a second.
STEADY_SECONDS_BY_RATE = {80: (30, 30), 1000: (15, 15)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work_directory", type=Path, help="holds the dataset and the cluster")
    parser.add_argument("--dataset", choices=["small", "host"], default="host", help="is generated if it is absent")
    parser.add_argument("--seed", type=int, default=1, help="of the query parameters")
    parser.add_argument("--cpus", nargs=3, default=["0-15", "16-19", "20-31"], help="of the servers, the simulator and the clients")
    parser.add_argument("--rates", nargs="+", type=int, choices=STEADY_SECONDS_BY_RATE, default=[80, 1000], help="dashboards a second")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting of the cluster")
    parser.add_argument("--steady-option", action="append", default=[], help="an option of `bench steady`")
    return parser.parse_args()


def run_steady(environment: Environment, rate: int, options: list[str]) -> bool:
    """Returns whether every query succeeded, and every checked answer was right."""
    warm_up_seconds, seconds = STEADY_SECONDS_BY_RATE[rate]
    print(f"steady at {rate} dashboards/s", flush=True)
    command = [sys.executable, BENCHMARK_DIRECTORY / "dashboard-latency.py", get_state_directory(environment), warm_up_seconds, seconds,
               f"--dashboard-rate={rate}", f"--check-interval={rate * (warm_up_seconds + seconds) // CHECKED_DASHBOARD_COUNT}", *options]
    return subprocess.run(list(map(str, command)), env=os.environ | {"ZAFFRE": str(ZAFFRE)}).returncode == 0


def main() -> None:
    arguments = parse_arguments()
    work_directory = arguments.work_directory.resolve()
    environment = Environment(work_directory, generate_dataset(work_directory, arguments.dataset, DATASET_SEED), *arguments.cpus)
    pin_thread(environment.client_cpus)
    multiprocessing.set_forkserver_preload(["tuned"])
    options = ["--lookup-table=customer_profile:customer_id", *(f"--set={setting}" for setting in arguments.set)]
    answers: Answers = []
    with open_cluster(environment, get_state_directory(environment), options) as nodes:
        engine = ZaffreEngine([node for node in nodes if node["role"] in ("coordinator", "worker")], len(parse_cpus(environment.server_cpus)))
        measure_closed_loop(engine, DASHBOARD_NAMES, engine.client_count // 4, 2 * CLOSED_LOOP_SECONDS, "warm-up", [])
        successes = [run_steady(environment, rate, [f"--seed={arguments.seed}{rate}", *arguments.steady_option]) for rate in arguments.rates]
        figures = measure_closed_loop(engine, DASHBOARD_NAMES, engine.client_count, CLOSED_LOOP_SECONDS, str(arguments.seed), answers)
    print("Closed loop:", *(f"{name} {value:.1f};" for name, value in figures.items()))
    sys.exit(not (check_answers(environment, {"Closed loop": answers}) and all(successes)))


if __name__ == "__main__":
    main()
