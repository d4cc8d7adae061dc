#!/usr/bin/env python3
"""Pages through a result with the standard library. Usage: http_query.py [http://HOST:PORT]"""

import json
import os
import sys
from urllib.error import HTTPError
from urllib.request import Request, urlopen


def send_request(method, url, body=None):
    headers = {"Content-Type": "application/json"}
    if token := os.environ.get("ZAFFRE_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    data = None if body is None else json.dumps(body).encode()
    try:
        with urlopen(Request(url, data, headers, method=method)) as response:
            return None if response.status == 204 else json.load(response)
    except HTTPError as error:
        raise RuntimeError("{code}: {message}".format(**json.load(error)["error"])) from None


def read_rows(url, sql, parameters, page_size):
    query = send_request("POST", f"{url}/v1/queries", {"sql": sql, "parameters": parameters})
    query_url = f"{url}/v1/queries/{query['query_id']}"
    try:
        page = {"next_offset": 0, "end_of_results": False}
        while not page["end_of_results"]:
            offset = page["next_offset"]
            page = send_request("GET", f"{query_url}/rows?offset={offset}&limit={page_size}")
            # A page that is not complete yet has no rows, and keeps the offset.
            rows = page.get("rows", [])
            if offset + len(rows) != page["next_offset"]:
                raise RuntimeError(f"The page from offset {offset} to {page['next_offset']} has {len(rows)} rows")
            yield from rows
    finally:
        send_request("DELETE", query_url)


if __name__ == "__main__":
    coordinator_url = sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:8470"
    statement = "SELECT store_id, region FROM store WHERE store_id < ? ORDER BY 1"
    print("store_id,region")
    for store_id, region in read_rows(coordinator_url, statement, [5], page_size=2):
        print(f"{store_id},{region}")
