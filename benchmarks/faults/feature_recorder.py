"""Runs the requests of the workloads on random coordinators and protocols, and records them for feature_history.py."""
import contextlib
import json
import secrets
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from random import Random
from typing import Any

from cluster import Cluster, Node
from feature_history import Event
from sql_clients import TIMEOUT_SECONDS, FlightClient, HttpClient, PostgresClient, Rows, SqlClient, StatementError

CLIENT_FACTORIES: dict[str, Callable[..., SqlClient]] = {
    "http": HttpClient,
    "http-without-views": lambda *arguments: HttpClient(*arguments, uses_views=False),
    "flight": FlightClient,
    "flight-prepared": lambda *arguments: FlightClient(*arguments, is_prepared=True),
    "postgres": PostgresClient,
    "postgres-prepared": lambda *arguments: PostgresClient(*arguments, is_prepared=True),
}
WRITE_PROTOCOLS = ["http", "flight", "postgres"]
ADMIN = "audit"
RETRY_SECONDS = 0.5


class Recorder:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.seed = cluster, seed
        self.tokens = {name: secrets.token_hex() for name in ("reader", "owner")}
        self.history_file = cluster.work_directory / "history.jsonl"
        self.output = self.history_file.open("w", buffering=1)
        self.lock = threading.Lock()
        self.local = threading.local()
        self.start_time = time.monotonic()

    def add_users(self) -> None:
        self.tokens[ADMIN] = (self.cluster.work_directory / "token").read_text()
        lines = [f"{name} {'admin' if name == ADMIN else 'user'} {token}\n" for name, token in self.tokens.items()]
        (self.cluster.work_directory / "users").write_text("".join(lines))

    @property
    def random(self) -> Random:
        return vars(self.local).setdefault("random", Random(f"{self.seed} {threading.current_thread().name}"))

    def choose_node(self) -> Node:
        return self.random.choice(self.cluster.coordinators)

    def get_client(self, node: Node, protocol: str, user: str = ADMIN) -> Any:
        clients = vars(self.local).setdefault("clients", {})
        if (node.id, protocol, user) not in clients:
            clients[node.id, protocol, user] = CLIENT_FACTORIES[protocol](node.address, self.tokens[user], self.cluster.ca_file)
        return clients[node.id, protocol, user]

    @contextlib.contextmanager
    def record_event(self, event_type: str, name: str, **fields: Any) -> Iterator[Event]:
        """Suppresses a StatementError, which becomes the event's `error`."""
        event = {"type": event_type, "name": name, "start": time.monotonic() - self.start_time, **fields}
        try:
            yield event
        except StatementError as error:
            event.update(error=error.code, message=str(error))
        event["end"] = time.monotonic() - self.start_time
        with self.lock:
            print(json.dumps(event), file=self.output)

    def record_query(
        self, event_type: str, name: str, sql: str, describe_rows: Callable[[Rows], Event], node: Node, user: str = ADMIN
    ) -> Event:
        """A refusal for lack of a privilege is recorded as the value `denied`."""
        protocol = self.random.choice(list(CLIENT_FACTORIES))
        with self.record_event(event_type, name, node=node.id, protocol=protocol) as event:
            try:
                event.update(describe_rows(self.get_client(node, protocol, user).run_query(sql)))
            except StatementError as error:
                if error.code != "PERMISSION_DENIED" or event_type != "read":
                    raise
                event["value"] = "denied"
        return event

    def repeat_attempt(self, name: str, run_attempt: Callable[[Node], None]) -> None:
        """Repeats an idempotent change until a coordinator confirms it."""
        first_start, tried_nodes = time.monotonic() - self.start_time, []
        while True:
            node = self.choose_node()
            tried_nodes.append(node.id)
            with self.record_event("attempt", name, node=node.id, first_start=first_start, tried_nodes=tried_nodes) as event:
                run_attempt(node)
            if "error" not in event:
                return
            time.sleep(RETRY_SECONDS)

    def repeat_write(self, name: str, sql: str, user: str = ADMIN) -> None:
        self.repeat_attempt(name, lambda node: self.get_client(node, self.random.choice(WRITE_PROTOCOLS), user).run_write(sql))

    def run_table_command(self, node: Node, *arguments: str) -> None:
        self.run_admin_command(node, "table", *arguments)

    def run_admin_command(self, node: Node, *arguments: str) -> str:
        """Returns the output. A command prints no error code, so each failure is recorded as `COMMIT_UNKNOWN`, which needs a fault."""
        options = [self.cluster.secret_option, f"--coordinator={node.rpc_address}", f"--ca-file={self.cluster.ca_file}"]
        try:
            result = subprocess.run([self.cluster.zaffre, *arguments, *options], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired as error:
            raise StatementError("CLIENT_TIMEOUT", str(error)) from error
        if result.returncode:
            raise StatementError("COMMIT_UNKNOWN", result.stderr[-280:])
        return result.stdout
