#!/usr/bin/env python3
"""Checks retail answers and SQL writes while faults are injected by other means.

The reference answers are read first, from the base tables, and need a cluster without faults. Every later answer, which may come from
a materialized view, must equal its reference. Writers insert numbered rows, and every read must have each row that was confirmed before
it began, once. The exit code is 1 if an answer is wrong; errors are only listed. The token is ZAFFRE_TOKEN.
"""

import argparse
import contextlib
import hashlib
import http.client
import itertools
import json
import os
import random
import sys
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from collections.abc import Callable
from datetime import date, timedelta
from typing import Any, TextIO

LAST_DATE = date(2026, 12, 31)
PAGE_ROW_COUNT = 20_000
SALES = "sales s JOIN product p ON s.product_id = p.product_id"


class StatementError(Exception):
    """The argument is the server's error code, or CONNECTION."""


class WrongAnswerError(Exception):
    pass


def send_request(method: str, url: str, body: dict[str, Any] | None = None) -> tuple[int, Any]:
    headers = {"Authorization": f"Bearer {os.environ.get('ZAFFRE_TOKEN', '')}"}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=60) as response:
            return response.status, json.loads(response.read() or "null")
    except urllib.error.HTTPError as error:
        raise StatementError(json.load(error)["error"]["code"]) from error
    except (OSError, http.client.HTTPException) as error:
        raise StatementError("CONNECTION") from error


def fetch_rows(query_url: str) -> list[list[Any]]:
    rows: list[list[Any]] = []
    while True:
        status, page = send_request("GET", f"{query_url}/rows?offset={len(rows)}&limit={PAGE_ROW_COUNT}")
        if status == 202:
            continue
        rows += page["rows"]
        if page["end_of_results"]:
            return rows
        if len(page["rows"]) != PAGE_ROW_COUNT:
            raise WrongAnswerError(f"a page has {len(page['rows'])} rows; expected {PAGE_ROW_COUNT}")


def run_statement(url: str, sql: str, use_views: bool = True) -> list[list[Any]]:
    settings = {"use_materialized_views": "on" if use_views else "off"}
    query = send_request("POST", f"{url}/v1/queries", {"sql": sql, "settings": settings})[1]
    query_url = f"{url}/v1/queries/{query['query_id']}"
    try:
        return fetch_rows(query_url)
    finally:
        with contextlib.suppress(StatementError):  # The query then expires.
            send_request("DELETE", query_url)


def create_queries(day_count: int, generator: random.Random) -> dict[str, str]:
    """The workload's queries, without the profile column that the simulator changes."""
    dates = f"s.sale_date BETWEEN DATE '{LAST_DATE - timedelta(day_count - 1)}' AND DATE '{LAST_DATE}'"
    profiles = "JOIN customer_profile c ON s.customer_id = c.customer_id"
    queries = {}
    for index in range(2):
        store = f"s.store_id = {generator.randrange(1000)}"
        queries |= {
            f"D1-{index}": f"""SELECT p.category, count(*), sum(s.amount) AS revenue, sum(s.amount - s.quantity * p.unit_cost) FROM {SALES}
                JOIN store t ON s.store_id = t.store_id WHERE {dates} AND t.region = 'region_{generator.randrange(8)}'
                GROUP BY p.category ORDER BY revenue DESC, p.category""",
            f"D2-{index}": f"""SELECT p.product_id, p.product_name, sum(s.amount) AS revenue FROM {SALES} WHERE {dates}
                AND p.category = 'category_{generator.randrange(40)}' GROUP BY 1, 2 ORDER BY revenue DESC, p.product_id LIMIT 10""",
            f"D3-{index}": f"""SELECT c.segment, c.loyalty_tier, count(*), sum(s.amount) FROM sales s {profiles}
                WHERE {dates} AND {store} GROUP BY 1, 2 ORDER BY 1, 2""",
            f"D4-{index}": f"""SELECT s.sale_id, s.sale_time, p.product_name, c.loyalty_tier, s.amount FROM {SALES} LEFT {profiles}
                WHERE s.sale_date = DATE '{LAST_DATE}' AND {store} ORDER BY s.sale_time DESC, s.sale_id LIMIT 100""",
        }
    return queries | {
        "A1": f"""SELECT p.brand, s.channel, sum(s.quantity), sum(s.amount) AS revenue FROM {SALES} WHERE {dates} AND p.unit_cost > 20
            GROUP BY 1, 2 ORDER BY revenue DESC, p.brand, s.channel""",
        "E2": f"""SELECT s.sale_id, s.sale_time, p.sku, c.segment, s.amount FROM {SALES} LEFT {profiles}
            WHERE s.sale_date = DATE '{LAST_DATE}' AND s.sale_time >= TIMESTAMP '{LAST_DATE} 12:00:00'
            AND s.sale_time < TIMESTAMP '{LAST_DATE} 12:00:10' ORDER BY s.amount DESC, s.sale_id""",
    }


def compute_digest(rows: list[list[Any]]) -> str:
    return f"{len(rows)} rows, {hashlib.sha256(json.dumps(rows).encode()).hexdigest()[:16]}"


class Audit:
    def __init__(self, options: argparse.Namespace, history: TextIO) -> None:
        self.urls: list[str] = options.urls
        self.history = history
        self.table = f"history_{int(time.time())}"
        self.queries = create_queries(options.days, random.Random(options.seed))
        self.references: dict[str, str] = {}
        self.row_ids = itertools.count()
        self.sent_ids: set[int] = set()
        self.visible_ids: set[int] = set()
        self.refused_ids: set[int] = set()
        self.outcomes: Counter[tuple[str, str]] = Counter()
        self.lock = threading.Lock()

    def read_references(self) -> None:
        for name, sql in self.queries.items():
            self.references[name] = compute_digest(run_statement(self.urls[0], sql, use_views=False))
            print(name, self.references[name], flush=True)
        run_statement(self.urls[0], f"CREATE TABLE {self.table} (id BIGINT)")

    def check_query(self, url: str, generator: random.Random) -> None:
        name = generator.choice(list(self.queries))
        digest = compute_digest(run_statement(url, self.queries[name]))
        if digest != self.references[name]:
            raise WrongAnswerError(f"{name} has {digest}; expected {self.references[name]}")

    def insert_row(self, url: str, _: random.Random) -> None:
        row_id = next(self.row_ids)
        self.sent_ids.add(row_id)
        try:
            run_statement(url, f"INSERT INTO {self.table} VALUES ({row_id})")
        except StatementError as error:
            if error.args[0] not in ("CONNECTION", "COMMIT_UNKNOWN", "QUERY_NOT_FOUND"):
                self.refused_ids.add(row_id)
            raise
        self.visible_ids.add(row_id)

    def check_rows(self, url: str, _: random.Random) -> None:
        expected_ids = self.visible_ids.copy()
        counts = Counter(row[0] for row in run_statement(url, f"SELECT id FROM {self.table}"))
        missing_ids = expected_ids - counts.keys()
        extra_ids = [key for key, count in counts.items() if count > 1 or key in self.refused_ids or key not in self.sent_ids]
        if missing_ids or extra_ids:
            raise WrongAnswerError(f"missing ids: {sorted(missing_ids)}; repeated or unwritten ids: {extra_ids}")
        self.visible_ids.update(counts)

    def record_step(self, step: Callable[[str, random.Random], None], url: str, generator: random.Random) -> None:
        start, outcome = time.time(), "ok"
        try:
            step(url, generator)
        except StatementError as error:
            outcome = error.args[0]
        except WrongAnswerError as error:
            outcome = f"WRONG: {error}"
        with self.lock:
            self.outcomes[step.__name__, outcome] += 1
            print(json.dumps({"step": step.__name__, "url": url, "start": start, "end": time.time(), "outcome": outcome}), file=self.history)

    def run_client(self, step: Callable[[str, random.Random], None], seed: int, deadline: float) -> None:
        generator = random.Random(seed)
        while time.monotonic() < deadline:
            self.record_step(step, generator.choice(self.urls), generator)
            time.sleep(generator.random())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--days", type=int, required=True, help="the number of loaded days")
    parser.add_argument("--duration", type=float, required=True, help="in seconds, after the references")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--history", type=argparse.FileType("w", bufsize=1), required=True, help="gets a JSON line for each request")
    parser.add_argument("urls", nargs="+", metavar="URL", help="the coordinators")
    options = parser.parse_args()
    audit = Audit(options, options.history)
    audit.read_references()
    print("The references are complete; inject faults now", flush=True)
    deadline = time.monotonic() + options.duration
    steps = [audit.check_query, audit.insert_row, audit.check_rows] * 2
    clients = [threading.Thread(target=audit.run_client, args=(step, options.seed + index, deadline)) for index, step in enumerate(steps)]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    for url in options.urls:
        audit.record_step(audit.check_rows, url, random.Random(options.seed))
    for (step_name, outcome), count in sorted(audit.outcomes.items()):
        print(f"{count:6} {step_name} {outcome}")
    run_statement(options.urls[0], f"DROP TABLE {audit.table}")
    return int(any(outcome.startswith("WRONG") for _, outcome in audit.outcomes))


if __name__ == "__main__":
    sys.exit(main())
