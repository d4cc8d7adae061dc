"""A Zaffre cluster of one coordinator and three workers on loopback, and a client of its HTTP API."""
import csv
import http.client
import io
import json
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow
from environment import ZAFFRE, Environment

PAGE_SIZE = 1_000_000
ARROW_HEADERS = {"Accept": "application/vnd.apache.arrow.stream"}


class ZaffreClient:
    """One connection. Like those of `TrinoClient`, JSON responses stay undecoded."""

    def __init__(self, url):
        self.url = url
        self.connection = http.client.HTTPConnection(urlsplit(url).netloc)

    def close(self):
        self.connection.close()

    def send_request(self, method, path, body=None, headers=None):
        """Returns the response and its body, and repeats a fetch whose page is incomplete."""
        self.connection.request(method, path, body, headers or {})
        response = self.connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise RuntimeError(f"{method} {path} returned HTTP {response.status}: {content[:300]}")
        return self.send_request(method, path, body, headers) if response.status == 202 else (response, content)

    @contextmanager
    def submit_query(self, sql, retain=False):
        """Yields the path of the query."""
        _, content = self.send_request("POST", "/v1/queries", json.dumps({"sql": sql, "retain": retain}).encode())
        path = "/v1/queries/" + json.loads(content)["query_id"]
        try:
            yield path
        finally:
            self.send_request("DELETE", path)

    def fetch_pages(self, sql, headers=None):
        pages = []
        with self.submit_query(sql) as path:
            while True:
                page_path = f"{path}/rows?offset={len(pages) * PAGE_SIZE}&limit={PAGE_SIZE}"
                response, content = self.send_request("GET", page_path, headers=headers)
                pages.append(content)
                if response.getheader("Zaffre-End-Of-Results") == "true":
                    return pages

    def fetch_table(self, sql):
        return pyarrow.concat_tables(map(read_arrow_page, self.fetch_pages(sql, ARROW_HEADERS)))

    def count_arrow_rows(self, sql, expected_row_count, connection_count, page_size=250_000):
        """Fetches and decodes the pages of `expected_row_count` rows over `connection_count` connections."""
        offsets = range(0, expected_row_count, page_size)

        def count_share(index):
            with closing(ZaffreClient(self.url)) as client:
                page_paths = (f"{path}/rows?offset={offset}&limit={page_size}" for offset in offsets[index::connection_count])
                pages = (client.send_request("GET", page_path, headers=ARROW_HEADERS)[1] for page_path in page_paths)
                return sum(read_arrow_page(page).num_rows for page in pages)

        with self.submit_query(sql, retain=True) as path, ThreadPoolExecutor(connection_count) as pool:
            return sum(pool.map(count_share, range(connection_count)))


def run_shell(url, sql):
    """Returns the CSV output of a new `zaffre sql` process."""
    return run_zaffre("sql", "--url", url, "--format", "csv", "--execute", sql)


def read_arrow_page(content):
    return pyarrow.ipc.open_stream(content).read_all()


def decode_json_rows(pages):
    return [row for page in pages for row in json.loads(page)["rows"]]


def decode_csv_rows(output):
    """Reads an empty string as NULL; no benchmark table has one."""
    return [[field or None for field in row] for row in csv.reader(io.StringIO(output.decode()))][1:]


def run_zaffre(*arguments):
    """Returns the standard output of a `zaffre` command."""
    process = subprocess.run([ZAFFRE, *map(str, arguments)], capture_output=True)
    if process.returncode != 0:
        raise RuntimeError(f"zaffre {arguments[0]} failed: {(process.stdout + process.stderr).decode()[-1000:]}")
    return process.stdout


def get_state_directory(environment):
    return environment.work_directory / f"zaffre-{environment.data_directory.name}"


@contextmanager
def open_zaffre(environment, *settings):
    """Yields the URL of a newly started cluster. Each of `settings` is KEY=VALUE."""
    options = [f"--set={setting}" for setting in (*environment.zaffre_settings, *settings)]
    if (environment.data_directory / "customer_profile").exists():
        options.append("--lookup-table=customer_profile:customer_id")
    with open_cluster(environment, get_state_directory(environment), options) as nodes:
        yield get_coordinator_url(nodes)


def get_coordinator_url(nodes: list[dict]) -> str:
    return next(node["http_url"] for node in nodes if node["role"] == "coordinator")


@contextmanager
def open_cluster(environment: Environment, state_directory: Path, options: list[str]) -> Iterator[list[dict]]:
    """Yields the nodes of cluster.json. `options` are further arguments of `zaffre cluster start`."""
    run_zaffre("cluster", "start", "--data", environment.data_directory, "--state-dir", state_directory, "--port", 0,
               "--server-cpus", environment.server_cpus, "--simulator-cpus", environment.simulator_cpus, *options)
    try:
        yield json.loads((state_directory / "cluster.json").read_text())["nodes"]
    finally:
        run_zaffre("cluster", "stop", "--state-dir", state_directory)
