"""Zaffre in the comparison with tuned DuckDB: the workload's SQL over HTTP, with one replica and local profiles."""
import json
import shutil
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from urllib.parse import urlsplit

from environment import BENCHMARK_DIRECTORY, Environment, parse_cpus
from tuned_workload import DASHBOARD_NAMES, Query, Result
from zaffre_engine import ZaffreClient, get_coordinator_url, open_cluster, run_zaffre

CLUSTERING_KEY = "sales:sale_date,store_id"
DASHBOARD_PAGE_SIZE = 1000
NODE_MEMORY = "11GB"


class TunedZaffreClient:
    """A dashboard's rows come with the response to its submission. http.client would take more CPU than the coordinator."""

    def __init__(self, url: str) -> None:
        self.arrow_client = ZaffreClient(url)
        self.address = urlsplit(url)
        self.socket = socket.create_connection((self.address.hostname, self.address.port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = self.socket.makefile("rb", buffering=1 << 16)
        self.open_query_id: str | None = None

    def send_request(self, method: str, path: str, body: bytes = b"") -> bytes:
        self.socket.sendall(f"{method} {path} HTTP/1.1\r\nHost: {self.address.netloc}\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
        status = int(self.reader.readline().split()[1])
        headers = dict(line.lower().rstrip().split(b": ", 1) for line in iter(self.reader.readline, b"\r\n"))
        content = self.read_chunks() if b"transfer-encoding" in headers else self.reader.read(int(headers.get(b"content-length", 0)))
        if status >= 300:
            raise RuntimeError(f"{method} {path} returned HTTP {status}: {content[:300]!r}")
        return content

    def read_chunks(self) -> bytes:
        chunks = []
        while chunk_size := int(self.reader.readline(), 16):
            chunks.append(self.reader.read(chunk_size))
            self.reader.readline()
        self.reader.readline()
        return b"".join(chunks)

    def run_query(self, query: Query) -> Result:
        if query.name not in DASHBOARD_NAMES:
            return self.arrow_client.fetch_table(query.sql)
        response = json.loads(self.send_request("POST", "/v1/queries", json.dumps({"sql": query.sql, "limit": DASHBOARD_PAGE_SIZE}).encode()))
        self.open_query_id = response["query_id"]
        if not response.get("page", {}).get("end_of_results"):
            raise RuntimeError(f"{query.name} returned no final page: {str(response)[:300]}")
        return response["page"]["rows"]

    def release_result(self) -> None:
        if self.open_query_id:
            self.send_request("DELETE", f"/v1/queries/{self.open_query_id}")
            self.open_query_id = None

    def close(self) -> None:
        self.arrow_client.close()
        self.reader.close()
        self.socket.close()


class ZaffreEngine:
    def __init__(self, nodes: list[dict], core_count: int) -> None:
        self.url = get_coordinator_url(nodes)
        self.thread_counts = (core_count,)
        self.client_count = 4 * core_count
        self.server_process_ids = [node["pid"] for node in nodes]

    def create_client(self) -> TunedZaffreClient:
        return TunedZaffreClient(self.url)

    def set_thread_count(self, thread_count: int) -> None:
        """Does nothing, because Zaffre chooses each query's parallelism."""


@contextmanager
def open_tuned_zaffre(environment: Environment, has_layout: bool) -> Iterator[ZaffreEngine]:
    """Yields a new cluster with layout.sql, or with plain tables and CLUSTERING_KEY."""
    state_directory = environment.work_directory / ("tuned-layout" if has_layout else "tuned-plain")
    options = ["--replicas=1", *(f"--set={setting}" for setting in (f"node.memory={NODE_MEMORY}", *environment.zaffre_settings))]
    shutil.rmtree(state_directory, ignore_errors=True)
    with open_cluster(environment, state_directory, options if has_layout else [*options, f"--cluster-by={CLUSTERING_KEY}"]) as nodes:
        engine = ZaffreEngine(nodes, len(parse_cpus(environment.server_cpus)))
        if has_layout:
            run_zaffre("sql", "--url", engine.url, "--file", BENCHMARK_DIRECTORY / "layout.sql")
        yield engine
    shutil.rmtree(state_directory)
