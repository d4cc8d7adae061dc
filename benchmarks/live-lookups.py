#!/usr/bin/env python3
"""Measures `steady` from empty or warm caches while profiles change, on the simulator or on one Redis.

`prepare` generates and imports the data, and saves the profiles as a Redis snapshot. `run` starts a new cluster for each
store. The simulator `slow` takes 4 s, and `absent` is killed. Redis needs `redis-server` and `redis-cli`. ZAFFRE names another build's launcher.
"""
import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ZAFFRE = os.environ.get("ZAFFRE", str(Path(__file__).parent.parent / "bin/zaffre"))
UPDATE_RATE = 1000
BASELINE_SECONDS = 15
PROFILE_COLUMNS = {
    "customer_id": "BIGINT",
    "segment": "VARCHAR",
    "loyalty_tier": "VARCHAR",
    "city": "VARCHAR",
    "birth_year": "INTEGER",
    "lifetime_value": "DECIMAL(12,2)",
}
FILL_QUERY = """SELECT count(c.segment), count(c.loyalty_tier), count(c.city)
FROM sales s JOIN customer_profile c ON s.customer_id = c.customer_id"""
ERROR_QUERY = """SELECT count(*), left(error_message, 60) AS error FROM system.queries
WHERE error_message IS NOT NULL GROUP BY 2 ORDER BY 1 DESC LIMIT 3"""
WORKER_COUNTERS = ("cache_hits", "cache_misses", "sent_keys", "copied_keys", "fallback_keys", "barriers", "changed_keys", "gaps")


def run_zaffre(*arguments, cpus, check=True):
    subprocess.run(["taskset", "-c", cpus, ZAFFRE, *map(str, arguments)], check=check, stdout=subprocess.DEVNULL)


def call_redis(options, *arguments, **keywords):
    command = ["redis-cli", "-p", str(options.redis_port), *arguments]
    return subprocess.run(command, capture_output=True, text=True, **keywords).stdout


@contextlib.contextmanager
def start_redis(options):
    command = ["redis-server", "--bind", "127.0.0.1", "--port", str(options.redis_port), "--save", ""]
    command += ["--rdbcompression", "no", "--dir", options.directory]
    with subprocess.Popen(["taskset", "-c", options.store_cpus, *command], stdout=subprocess.DEVNULL) as server:
        try:
            yield
        finally:
            server.kill()


def wait_for_redis(options):
    deadline = time.monotonic() + 300
    while call_redis(options, "PING").strip() != "PONG":
        if time.monotonic() > deadline:
            raise TimeoutError(f"Redis does not answer on port {options.redis_port}")
        time.sleep(0.2)


@contextlib.contextmanager
def start_cluster(options, store):
    arguments = ["--data", options.directory / "data", "--state-dir", options.directory / "state", "--port", 0]
    arguments += ["--server-cpus", options.server_cpus, "--set", "worker.aggregate_cache=off"]
    arguments += [f"--set={setting}" for setting in options.set]
    if store == "redis":
        arguments += ["--set", f"lookup.redis_file={options.directory / 'redis.json'}"]
    else:
        arguments += ["--lookup-table", "customer_profile:customer_id", "--simulator-cpus", options.store_cpus]
        arguments += ["--set", f"lookup_simulator.update_rate={0 if store == 'unchanging' else UPDATE_RATE}"]
        arguments += ["--set", "lookup_simulator.latency=4s"] if store == "slow" else []
    subprocess.run([ZAFFRE, "cluster", "start", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)
    try:
        yield
    finally:
        run_zaffre("cluster", "stop", "--state-dir", options.directory / "state", cpus=options.client_cpus)


def list_profile_arguments(options):
    return ["bench", "profiles", "--data", options.directory / "data", "--redis-file", options.directory / "redis.json"]


def save_redis_snapshot(options):
    table = {"name": "customer_profile", "key_column": "customer_id", "key_prefix": "customer:"}
    table |= {"columns": PROFILE_COLUMNS}
    declaration = {"endpoints": [f"redis://127.0.0.1:{options.redis_port}"], "tables": [table]}
    (options.directory / "redis.json").write_text(json.dumps(declaration))
    with start_redis(options):
        wait_for_redis(options)
        run_zaffre(*list_profile_arguments(options), "--load", "--duration", "0s", cpus=options.client_cpus)
        table["row_count"] = int(call_redis(options, "DBSIZE"))
        call_redis(options, "SAVE", check=True)
    (options.directory / "redis.json").write_text(json.dumps(declaration))


def prepare_data(options):
    options.directory.mkdir(exist_ok=True)
    if not (options.directory / "data").exists():
        command = [ZAFFRE, "generate", "--preset", "host", "--output", options.directory / "data", "--seed", "7"]
        subprocess.run(command + options.generate_options.split(), check=True)
    loader = threading.Thread(target=save_redis_snapshot, args=[options])
    if "redis" in options.stores:
        loader.start()
    with start_cluster(options, "unchanging"):
        pass
    if loader.is_alive():
        loader.join()


@contextlib.contextmanager
def update_redis(options):
    command = [ZAFFRE, *list_profile_arguments(options), "--update-rate", UPDATE_RATE, "--duration", "1h"]
    with subprocess.Popen(["taskset", "-c", options.client_cpus, *map(str, command)]) as updater:
        try:
            yield
        finally:
            updater.kill()


def list_nodes(options: argparse.Namespace) -> list[dict]:
    return json.loads((options.directory / "state/cluster.json").read_text())["nodes"]


def list_urls(options: argparse.Namespace, role: str) -> list[str]:
    return [node["http_url"] for node in list_nodes(options) if node["id"].startswith(role)]


def run_query(options: argparse.Namespace, sql: str) -> str:
    command = [ZAFFRE, "sql", "--url", list_urls(options, "coordinator")[0], "--format", "csv", "--execute", sql]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def fill_caches(options: argparse.Namespace) -> None:
    start = time.monotonic()
    run_query(options, FILL_QUERY)
    print(f"the caches filled in {time.monotonic() - start:.0f} s:", *(f"{k} {v}" for k, v in sum_counters(options).items()))


def kill_simulator(options: argparse.Namespace) -> None:
    for node in list_nodes(options):
        if node["id"].startswith("lookup"):
            os.kill(node["pid"], signal.SIGKILL)


def count_redis_reads(options: argparse.Namespace) -> str:
    calls = re.findall(r"cmdstat_(hmget|hlen|hstrlen|pttl|eval_ro):calls=(\d+)", call_redis(options, "INFO", "commandstats"))
    return " ".join(f"{command} {count}" for command, count in calls)


def sum_counters(options):
    metrics = "".join(urllib.request.urlopen(url + "/metrics").read().decode() for url in list_urls(options, "worker"))
    return {
        name: int(sum(map(float, re.findall(rf"(?m)^zaffre_lookup_{name}_total (.*)", metrics))))
        for name in WORKER_COUNTERS
    }


def run_bench(options, report_name, seed, *bench_options):
    report_path = options.directory / f"{report_name}.json"
    report_path.unlink(missing_ok=True)
    arguments = ["--url", list_urls(options, "coordinator")[0], "--data", options.directory / "data"]
    arguments += ["--node-url", ",".join(list_urls(options, "coordinator") + list_urls(options, "worker"))]
    arguments += ["--seed", seed, "--json", report_path]
    arguments += ["--warm-up", options.warm_up, "--timeout", "30s", *bench_options]
    run_zaffre("bench", "steady", *arguments, cpus=options.client_cpus, check=False)
    return json.loads(report_path.read_text())


def run_surge(options, rate):
    """Adds `rate` dashboards a second to a `steady` that has run for BASELINE_SECONDS."""
    seconds = options.surge_seconds
    with ThreadPoolExecutor() as executor:
        base_options = ["--duration", f"{BASELINE_SECONDS + seconds}s", "--check-interval", 0]
        base = executor.submit(run_bench, options, "base", options.seed + 100, *base_options)
        time.sleep(BASELINE_SECONDS)
        surge_options = ["--duration", f"{seconds}s", "--client-scale", 0, "--dashboard-rate", rate]
        report = run_bench(options, "surge", options.seed + 200, *surge_options, "--check-interval", 5000)
        analysts = next(each for each in base.result()["classes"] if each["name"] == "analyst")
    dashboards = report["classes"][0]
    print(
        f" surge of {rate}/s: completed {dashboards['completions'] / seconds:.0f}/s",
        f"refused/failed {dashboards['refusals']}/{dashboards['failures']}",
        f"admitted p50/p99 ms {format_times(report['dashboards']['admitted_ms'])}",
        f"analysts' first page {format_times(analysts['first_page_ms'])}",
        f"{len(report['wrong_answers'])} wrong of {report['checked_answer_count']}",
    )


def run_steady(options, store):
    with contextlib.ExitStack() as stack:
        if store == "redis":
            stack.enter_context(start_redis(options))
        stack.enter_context(start_cluster(options, store))
        if store == "redis":
            wait_for_redis(options)
            stack.enter_context(update_redis(options))
        for index, caches in enumerate(options.caches):
            if caches == "warm":
                fill_caches(options)
            if store == "absent":
                kill_simulator(options)
            seed = options.seed + index
            report = run_bench(options, f"{store}-{caches}-{seed}", seed, *options.bench_options.split())
            print_summary(f"{store}, {caches}", report, sum_counters(options))
            if report["errors"]:
                print(run_query(options, ERROR_QUERY), end="")
        if store == "redis":
            print(" Redis commands:", count_redis_reads(options))
        for rate in options.surge_rates:
            run_surge(options, rate)


def format_times(times):
    return f"{float(times['p50']):.1f}/{float(times['p99']):.0f}"


def print_summary(store, report, counters):
    classes = report["classes"]
    dashboards = report["dashboards"]
    print(f"{store}: refused/failed", *(f"{each['name']} {each['refusals']}/{each['failures']}" for each in classes))
    print(" p50/p99 ms of each 10 s:", *map(format_times, dashboards["windows"][::10]))
    print(" whole run:", *(f"{name} {format_times(times)}" for name, times in dashboards["last_row_ms_by_query"].items()))
    print(f" {len(report['wrong_answers'])} wrong of {report['checked_answer_count']}, errors {report['errors']}")
    print(" first page:", *(f"{each['name']} {format_times(each['first_page_ms'])}" for each in classes))
    print(f" worker cores {report['cluster']['worker_cpu_cores']:.1f}", *(f"{k} {v}" for k, v in counters.items()))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", choices=["prepare", "run"])
    parser.add_argument("directory", type=lambda text: Path(text).resolve())
    stores = ["unchanging", "live", "redis"]
    parser.add_argument("--stores", nargs="+", choices=[*stores, "slow", "absent"], default=stores)
    parser.add_argument(
        "--caches", nargs="+", choices=["cold", "warm"], default=["cold"], help="a join of all sales precedes a warm run"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--warm-up", default="0s", help="the unmeasured start of each run")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--generate-options", default="")
    parser.add_argument("--bench-options", default="--duration 70s --analyst-ramp-up 30s --check-interval 1000")
    parser.add_argument("--surge-rates", nargs="+", type=int, default=[], help="dashboards a second, added after the run")
    parser.add_argument("--surge-seconds", type=int, default=60)
    parser.add_argument("--server-cpus", default="0-15")
    parser.add_argument("--store-cpus", default="16-19")
    parser.add_argument("--client-cpus", default="20-27")
    parser.add_argument("--redis-port", type=int, default=6390)
    options = parser.parse_args()
    if options.command == "prepare":
        prepare_data(options)
    else:
        for store in options.stores:
            run_steady(options, store)


if __name__ == "__main__":
    main()
