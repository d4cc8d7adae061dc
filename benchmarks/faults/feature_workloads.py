"""The workloads of features.py. `run_step` changes something and reads it on every coordinator; `read_state` only reads."""
import contextlib
import itertools
import json
import socket
import time
from abc import ABC, abstractmethod
from collections.abc import Callable

import pyarrow
from pyarrow import parquet
from pyiceberg.catalog.sql import SqlCatalog

from cluster import Node
from feature_history import UNKNOWN_OUTCOME_ERRORS, Event
from feature_recorder import ADMIN, RETRY_SECONDS, WRITE_PROTOCOLS, Recorder
from sql_clients import Rows, StatementError

ACCOUNT_COUNT = 12
PROFILE_COUNT = 200
REDIS_PORT = 6379


def convert_rows(rows: Rows) -> Event:
    return {"value": sorted([None if value is None else int(value) for value in row] for row in rows)}


class Workload(ABC):
    writer_count = 1
    step_interval_seconds = 0.5

    def __init__(self, recorder: Recorder) -> None:
        self.recorder = recorder
        self.counter = itertools.count(1)

    def run_statements(self, *statements: str, user: str = ADMIN) -> None:
        for sql in statements:
            self.recorder.get_client(self.recorder.choose_node(), "http", user).run_write(sql)

    def read_everywhere(self, read: Callable[[Node], object] | None = None) -> None:
        nodes = self.recorder.cluster.coordinators
        for node in self.recorder.random.sample(nodes, len(nodes)):
            (read or self.read_state)(node)

    @abstractmethod
    def set_up(self) -> None: ...

    @abstractmethod
    def run_step(self) -> None: ...

    @abstractmethod
    def read_state(self, node: Node) -> object: ...

    def check_end_state(self) -> None:
        self.read_everywhere()


class Transactions(Workload):
    """A transfer changes two balances and the ledger, whose materialized view must always explain the balances."""

    writer_count = 2
    SNAPSHOT = """
        SELECT 0, id FROM ledger WHERE amount > 0 UNION ALL
        SELECT 1, count(*) FROM accounts a FULL JOIN (SELECT account, sum(amount) AS total FROM ledger GROUP BY account) l
        ON l.account = a.id WHERE a.balance IS DISTINCT FROM coalesce(l.total, 0)"""

    def set_up(self) -> None:
        self.run_statements(
            f"CREATE TABLE accounts AS SELECT n AS id, 0::bigint AS balance FROM generate_series(1, {ACCOUNT_COUNT}) s (n)",
            "CREATE TABLE ledger (id bigint, account int, amount bigint)",
            "CREATE MATERIALIZED VIEW ledger_totals AS SELECT account, sum(amount) AS total FROM ledger GROUP BY account",
        )

    def run_step(self) -> None:
        recorder, random, transfer_id, node = self.recorder, self.recorder.random, next(self.counter), self.recorder.choose_node()
        (source, target), amount = random.sample(range(1, ACCOUNT_COUNT + 1), 2), random.randrange(1, 1000)
        client = recorder.get_client(node, "postgres")
        with recorder.record_event("transaction", "transfers", id=transfer_id, node=node.id, outcome="aborted") as event:
            client.run_write("BEGIN")
            client.run_write(f"INSERT INTO ledger VALUES ({transfer_id}, {source}, -{amount}), ({transfer_id}, {target}, {amount})")
            if random.random() < 0.3:
                for sql in ("SAVEPOINT s", f"DELETE FROM ledger WHERE id = {transfer_id}", "ROLLBACK TO s"):
                    client.run_write(sql)
            client.run_write(f"UPDATE accounts SET balance = balance - {amount} WHERE id = {source}")
            client.run_write(
                f"MERGE INTO accounts a USING (VALUES ({target})) t (id) ON a.id = t.id "
                f"WHEN MATCHED THEN UPDATE SET balance = balance + {amount}"
            )
            own_view = self.describe_snapshot(client.run_query(self.SNAPSHOT))
            if transfer_id not in own_view["ids"] or own_view["anomaly_count"]:
                event["violation"] = f"The transaction's own snapshot lacks it, or has {own_view['anomaly_count']} anomalies"
            if random.random() < 0.15:
                client.run_write("ROLLBACK")
            else:
                commit_write(event, lambda: client.run_write("COMMIT"))
        if event["outcome"] == "committed":
            self.read_everywhere()

    @staticmethod
    def describe_snapshot(rows: Rows) -> Event:
        [anomaly_count] = [int(value) for kind, value in rows if kind == 1]
        return {"ids": [int(value) for kind, value in rows if kind == 0], "anomaly_count": anomaly_count}

    def read_state(self, node: Node) -> Event:
        return self.recorder.record_query("snapshot", "transfers", self.SNAPSHOT, self.describe_snapshot, node)


def commit_write(event: Event, commit: Callable[[], None]) -> None:
    try:
        commit()
        event["outcome"] = "committed"
    except StatementError as error:
        event["outcome"] = "unknown" if error.code in UNKNOWN_OUTCOME_ERRORS else "aborted"
        raise


class Inserts(Workload):
    """Statements that commit by themselves insert 100 rows each under a materialized view, and are never repeated."""

    def set_up(self) -> None:
        self.run_statements(
            "CREATE TABLE batches (id bigint, n bigint)",
            "CREATE MATERIALIZED VIEW batch_totals AS SELECT id, count(*) AS row_count, sum(n) AS total FROM batches GROUP BY id",
        )

    def run_step(self) -> None:
        batch_id, node, protocol = next(self.counter), self.recorder.choose_node(), self.recorder.random.choice(WRITE_PROTOCOLS)
        sql = f"INSERT INTO batches SELECT {batch_id}, n FROM generate_series(1, 100) s (n)"
        with self.recorder.record_event("transaction", "inserts", id=batch_id, node=node.id, protocol=protocol) as event:
            commit_write(event, lambda: self.recorder.get_client(node, protocol).run_write(sql))
        self.read_everywhere()

    def read_state(self, node: Node) -> Event:
        def describe_rows(rows: Rows) -> Event:
            anomaly_count = sum((int(count), int(total)) != (100, 5050) for _, count, total in rows)
            return {"ids": [row[0] for row in rows], "anomaly_count": anomaly_count}

        sql = "SELECT id, count(*), sum(n) FROM batches GROUP BY id"
        return self.recorder.record_query("snapshot", "inserts", sql, describe_rows, node)


class Views(Workload):
    """Replaces partitions of a fact table, or regroups its dimension, under a materialized view of their join."""

    step_interval_seconds = 1.5
    QUERY = "SELECT region, sum(amount) FROM facts JOIN branches USING (branch) GROUP BY region"

    def set_up(self) -> None:
        self.amounts_by_day = {day: 1 for day in range(4)}
        self.shift = 0
        self.run_statements(
            "CREATE TABLE branches AS SELECT n AS branch, n % 3 AS region FROM generate_series(0, 9) s (n)",
            "CREATE TABLE facts WITH (partition_by = 'day', file_rows = '1000') AS "
            "SELECT n % 4 AS day, n / 4 % 10 AS branch, 1::bigint AS amount FROM generate_series(0, 7999) s (n)",
            "CREATE MATERIALIZED VIEW region_totals AS SELECT day, region, sum(amount) AS total "
            "FROM facts JOIN branches USING (branch) GROUP BY day, region",
        )
        self.publish_version(None)
        plan = self.recorder.get_client(self.recorder.choose_node(), "http").run_query("EXPLAIN " + self.QUERY)
        if "region_totals" not in str(plan):
            raise RuntimeError(f"The plan does not read region_totals: {plan}")

    def publish_version(self, sql: str | None) -> None:
        branch_total = 200 * sum(self.amounts_by_day.values())
        value = [[region, branch_total * sum((n + self.shift) % 3 == region for n in range(10))] for region in range(3)]
        with self.recorder.record_event("version", "views", value=value):
            if sql:
                self.recorder.repeat_write("views", sql)

    def run_step(self) -> None:
        version = next(self.counter)
        if version % 3:
            day = self.recorder.random.randrange(4)
            self.amounts_by_day[day] = version
            self.publish_version(f"UPDATE facts SET amount = {version} WHERE day = {day}")
        else:
            self.shift += 1
            self.publish_version(f"UPDATE branches SET region = (branch + {self.shift}) % 3")
        self.read_everywhere()

    def read_state(self, node: Node) -> Event:
        return self.recorder.record_query("read", "views", self.QUERY, convert_rows, node)


class Sync(Workload):
    """Appends to and deletes from a source table, and synchronizes it under a materialized view."""

    step_interval_seconds = 3
    name = ""

    @abstractmethod
    def create_source(self, rows: pyarrow.Table) -> str: ...

    @abstractmethod
    def change_source(self, rows: pyarrow.Table, deleted_ids: range) -> None: ...

    def create_rows(self, version: int) -> pyarrow.Table:
        self.ids += (new_ids := list(range(version * 300, version * 300 + 300)))
        return pyarrow.table({"id": new_ids, "bucket": [value % 3 for value in new_ids]})

    def compute_totals(self) -> Rows:
        ids_by_bucket = [[value for value in self.ids if value % 3 == bucket] for bucket in range(3)]
        return [[bucket, len(ids), sum(ids)] for bucket, ids in enumerate(ids_by_bucket)]

    def set_up(self) -> None:
        self.ids: list[int] = []
        source = self.create_source(self.create_rows(0))
        with self.recorder.record_event("version", self.name, value=self.compute_totals()):
            self.recorder.run_table_command(self.recorder.choose_node(), "add", self.name, f"--data={source}")
        self.run_statements(
            f"CREATE MATERIALIZED VIEW {self.name}_totals AS SELECT bucket, count(*) AS n, sum(id) AS total FROM {self.name} GROUP BY bucket"
        )

    def synchronize_table(self, value: Rows) -> None:
        self.recorder.repeat_attempt(self.name, lambda node: self.recorder.run_table_command(node, "sync", self.name))

    def run_step(self) -> None:
        version, deleted_ids = next(self.counter), range(0)
        if version % 2 == 0:
            first_id = self.recorder.random.randrange(version * 300 - 250)
            deleted_ids = range(first_id, first_id + 250)
            self.ids = [value for value in self.ids if value not in deleted_ids]
        rows = self.create_rows(version)
        with self.recorder.record_event("version", self.name, value=self.compute_totals()) as event:
            self.change_source(rows, deleted_ids)
            self.synchronize_table(event["value"])
        self.read_everywhere()

    def read_state(self, node: Node) -> Event:
        sql = f"SELECT bucket, count(*), sum(id) FROM {self.name} GROUP BY bucket"
        return self.recorder.record_query("read", self.name, sql, convert_rows, node)


class DeltaSync(Sync):
    """Writes the log itself. A deletion rewrites the affected files."""

    name = "delta"

    def create_source(self, rows: pyarrow.Table) -> str:
        self.directory = self.recorder.cluster.work_directory / self.name
        (self.directory / "_delta_log").mkdir(parents=True)
        self.rows_by_path: dict[str, pyarrow.Table] = {}
        self.file_numbers, self.commit_numbers = itertools.count(), itertools.count()
        fields = [{"name": name, "type": "long", "nullable": True, "metadata": {}} for name in rows.column_names]
        metadata = {
            "id": "audit", "format": {"provider": "parquet", "options": {}}, "partitionColumns": [], "configuration": {},
            "schemaString": json.dumps({"type": "struct", "fields": fields}),
        }
        self.commit_actions([{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}, {"metaData": metadata}, self.add_file(rows)])
        return str(self.directory)

    def add_file(self, rows: pyarrow.Table) -> Event:
        path = self.directory / f"part-{next(self.file_numbers)}.parquet"
        parquet.write_table(rows, path)
        self.rows_by_path[path.name] = rows
        return {"add": {"path": path.name, "partitionValues": {}, "size": path.stat().st_size, "modificationTime": 0, "dataChange": True}}

    def commit_actions(self, actions: list[Event]) -> None:
        temporary_file = self.directory / ".commit"
        temporary_file.write_text("".join(json.dumps(action) + "\n" for action in actions))
        temporary_file.rename(self.directory / "_delta_log" / f"{next(self.commit_numbers):020}.json")

    def change_source(self, rows: pyarrow.Table, deleted_ids: range) -> None:
        actions = []
        for path, old_rows in list(self.rows_by_path.items()):
            kept_rows = old_rows.filter([value not in deleted_ids for value in old_rows["id"].to_pylist()])
            if len(kept_rows) < len(old_rows):
                del self.rows_by_path[path]
                actions.append({"remove": {"path": path, "dataChange": True}})
                actions += [self.add_file(kept_rows)] if len(kept_rows) else []
        self.commit_actions([*actions, self.add_file(rows)])


class IcebergSync(Sync):
    """The cluster synchronizes this table by itself. A version counts as confirmed once every coordinator has shown it."""

    name = "iceberg"

    def create_source(self, rows: pyarrow.Table) -> str:
        directory = self.recorder.cluster.work_directory
        catalog = SqlCatalog("audit", uri=f"sqlite:///{directory}/iceberg.db", warehouse=f"file://{directory}")
        catalog.create_namespace("lake")
        self.table = catalog.create_table("lake.events", rows.schema)
        self.table.append(rows)
        return self.table.location().removeprefix("file://")

    def set_up(self) -> None:
        super().set_up()
        self.recorder.run_table_command(self.recorder.choose_node(), "sync", self.name, "--interval=2s")

    def change_source(self, rows: pyarrow.Table, deleted_ids: range) -> None:
        with self.table.transaction() as transaction:
            if deleted_ids:
                transaction.delete(f"id >= {deleted_ids.start} AND id < {deleted_ids.stop}")
            transaction.append(rows)

    def synchronize_table(self, value: Rows) -> None:
        for node in self.recorder.cluster.coordinators:
            while self.read_state(node).get("value") != value:
                time.sleep(RETRY_SECONDS)


class Profiles(Workload):
    """Writes and deletes Redis hashes. Each of the first keys is a register; the others fill the workers' caches."""

    step_interval_seconds = 0.2
    KEYS = range(1, 5)

    def send_commands(self, *commands: str) -> None:
        while True:
            with contextlib.suppress(OSError), socket.create_connection((self.recorder.cluster.simulator.address, REDIS_PORT)) as link:
                link.sendall("".join(command + "\r\n" for command in commands).encode())
                replies = link.makefile("rb")
                if all(replies.readline().startswith(b":") for _ in commands):
                    return
            time.sleep(RETRY_SECONDS)

    def set_up(self) -> None:
        self.send_commands(*(f"HSET profile:{key} score 0" for key in range(1, PROFILE_COUNT + 1)))
        self.run_statements(f"CREATE TABLE visitors AS SELECT n::bigint AS id FROM generate_series(1, {PROFILE_COUNT}) s (n)")
        for key in self.KEYS:
            with self.recorder.record_event("version", f"profiles/{key}", value=[[0]]):
                pass

    def run_step(self) -> None:
        version, key = next(self.counter), self.recorder.random.choice(self.KEYS)
        score = None if version % 5 == 0 else version
        with self.recorder.record_event("version", f"profiles/{key}", value=[[score]]):
            self.send_commands(f"DEL profile:{key}" if score is None else f"HSET profile:{key} score {score}")
        self.read_everywhere(lambda node: self.read_profile(node, key))

    def read_profile(self, node: Node, key: int) -> Event:
        sql = f"SELECT max(CASE WHEN v.id = {key} THEN p.score END) FROM visitors v LEFT JOIN profile p ON p.id = v.id"
        return self.recorder.record_query("read", f"profiles/{key}", sql, convert_rows, node)

    def read_state(self, node: Node) -> Event:
        return self.read_profile(node, self.recorder.random.choice(self.KEYS))


class BulkProfiles(Profiles):
    """Rewrites so many hashes in turn that the workers copy their caches. The score of a hash counts its writes."""

    FIRST_KEY = 1000
    KEY_COUNT = 150_000
    BATCH_KEY_COUNT = 500

    def set_up(self) -> None:
        self.write_count = 0
        while self.write_count < self.KEY_COUNT:
            self.run_step()
        self.run_statements(
            "CREATE TABLE shoppers WITH (distribute_by = 'hash(id)') AS "
            f"SELECT n::bigint AS id FROM generate_series(0, {self.KEY_COUNT - 1}) s (n)"
        )

    def run_step(self) -> None:
        indexes = range(self.write_count, self.write_count + self.BATCH_KEY_COUNT)
        self.send_commands(*(f"HSET profile:{self.FIRST_KEY + n % self.KEY_COUNT} score {n // self.KEY_COUNT + 1}" for n in indexes))
        self.write_count = indexes.stop

    def read_state(self, node: Node) -> Event:
        """The shift gives each worker other keys in each query."""
        index = f"(s.id + {self.recorder.random.randrange(self.KEY_COUNT)}) % {self.KEY_COUNT}"
        confirmed_score = f"({self.write_count + self.KEY_COUNT - 1} - {index}) / {self.KEY_COUNT}"
        sql = (
            f"SELECT count(p.score), count(*) FILTER (WHERE p.score < {confirmed_score}) "
            f"FROM shoppers s LEFT JOIN profile p ON p.id = {self.FIRST_KEY} + {index}"
        )

        def describe_rows(rows: Rows) -> Event:
            return {} if rows == [[self.KEY_COUNT, 0]] else {"violation": f"The found and the outdated rows are {rows}"}

        return self.recorder.record_query("check", "bulk_profiles", sql, describe_rows, node)


class Grants(Workload):
    """Each privilege is a register, whose value for `reader` is the probe's rows or `denied`."""

    step_interval_seconds = 0.2
    # The privilege, its grantee, and a probe that needs it and returns 6.
    PRIVILEGES = {
        "table": ("SELECT ON g_table", "reader", "SELECT sum(a) FROM g_table"),
        "column": ("SELECT (a) ON g_column", "reader", "SELECT sum(a) FROM g_column WHERE b > 0"),
        "public": ("SELECT ON g_public", "PUBLIC", "SELECT sum(a) FROM (SELECT b, sum(a) AS a FROM g_public GROUP BY b) t"),
        "nested_role": ("g_inner", "g_outer", "SELECT sum(a) FROM g_role"),
        "schema": ("USAGE ON SCHEMA g_schema", "reader", "SELECT sum(a) FROM g_schema.t"),
        "view_owner": ("SELECT ON g_base", "owner", "SELECT sum(a) FROM g_view"),
        "materialized_view_owner": ("SELECT ON g_fact", "owner", "SELECT sum(total) FROM g_totals"),
        "lookup": ("SELECT ON profile", "reader", "SELECT sum(a + score) FROM g_keys JOIN profile ON id = a + 100"),
    }

    def set_up(self) -> None:
        self.granted_names = {"view_owner", "materialized_view_owner"}
        tables = ["g_table", "g_column", "g_public", "g_role", "g_schema.t", "g_base", "g_fact", "g_keys"]
        self.run_statements(
            "CREATE SCHEMA g_schema", "CREATE ROLE g_inner", "CREATE ROLE g_outer",
            *(f"CREATE TABLE {name} AS SELECT n AS a, 1 AS b FROM generate_series(1, 3) s (n)" for name in tables),
            "CREATE MATERIALIZED VIEW g_public_totals AS SELECT b, sum(a) AS total FROM g_public GROUP BY b",
            "GRANT SELECT (b) ON g_column TO reader", "GRANT SELECT ON g_role TO g_inner", "GRANT g_outer TO reader",
            "GRANT SELECT ON g_schema.t, g_keys TO reader", "GRANT SELECT ON g_base, g_fact TO owner",
            "GRANT CREATE ON SCHEMA public TO owner", "REVOKE SELECT ON profile FROM PUBLIC",
        )
        self.run_statements(
            "CREATE VIEW g_view AS SELECT a FROM g_base",
            "CREATE MATERIALIZED VIEW g_totals AS SELECT b, sum(a) AS total FROM g_fact GROUP BY b",
            "GRANT SELECT ON g_view, g_totals TO reader", user="owner",
        )
        for name in self.PRIVILEGES:
            with self.recorder.record_event("version", f"grants/{name}", value=[[6]] if name in self.granted_names else "denied"):
                pass

    def run_step(self) -> None:
        name = self.recorder.random.choice(list(self.PRIVILEGES))
        privilege, grantee, _ = self.PRIVILEGES[name]
        self.granted_names ^= {name}
        is_granted = name in self.granted_names
        sql = f"GRANT {privilege} TO {grantee}" if is_granted else f"REVOKE {privilege} FROM {grantee}"
        with self.recorder.record_event("version", f"grants/{name}", value=[[6]] if is_granted else "denied"):
            self.recorder.repeat_write("grants", sql)
        self.read_everywhere(lambda node: self.probe_privilege(node, name))

    def probe_privilege(self, node: Node, name: str) -> Event:
        return self.recorder.record_query("read", f"grants/{name}", self.PRIVILEGES[name][2], convert_rows, node, "reader")

    def read_state(self, node: Node) -> Event:
        return self.probe_privilege(node, self.recorder.random.choice(list(self.PRIVILEGES)))


class DurableResults(Workload):
    """Fetches a page of a durable result now and then. It may be lost only with its coordinator's disk."""

    step_interval_seconds = 3
    ROW_COUNT = 20_000
    PAGE_ROW_COUNT = 1000

    def set_up(self) -> None:
        self.results: list[Event] = []

    def run_step(self) -> None:
        node, factor = self.recorder.choose_node(), next(self.counter)
        client = self.recorder.get_client(node, "http", "owner")
        sql = f"SELECT n * {factor} FROM generate_series(1, {self.ROW_COUNT}) s (n) ORDER BY 1"
        with self.recorder.record_event("attempt", "durable", node=node.id):
            marker = node.directory / f"marker-{factor}"
            with contextlib.suppress(OSError):
                marker.touch()
            path = "/" + client.send_request("POST", "", {"sql": sql, "durable": True})["query_id"]
            while not client.send_request("GET", path)["durable"]:
                time.sleep(0.05)
            self.results.append({"node": node, "path": path, "factor": factor, "offset": 0, "marker": marker})

    def fetch_page(self, result: Event, row_count: int) -> None:
        node, offset, factor = result["node"], result["offset"], result["factor"]
        row_count = min(row_count, self.ROW_COUNT - offset)
        path = f"{result['path']}/rows?offset={offset}&limit={max(1, row_count)}"
        with self.recorder.record_event("check", "durable", node=node.id, path=path) as event:
            try:
                page = self.recorder.get_client(node, "http", "owner").send_request("GET", path)
            except StatementError as error:
                if error.code != "CONNECTION_FAILED" and result["marker"].exists():
                    event["violation"] = f"The disk was not erased, but the fetch failed: {error}"
                if error.code == "QUERY_NOT_FOUND":
                    return
                raise
            expected_rows = [[n * factor] for n in range(offset + 1, offset + row_count + 1)]
            if page["rows"] != expected_rows or page["end_of_results"] != (offset + row_count == self.ROW_COUNT):
                event["violation"] = f"The page has {len(page['rows'])} rows from {page['rows'][:1]}, and factor={factor}"
            result["offset"] += row_count
            with contextlib.suppress(StatementError):
                self.recorder.get_client(node, "http", "reader").send_request("GET", result["path"])
                event["violation"] = "Another user has read the status"

    def read_state(self, node: Node) -> None:
        if results := [result for result in self.results if result["node"] is node]:
            self.fetch_page(self.recorder.random.choice(results), self.PAGE_ROW_COUNT)

    def check_end_state(self) -> None:
        for result in self.results:
            self.fetch_page(result, self.ROW_COUNT)


WORKLOADS: list[type[Workload]] = [
    Transactions, Inserts, Views, DeltaSync, IcebergSync, Profiles, BulkProfiles, Grants, DurableResults,
]
