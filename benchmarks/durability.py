#!/usr/bin/env python3
"""Writes rows and durable results while you crash machines, and then checks that everything confirmed has survived.

Usage: durability.py URL,... SECONDS [SEED], with an admin's token in ZAFFRE_TOKEN. All nodes must run again within 5 minutes of the end.
"""
import collections
import http.client
import json
import os
import random
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Optional

BATCH_ROW_COUNT = 500
RESULT_ROW_COUNT = 300_000
RECOVERY_TIMEOUT_SECONDS = 300
WRITER_COUNT = 3
# The row counts that a batch may have: both of them after a write with an unknown outcome.
Outcomes = dict[int, set[int]]


class RequestError(Exception):
    def __init__(self, code: str) -> None:
        super().__init__(code)
        self.code = code


def send_request(url: str, body: Optional[dict[str, Any]] = None) -> dict[str, Any]:
    headers = {"Authorization": "Bearer " + os.environ.get("ZAFFRE_TOKEN", "")}
    request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers)
    try:
        try:
            response = json.load(urllib.request.urlopen(request, timeout=60))
        except urllib.error.HTTPError as error:
            response = json.load(error)
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise RequestError("NO_RESPONSE") from error
    if response.get("error"):
        raise RequestError(response["error"]["code"])
    return response


def run_statement(url: str, sql: str, uses_views: bool = True) -> list[list[Any]]:
    settings = {"use_materialized_views": "on" if uses_views else "off"}
    response = send_request(url + "/v1/queries", {"sql": sql, "limit": 100_000, "wait": "50s", "settings": settings})
    if "page" not in response:
        raise RequestError("NO_RESPONSE")
    return response["page"]["rows"]


def repeat_until_available(request: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while True:
        try:
            return request()
        except RequestError as error:
            if error.code not in ("NO_RESPONSE", "BUSY", "DATA_UNAVAILABLE") or time.monotonic() > deadline:
                raise
            time.sleep(1)


def write_batches(urls: list[str], table: str, writer_index: int, end: float, seed: int) -> tuple[Outcomes, list[str]]:
    generator = random.Random(seed * WRITER_COUNT + writer_index)
    outcomes: Outcomes = {}
    codes = []
    while time.monotonic() < end:
        present_batches = [batch for batch, counts in outcomes.items() if counts == {BATCH_ROW_COUNT}]
        if present_batches and generator.random() < 0.2:
            batch, new_count = generator.choice(present_batches), 0
            sql = f"DELETE FROM {table} WHERE batch = {batch}"
        else:
            batch, new_count = len(outcomes) * WRITER_COUNT + writer_index, BATCH_ROW_COUNT
            outcomes[batch] = {0}
            sql = f"INSERT INTO {table} SELECT {batch}, n FROM generate_series(1, {BATCH_ROW_COUNT}) AS series (n)"
        try:
            run_statement(generator.choice(urls), sql)
            outcomes[batch] = {new_count}
            codes.append("confirmed")
        except RequestError as error:
            codes.append(error.code)
            if error.code in ("NO_RESPONSE", "COMMIT_UNKNOWN"):
                outcomes[batch].add(new_count)
            time.sleep(1)
    return outcomes, codes


def create_results(urls: list[str], end: float, seed: int) -> dict[str, int]:
    """Returns the URLs of the results that were reported as durable, with the factor of their values."""
    generator = random.Random(seed)
    factors = {}
    while time.monotonic() < end:
        url, factor = generator.choice(urls) + "/v1/queries", generator.randrange(1, 1000)
        sql = f"SELECT n * {factor} FROM generate_series(1, {RESULT_ROW_COUNT}) AS series (n) ORDER BY 1"
        try:
            url += "/" + send_request(url, {"sql": sql, "durable": True})["query_id"]
            while not send_request(url).get("durable") and time.monotonic() < end:
                time.sleep(0.05)
            if time.monotonic() < end:
                factors[url] = factor
        except RequestError:
            pass
        time.sleep(1)
    return factors


def is_result_intact(url: str, factor: int) -> bool:
    try:
        page = repeat_until_available(lambda: send_request(f"{url}/rows?offset=0&limit={RESULT_ROW_COUNT}"))
    except RequestError as error:
        print(f"{url}: {error.code}")
        return False
    return [int(row[0]) for row in page["rows"]] == list(range(factor, factor * RESULT_ROW_COUNT + 1, factor))


def count_wrong_batches(url: str, table: str, outcomes: Outcomes, uses_views: bool) -> int:
    sql = f"SELECT batch, count(*), sum(n) FROM {table} GROUP BY batch"
    rows = repeat_until_available(lambda: run_statement(url, sql, uses_views))
    totals = {int(batch): (int(count), int(total)) for batch, count, total in rows}
    return sum(
        totals.get(batch, (0, 0)) not in [(count, count * (count + 1) // 2) for count in outcomes.get(batch, {0})]
        for batch in totals.keys() | outcomes.keys()
    )


def main() -> None:
    if len(sys.argv) not in (3, 4):
        sys.exit(__doc__)
    urls, seed = sys.argv[1].split(","), int(sys.argv[3]) if len(sys.argv) == 4 else 1
    table = f"durability_{seed}"
    run_statement(urls[0], f"CREATE TABLE {table} (batch bigint, n bigint)")
    run_statement(urls[0], f"CREATE MATERIALIZED VIEW {table}_totals AS SELECT batch, count(*), sum(n) FROM {table} GROUP BY batch")
    end = time.monotonic() + float(sys.argv[2])
    with ThreadPoolExecutor(WRITER_COUNT + 1) as executor:
        writers = [executor.submit(write_batches, urls, table, index, end, seed) for index in range(WRITER_COUNT)]
        factors = executor.submit(create_results, urls, end, seed).result()
    outcomes = {batch: counts for writer in writers for batch, counts in writer.result()[0].items()}
    print("Writes:", dict(collections.Counter(code for writer in writers for code in writer.result()[1])))
    wrong_count = sum(count_wrong_batches(url, table, outcomes, uses_views) for url in urls for uses_views in (True, False))
    lost_count = sum(not is_result_intact(url, factor) for url, factor in factors.items())
    print(f"Batches: {len(outcomes)}, wrong: {wrong_count}. Durable results: {len(factors)}, lost or wrong: {lost_count}")
    sys.exit(1 if wrong_count or lost_count else 0)


if __name__ == "__main__":
    main()
